package records

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"cirrus.example/cirrus/internal/records/source"
)

// ExpandPatterns returns the files that patterns name. A pattern is the path of an existing file,
// or else has the syntax of filepath.Match.
func ExpandPatterns(patterns []string) (paths []string) {
	for _, pattern := range patterns {
		matches, _ := filepath.Glob(pattern) // An invalid pattern is reported as a missing file.
		if _, err := os.Stat(pattern); err == nil || matches == nil {
			matches = []string{pattern}
		}
		paths = append(paths, matches...)
	}
	return paths
}

// validatePaths refuses the lists in which one patient could count as two.
func validatePaths(paths []string) error {
	if len(paths) == 0 {
		return errors.New("no input file is given")
	}
	var earlierFiles []fs.FileInfo
	for _, path := range paths {
		file, err := os.Stat(path)
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(earlierFiles, func(earlier fs.FileInfo) bool { return os.SameFile(earlier, file) }); index >= 0 {
			return fmt.Errorf("%s and %s are the same file; name each input once", paths[index], path)
		}
		if source.IsFHIR(path) != source.IsFHIR(paths[0]) {
			return fmt.Errorf("only one of %s and %s is FHIR; add the other with the mapping's joins", paths[0], path)
		}
		earlierFiles = append(earlierFiles, file)
	}
	return nil
}

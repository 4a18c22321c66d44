package records

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/base/filepaths"
	"cirrus.example/cirrus/internal/site/records/source"
)

var (
	// markerPattern matches hidden names, Excel's lock files, and the markers, logs and temporary directories of
	// Hadoop, Spark, Hive, Impala and Delta.
	markerPattern = regexp.MustCompile(
		`^(\.|~\$|lost\+found$|_(tmp|task_tmp|started_|committed_|SCRATCH|DYN\d|_magic|` +
			`(SUCCESS|temporary|logs|metadata|common_metadata|spark_metadata|impala_insert_staging|delta_log|delta_index|` +
			`change_data|symlink_format_manifest|orc_acid_version|metadata_acid|checkpoints?|\$folder\$)$))`,
	)
	// documentPattern matches the files that describe an export, in formats that hold no part of a Parquet table.
	documentPattern = regexp.MustCompile(`(?i)^_?(readme|license|manifest|thumbs\.db)$|` +
		`\.(txt|ini|md|pdf|html?|docx?|json|ya?ml|log|sql|py|r|sh|crc|md5|sha\d+)$`)
	partPattern = regexp.MustCompile(`(?i)\.parquet(\.(gz|gzip|snappy|zst|zstd|lz4|br|brotli))?$`)
)

// ListFiles returns the files that patterns name. A pattern is an existing path, or has the syntax of
// filepath.Match. A directory means the Parquet files below it. Every entry is listed, a marker, excluded or an
// error, and its siblings never decide which.
func (m Mapping) ListFiles(patterns []string) ([]string, error) {
	lister := fileLister{
		exclude:       m.Exclude,
		joins:         m.Joins,
		logs:          source.TableLogs{IsDeclaredPlain: m.IsPlainParquet},
		pathsByTarget: map[string]string{},
	}
	for _, pattern := range patterns {
		matches := []string{pattern}
		if _, err := os.Stat(pattern); err != nil {
			if strings.Contains(pattern, "**") {
				return nil, fmt.Errorf("%s: ** is not supported; name the directory to read every Parquet file below "+
					"it, or give one pattern for each depth, such as 'DIRECTORY/*.csv' and 'DIRECTORY/*/*.csv'",
					pattern)
			}
			var matchError error
			if matches, matchError = lister.matchPattern(filepath.Clean(pattern)); matchError != nil {
				return nil, matchError
			} else if matches == nil {
				return nil, err
			}
		}
		for _, match := range matches {
			if err := lister.addMatch(match); err != nil {
				return nil, err
			}
		}
	}
	if lister.paths == nil {
		return nil, fmt.Errorf("%q names no file that is not excluded; expected a file, a directory of Parquet files, "+
			"a pattern such as 'DIRECTORY/*.csv', or for scans a CSV manifest that lists the image files", patterns)
	}
	return lister.paths, nil
}

type fileLister struct {
	exclude, paths []string
	joins          []Join
	logs           source.TableLogs
	// pathsByTarget holds the path under which each file or directory was reached.
	pathsByTarget map[string]string
}

// isExcluded matches each pattern with as many of the last elements of path as it has.
func (l *fileLister) isExcluded(path string) bool {
	elements := strings.Split(filepath.ToSlash(filepath.Clean(path)), "/")
	return slices.ContainsFunc(l.exclude, func(pattern string) bool {
		pattern = filepath.Clean(pattern)
		suffix := elements[max(len(elements)-1-strings.Count(filepath.ToSlash(pattern), "/"), 0):]
		isMatch, _ := filepath.Match(pattern, strings.Join(suffix, string(filepath.Separator))) // validate checks it.
		return isMatch
	})
}

// isJoined reports whether path is no Parquet file, and a join names it.
func (l *fileLister) isJoined(path string) bool {
	isNamed := func(join Join) bool { return filepaths.IsSameFile(join.File, path) }
	return !partPattern.MatchString(path) && slices.ContainsFunc(l.joins, isNamed)
}

func newEntryError(path string, cause error) error {
	if pathError, isPathError := errors.AsType[*fs.PathError](cause); isPathError {
		cause = fmt.Errorf("is unreadable (%w); restore it", pathError.Err)
	}
	return fmt.Errorf("%s %w; or, if it holds no records, add to the mapping: exclude: [%q]", path, cause,
		filepath.Base(path))
}

var (
	errUnderscoreName = errors.New("starts with _, which other tools skip; to read it, rename it, " +
		"or give a pattern whose element for it starts with _")
	errOtherFile = errors.New("has no Parquet extension; to read it, give a pattern such as 'DIRECTORY/*'")
)

// matchPattern is filepath.Glob, except that it reports what it cannot read, and applies markerPattern and exclude.
func (l *fileLister) matchPattern(pattern string) (matches []string, err error) {
	parents, element := []string{filepath.Dir(pattern)}, filepath.Base(pattern)
	if strings.ContainsAny(parents[0], `*?[\`) && parents[0] != pattern {
		if parents, err = l.matchPattern(parents[0]); err != nil {
			return nil, err
		}
	}
	for _, parent := range parents {
		names, err := listMatchingNames(parent, element)
		if err != nil {
			return nil, newEntryError(parent, err)
		}
		for _, name := range names {
			path := filepath.Join(parent, name)
			switch isSpelled := name[0] == element[0]; {
			case l.isExcluded(path) || (markerPattern.MatchString(name) && !isSpelled):
			case name[0] == '_' && !isSpelled:
				return nil, newEntryError(path, errUnderscoreName)
			default:
				matches = append(matches, path)
			}
		}
	}
	return matches, nil
}

func listMatchingNames(parent, element string) (names []string, _ error) {
	entries, err := filepaths.ReadOptionalDirectory(parent)
	for _, entry := range entries {
		if isMatch, _ := filepath.Match(element, entry.Name()); isMatch { // An invalid pattern matches nothing.
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// addMatch follows the links to directories last, so that each is read under its own name, which may be a partition.
func (l *fileLister) addMatch(path string) error {
	links := []string{path}
	for index := 0; index < len(links); index++ {
		if err := l.addEntry(links[index], index == 0, &links); err != nil {
			return err
		}
	}
	return nil
}

func (l *fileLister) addEntry(path string, isMatch bool, links *[]string) error {
	if l.isExcluded(path) {
		return nil
	}
	info, err := os.Stat(path)
	target, targetError := filepaths.ResolveLinks(path)
	if err = cmp.Or(err, targetError); err != nil {
		return newEntryError(path, err)
	}
	earlier, isRepeated := l.pathsByTarget[target]
	l.pathsByTarget[target] = path
	switch {
	case isRepeated && isMatch:
		return fmt.Errorf("%s and %s are the same file; name each input once", earlier, path)
	case isRepeated:
		return nil
	case !info.IsDir() && !isMatch && !partPattern.MatchString(path):
		// The log of a lakehouse table is such a file, and excluding it would be the wrong fix.
		if err := l.logs.CheckFile(path); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		return newEntryError(path, errOtherFile)
	case !info.IsDir():
		l.paths = append(l.paths, path)
		return nil
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return newEntryError(path, err)
	}
	for _, entry := range entries {
		switch child := filepath.Join(filepaths.ResolveParents(path), entry.Name()); {
		case markerPattern.MatchString(entry.Name()) || l.isExcluded(child):
		case entry.Type().IsRegular() && (documentPattern.MatchString(entry.Name()) || l.isJoined(child)):
		case entry.Name()[0] == '_':
			return newEntryError(child, errUnderscoreName)
		case entry.Type() == fs.ModeSymlink:
			*links = append(*links, child)
		default:
			if err := l.addEntry(child, false, links); err != nil {
				return err
			}
		}
	}
	return nil
}

package filepaths

import (
	"os"
	"path/filepath"
	"strings"
)

var patternEscaper = strings.NewReplacer("[", "[[]", "*", "[*]", "?", "[?]", `\`, `\\`)

// ResolveParents returns a path to the same file that is safe for filepath.Join and filepath.Dir, which remove
// ".." together with a symbolic link that precedes it. A path that the kernel cannot follow is unchanged.
func ResolveParents(path string) string {
	if findParentsEnd(path) <= len("..") { // No link precedes a leading "..".
		return path
	}
	return ResolvePath("", path)
}

// ResolvePath is ResolveParents for a path that is absolute, or relative to the directory of baseFile.
// An empty baseFile means the working directory.
func ResolvePath(baseFile, path string) string {
	return joinResolved(baseFile, path, func(directory string) string { return directory })
}

// ResolvePattern is ResolvePath for a pattern of filepath.Glob. Unless the pattern is the path of an existing file,
// it escapes the names that come from baseFile or a link's target.
func ResolvePattern(baseFile, pattern string) string {
	if baseFile == "" && findParentsEnd(pattern) == 0 {
		return pattern
	}
	path := ResolvePath(baseFile, pattern)
	if _, err := os.Stat(path); err == nil {
		return path
	}
	return joinResolved(baseFile, pattern, func(directory string) string {
		return patternEscaper.Replace(filepath.ToSlash(directory))
	})
}

func joinResolved(baseFile, path string, formatDirectory func(string) string) string {
	if path == "" {
		return ""
	}
	var directory string
	if !filepath.IsAbs(path) {
		directory, _ = filepath.Split(baseFile)
	}
	end := findParentsEnd(path)
	prefix := directory + path[:end]
	// Links are kept if lexical cleaning is correct, because a link's name can be a Hive partition.
	if findParentsEnd(prefix) > 0 && !IsSameFile(prefix, filepath.Clean(prefix)) {
		var err error
		if prefix, err = filepath.EvalSymlinks(prefix); err != nil {
			return directory + path // The caller reports the error when it opens the path.
		}
	}
	return filepath.Join(formatDirectory(prefix), path[end:])
}

// findParentsEnd returns the index after the last ".." element of path, or 0 if there is none.
func findParentsEnd(path string) int {
	index := strings.LastIndex("/"+path+"/", "/../")
	if index < 0 {
		return 0
	}
	return index + len("..")
}

// IsSameFile reports whether both paths lead to one existing file or directory.
func IsSameFile(firstPath, secondPath string) bool {
	first, firstError := os.Stat(firstPath)
	second, secondError := os.Stat(secondPath)
	return firstError == nil && secondError == nil && os.SameFile(first, second)
}

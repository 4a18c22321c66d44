// Package filepaths interprets paths as the kernel does.
package filepaths

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// MakeAbsolute joins a relative path to the working directory. filepath.Abs uses $PWD, whose symbolic links
// would change the meaning of a leading "..".
func MakeAbsolute(path string) (string, error) {
	path = ResolveParents(path)
	if filepath.IsAbs(path) {
		return path, nil
	}
	directory, err := syscall.Getwd()
	return filepath.Join(directory, path), err
}

// ResolveLinks returns an absolute path without symbolic links.
// It makes the path absolute last, because an ancestor of the working directory may be unsearchable.
func ResolveLinks(path string) (string, error) {
	resolved, err := filepath.EvalSymlinks(path)
	if err != nil {
		return "", err
	}
	return MakeAbsolute(resolved)
}

// ReadOptionalDirectory returns no entry and no error if path is a file or does not exist. A broken link is an error.
func ReadOptionalDirectory(path string) ([]fs.DirEntry, error) {
	entries, err := os.ReadDir(path)
	if _, entryError := os.Lstat(path); errors.Is(err, syscall.ENOTDIR) || errors.Is(entryError, fs.ErrNotExist) {
		return nil, nil
	}
	return entries, err
}

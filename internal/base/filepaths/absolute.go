// Package filepaths interprets paths as the kernel does.
package filepaths

import (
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

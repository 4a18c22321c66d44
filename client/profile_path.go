package client

import (
	"os"
	"path/filepath"
	"syscall"
)

// makePathAbsolute makes path independent of a later os.Chdir. It returns path unchanged if the absolute
// form is not usable, as when this user cannot search a parent of the working directory.
func makePathAbsolute(path string) string {
	// filepath.Abs uses $PWD, whose symbolic links would change the meaning of a leading "..".
	workingDirectory, err := syscall.Getwd()
	if err != nil || filepath.IsAbs(path) {
		return path
	}
	absolutePath := filepath.Join(workingDirectory, path)
	if _, err := os.Stat(absolutePath); err != nil {
		return path
	}
	return absolutePath
}

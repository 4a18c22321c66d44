package client

import (
	"os"

	"cirrus.example/cirrus/internal/base/filepaths"
)

// makePathAbsolute makes path independent of a later os.Chdir. It leaves path relative if the absolute
// form is not usable, as when this user cannot search a parent of the working directory.
func makePathAbsolute(path string) string {
	path = filepaths.ResolveParents(path)
	absolutePath, err := filepaths.MakeAbsolute(path)
	if err != nil {
		return path
	}
	if _, err := os.Stat(absolutePath); err != nil {
		return path
	}
	return absolutePath
}

package durable

import (
	"os"
	"path/filepath"
)

// WriteFileAsDirectoryOwner is WriteFile for the state of a service that root may also operate. A new file gets the
// owner of its directory.
func WriteFileAsDirectoryOwner(path string, data []byte) error {
	return commitStaged(StageFileAsDirectoryOwner(path, data))
}

// StageFileAsDirectoryOwner is the first step of WriteFileAsDirectoryOwner.
func StageFileAsDirectoryOwner(path string, data []byte) (StagedFile, error) {
	return stageReplacement(path, func(file *os.File) error {
		if _, err := os.Lstat(path); err != nil {
			inheritOwner(file)
		}
		_, err := file.Write(data)
		return err
	})
}

// MakeDirectoryAsParentOwner is MakeDirectory for a subdirectory of such a state.
func MakeDirectoryAsParentOwner(path string) error {
	_, statError := os.Lstat(path)
	if err := MakeDirectory(path); err != nil || statError == nil {
		return err
	}
	// The parent's owner may have replaced path with a link to another user's file.
	directory, err := os.OpenInRoot(filepath.Dir(path), filepath.Base(path))
	if err != nil {
		return err
	}
	inheritOwner(directory)
	return directory.Close()
}

func inheritOwner(file *os.File) {
	if directory, err := os.Stat(filepath.Dir(file.Name())); err == nil && !isWorldWritable(directory) {
		copyOwner(file, directory)
	}
}

func isWorldWritable(info os.FileInfo) bool { return info.Mode().Perm()&0o002 != 0 }

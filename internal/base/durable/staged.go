package durable

import (
	"errors"
	"os"
	"path/filepath"
)

// StagedFile is the synced content of a file that it has yet to replace. Its Commit needs no space.
type StagedFile struct{ temporaryPath, path string }

// stageFile closes a temporary file that is to replace path, or removes it after an error.
func stageFile(file *os.File, path string, writeError error) (StagedFile, error) {
	staged := StagedFile{file.Name(), path}
	if err := errors.Join(writeError, file.Sync(), file.Close()); err != nil {
		return StagedFile{}, errors.Join(err, staged.Discard())
	}
	return staged, nil
}

// Commit replaces the file.
func (f StagedFile) Commit() error {
	if err := os.Rename(f.temporaryPath, f.path); err != nil {
		return errors.Join(err, f.Discard())
	}
	return SyncDirectory(filepath.Dir(f.path))
}

// Discard removes the content, unless it was committed.
func (f StagedFile) Discard() error { return os.RemoveAll(f.temporaryPath) }

func commitStaged(staged StagedFile, err error) error {
	if err != nil {
		return err
	}
	return staged.Commit()
}

// Package durable writes files so that they survive power loss.
package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"cirrus.example/cirrus/internal/base/directio"
)

const temporaryPrefix = ".tmp-"

// IsTemporaryName reports whether name is that of a file that WriteStream has not finished.
func IsTemporaryName(name string) bool { return strings.HasPrefix(name, temporaryPrefix) }

// WriteFile atomically replaces path with data, readable by the owner only. After an error,
// path holds either its old or its new content.
func WriteFile(path string, data []byte) error {
	return WriteStream(path, func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	})
}

// WriteStream is WriteFile for content that write produces.
func WriteStream(path string, write func(io.Writer) error) error {
	return replaceFile(path, func(file *os.File) error { return write(file) })
}

// WriteLargeFile is WriteFile for content that the page cache need not keep.
func WriteLargeFile(path string, content *io.SectionReader) error {
	return replaceFile(path, func(file *os.File) error { return directio.Copy(file, content) })
}

func replaceFile(path string, write func(*os.File) error) error {
	return commitStaged(stageReplacement(path, write))
}

func stageReplacement(path string, write func(*os.File) error) (StagedFile, error) {
	file, err := os.CreateTemp(filepath.Dir(path), temporaryPrefix+"*")
	if err != nil {
		return StagedFile{}, err
	}
	keepOwner(file, path)
	return stageFile(file, path, write(file))
}

// MakeDirectory creates path and its missing parents, and syncs each new directory entry.
func MakeDirectory(path string) error { return makeDirectory(path, 0o700) }

func makeDirectory(path string, mode fs.FileMode) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := makeDirectory(parent, mode); err != nil {
		return err
	}
	if err := os.Mkdir(path, mode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDirectory(parent)
}

// SyncDirectory makes the creations, renames and removals in path durable.
func SyncDirectory(path string) error {
	if runtime.GOOS == "windows" {
		return nil // Windows refuses to flush a directory that was opened for reading.
	}
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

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

func replaceFile(path string, write func(*os.File) error) error {
	directory := filepath.Dir(path)
	file, err := os.CreateTemp(directory, temporaryPrefix+"*")
	if err != nil {
		return err
	}
	keepOwner(file, path)
	if err = errors.Join(write(file), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return SyncDirectory(directory)
}

// MakeDirectory creates path and its missing parents, and syncs each new directory entry.
func MakeDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := MakeDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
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

package objectstore

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/base/durable"
)

// staleFileAge is how long after its last write a temporary file counts as left by a killed process.
const staleFileAge = 24 * time.Hour

// directoryMutex keeps a write from using a directory that another has created, but not yet synced.
var directoryMutex sync.Mutex

type directoryStore string

func (d directoryStore) getPath(name string) string {
	return filepath.Join(string(d), filepath.FromSlash(name))
}

func (d directoryStore) PutObject(_ context.Context, name string, content *io.SectionReader) error {
	directoryMutex.Lock()
	err := durable.MakeDirectory(filepath.Dir(d.getPath(name)))
	directoryMutex.Unlock()
	if err != nil {
		return err
	}
	err = durable.WriteLargeFile(d.getPath(name), content)
	if err == nil {
		d.deleteStaleFiles(path.Dir(name))
	}
	return err
}

// cleanedDirectories has the directories that deleteStaleFiles has scanned in this process.
var cleanedDirectories sync.Map

// deleteStaleFiles ignores errors, because the files only take space.
func (d directoryStore) deleteStaleFiles(directory string) {
	if _, isCleaned := cleanedDirectories.LoadOrStore(d.getPath(directory), true); isCleaned {
		return
	}
	entries, _ := os.ReadDir(d.getPath(directory))
	for _, entry := range entries {
		if !durable.IsTemporaryName(entry.Name()) {
			continue
		}
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > staleFileAge {
			_ = os.Remove(d.getPath(path.Join(directory, entry.Name())))
		}
	}
}

func (d directoryStore) OpenObject(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(d.getPath(name))
}

func (d directoryStore) ListObjects(_ context.Context, directory string) (map[string]int64, error) {
	entries, err := os.ReadDir(d.getPath(directory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	sizes := map[string]int64{}
	for _, entry := range entries {
		if entry.IsDir() || durable.IsTemporaryName(entry.Name()) {
			continue
		}
		name := path.Join(directory, entry.Name())
		if info, err := os.Stat(d.getPath(name)); err == nil {
			sizes[name] = info.Size()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return sizes, nil
}

func (d directoryStore) DeleteObject(_ context.Context, name string) error {
	if err := os.Remove(d.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

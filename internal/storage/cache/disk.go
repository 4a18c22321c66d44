package cache

import (
	"errors"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"cirrus.example/cirrus/internal/digest"
	"cirrus.example/cirrus/internal/durable"
	"cirrus.example/cirrus/internal/storage/filecache"
)

const digestSize = len(digest.Digest{})

// diskCache keeps the most recently used files on disk, each after its digest. Nothing is synced:
// a torn or corrupt file fails its digest and is downloaded again.
type diskCache struct {
	directory string
	capacity  int64

	mutex     sync.Mutex
	sizes     *simplelru.LRU[string, int64]
	totalSize int64
}

func openDiskCache(directory string, capacity int64) (*diskCache, error) {
	sizes, err := simplelru.NewLRU[string, int64](math.MaxInt, nil)
	if err := errors.Join(err, durable.MakeDirectory(directory)); err != nil {
		return nil, err
	}
	cache := &diskCache{directory: directory, capacity: capacity, sizes: sizes}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			cache.recordFile(filepath.Join(directory, entry.Name()), info.Size())
		}
	}
	return cache, err
}

func (c *diskCache) loadFile(key digest.Digest) (file filecache.File, isCached bool) {
	path := filepath.Join(c.directory, key.String())
	stored, err := os.ReadFile(path)
	if err != nil || len(stored) < digestSize {
		return file, false
	}
	c.recordFile(path, int64(len(stored)))
	file = filecache.NewFile(stored[digestSize:])
	return file, file.Digest == digest.Digest(stored)
}

func (c *diskCache) saveFile(key digest.Digest, file filecache.File) {
	path, stored := filepath.Join(c.directory, key.String()), slices.Concat(file.Digest[:], file.Content)
	if int64(len(stored)) > c.capacity {
		return
	}
	if err := os.WriteFile(path, stored, 0o600); err != nil {
		slog.Warn("a file was not cached on disk", "error", err)
	}
	c.recordFile(path, int64(len(stored)))
}

// recordFile marks a file as the most recently used, and deletes others to stay within capacity.
func (c *diskCache) recordFile(path string, size int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previousSize, _ := c.sizes.Peek(path)
	c.sizes.Add(path, size)
	for c.totalSize += size - previousSize; c.totalSize > c.capacity; {
		oldestPath, oldestSize, _ := c.sizes.RemoveOldest()
		c.totalSize -= oldestSize
		if err := os.RemoveAll(oldestPath); err != nil {
			slog.Warn("a cached file was not deleted", "error", err)
		}
	}
}

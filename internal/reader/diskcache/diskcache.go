// Package diskcache keeps verified files of the pool in a directory that processes can share.
//
// Nothing is synced or locked: a torn or corrupt file fails its digest, and is downloaded again.
package diskcache

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/format/digest"
)

const (
	// fileSuffix keeps eviction away from the other files of a directory that a user chose.
	fileSuffix = ".cirrus-cache"
	// Eviction lists the directory, so it runs once for each 1/evictionDivisor of the capacity.
	// Each further process can exceed the capacity by that much.
	evictionDivisor = 20
)

// Cache evicts the least recently used files. It is safe for concurrent use.
type Cache struct {
	directory string
	capacity  int64

	mutex sync.Mutex
	// reservedBytes may be written before the next eviction.
	reservedBytes int64
}

// New returns a cache of capacity bytes. It creates directory at the first write.
func New(directory string, capacity int64) *Cache {
	return &Cache{directory: directory, capacity: capacity}
}

type sharedKey struct {
	directory string
	capacity  int64
}

var sharedCaches sync.Map

// OpenShared is New, but returns the same Cache to all callers in this process, which then share one reservation.
func OpenShared(directory string, capacity int64) *Cache {
	cache, _ := sharedCaches.LoadOrStore(sharedKey{filepath.Clean(directory), capacity}, New(directory, capacity))
	return cache.(*Cache)
}

// GetFileSize returns the size of the stored file, which LoadFile may still find corrupt.
func (c *Cache) GetFileSize(fileDigest digest.Digest) (size int64, isCached bool) {
	info, err := os.Stat(c.getPath(fileDigest))
	if err != nil {
		return 0, false
	}
	return info.Size(), true
}

func (c *Cache) getPath(fileDigest digest.Digest) string {
	return filepath.Join(c.directory, fileDigest.String()+fileSuffix)
}

// LoadFile returns the file with the given digest. It reuses buffer if that is large enough.
func (c *Cache) LoadFile(fileDigest digest.Digest, buffer []byte) (content []byte, isCached bool) {
	path := c.getPath(fileDigest)
	file, err := os.Open(path)
	if err != nil {
		return nil, false
	}
	output := bytes.NewBuffer(buffer[:0])
	info, err := file.Stat()
	if err == nil {
		output.Grow(int(info.Size()) + bytes.MinRead)
		_, err = output.ReadFrom(file)
	}
	if errors.Join(err, file.Close()) != nil || digest.Sum(output.Bytes()) != fileDigest {
		return nil, false
	}
	// A read-only cache still serves its files.
	_ = os.Chtimes(path, time.Time{}, time.Now())
	return output.Bytes(), true
}

// SaveFile stores content, whose digest the caller has verified. It skips a file larger than the capacity.
func (c *Cache) SaveFile(fileDigest digest.Digest, content []byte) error {
	size := int64(len(content))
	if size > c.capacity {
		return nil
	}
	if err := os.MkdirAll(c.directory, 0o700); err != nil {
		return err
	}
	// An eviction would not count a file that is reserved and not yet written.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.reserveSpace(size); err != nil {
		return err
	}
	return os.WriteFile(c.getPath(fileDigest), content, 0o600)
}

func (c *Cache) reserveSpace(size int64) error {
	if size > c.reservedBytes {
		c.reservedBytes = max(size, c.capacity/evictionDivisor)
		if err := c.EvictFiles(c.capacity - c.reservedBytes); err != nil {
			return err
		}
	}
	c.reservedBytes -= size
	return nil
}

// EvictFiles deletes all but the most recently used retainedBytes.
func (c *Cache) EvictFiles(retainedBytes int64) error {
	entries, err := os.ReadDir(c.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var files []fs.FileInfo
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), fileSuffix) {
			continue
		}
		// Another process may have evicted it.
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, info := range files {
		retainedBytes -= info.Size()
		if retainedBytes < 0 {
			err = errors.Join(err, os.RemoveAll(filepath.Join(c.directory, info.Name())))
		}
	}
	return err
}

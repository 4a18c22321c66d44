package pebblekv

import (
	"bytes"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// fillableFS writes half of each buffer and fails, while isFull is set.
type fillableFS struct {
	vfs.FS
	isFull atomic.Bool
}

type fillableFile struct {
	vfs.File
	isFull *atomic.Bool
}

func (fs *fillableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return fillableFile{file, &fs.isFull}, err
}

func (f fillableFile) Write(data []byte) (int, error) {
	if !f.isFull.Load() {
		return f.File.Write(data)
	}
	size, _ := f.File.Write(data[:len(data)/2])
	return size, syscall.ENOSPC
}

func TestWriteWaitsForSpaceAndLosesNothing(t *testing.T) {
	memory := vfs.NewCrashableMem()
	disk := &fillableFS{FS: memory}
	fileSystem := &RetryingFS{FS: disk}
	database, err := pebble.Open("", &pebble.Options{FS: fileSystem})
	require.NoError(t, err)
	key := []byte("key")
	value := bytes.Repeat([]byte("value"), 1000)

	disk.isFull.Store(true)
	written := make(chan error, 1)
	go func() { written <- database.Set(key, value, pebble.Sync) }()
	require.Eventually(t, fileSystem.IsBlocked, time.Minute, time.Millisecond)
	require.Empty(t, written)
	disk.isFull.Store(false)
	require.NoError(t, <-written)

	restarted, err := pebble.Open("", &pebble.Options{FS: memory.CrashClone(vfs.CrashCloneCfg{})})
	require.NoError(t, err)
	reader := NewReader(restarted, func(err error) { require.NoError(t, err) })
	require.Equal(t, value, reader.Get(key))
	reader.Close()
	require.NoError(t, database.Close())
}

package pebblestore

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv/pebblekv"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
)

func writePair(store *Store, isSynced bool, index int) {
	store.Update(isSynced, func(transaction core.Transaction) { transaction.Set(makePair(index)) })
}

func TestCommitAfterAFailedSyncDoesNotPanic(t *testing.T) {
	var isFailing atomic.Bool
	files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFailing.Load() && op.Kind == errorfs.OpFileSyncData {
			return syscall.EIO
		}
		return nil
	}))
	failures := make(chan error, 2)
	store, err := openDatabase(files, "/", func(err error) {
		failures <- err
		select {} // The process is about to restart.
	})
	require.NoError(t, err)
	isFailing.Store(true)
	go writePair(store, true, 0)
	require.ErrorContains(t, <-failures, syscall.EIO.Error())
	for range 2 { // Pebble looks for an error of its log when a block is full.
		require.NoError(t, store.database.Set([]byte("key"), make([]byte, 64<<10), pebble.NoSync))
	}
}

func TestDatabaseWaitsForDescriptors(t *testing.T) {
	var callCount atomic.Int64
	files := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		isOpen := op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpOpen || op.Kind == errorfs.OpOpenDir
		if isOpen && callCount.Add(1)%3 == 0 {
			return syscall.EMFILE
		}
		return nil
	}))
	directory := createDatabase(t)
	store, err := openDatabase(files, filepath.Join(directory, databaseDirectory), func(error) {})
	require.NoError(t, err)
	for index := range 3 {
		writePair(store, true, updateCount+index)
		require.NoError(t, store.database.Flush())
	}
	require.NoError(t, store.closeDatabase())
	require.Equal(t, updateCount+3, countUpdates(t, directory))
}

func TestBadSectorIsCorruption(t *testing.T) {
	files := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileRead && strings.Contains(op.Path, "MANIFEST") {
			return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
	_, err := openDatabase(files, filepath.Join(createDatabase(t), databaseDirectory), func(error) {})
	require.True(t, pebblekv.IsCorruption(err), "%v", err)
}

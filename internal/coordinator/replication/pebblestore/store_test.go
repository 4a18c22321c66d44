package pebblestore

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/replication/core"
)

const updateCount = 60

func makePair(index int) (key, value []byte) {
	return fmt.Appendf(nil, "key-%04d", index), bytes.Repeat([]byte{byte(index)}, 1000)
}

// openStore returns a Store that reports a fatal error as a panic.
func openStore(t *testing.T, directory string) *Store {
	store, err := Open(directory, func(error) {})
	require.NoError(t, err)
	return store
}

// createDatabase spreads updateCount updates over two tables and the write-ahead log.
func createDatabase(t *testing.T) string {
	directory := t.TempDir()
	store := openStore(t, directory)
	for index := range updateCount {
		store.Update(false, func(transaction core.Transaction) { transaction.Set(makePair(index)) })
		if index == updateCount/3 || index == 2*updateCount/3 {
			require.NoError(t, store.database.Flush())
		}
	}
	require.NoError(t, store.Close())
	return directory
}

// countUpdates checks that the database holds a prefix of the updates, and returns its length.
func countUpdates(t *testing.T, directory string) (count int) {
	store := openStore(t, directory)
	for key, value := range store.Scan([]byte("key-"), nil) {
		expectedKey, expectedValue := makePair(count)
		require.Equal(t, string(expectedKey), string(key))
		require.Equal(t, expectedValue, value)
		count++
	}
	require.NoError(t, store.Close())
	return count
}

// copyWithDamage copies a database, and applies damage to the last file that matches pattern.
func copyWithDamage(t *testing.T, source, pattern string, damage func([]byte) []byte) string {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(source)))
	paths, err := filepath.Glob(filepath.Join(directory, databaseDirectory, pattern))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[len(paths)-1])
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(paths[len(paths)-1], damage(content), 0o600))
	return directory
}

func TestTornOrCorruptFileLeavesAPrefixOfTheUpdates(t *testing.T) {
	source := createDatabase(t)
	random := rand.New(rand.NewPCG(1, 1))
	for _, pattern := range []string{"MANIFEST-*", "*.log", "OPTIONS-*"} {
		for range 6 {
			countUpdates(
				t,
				copyWithDamage(
					t,
					source,
					pattern,
					func(content []byte) []byte { return content[:random.IntN(len(content))] },
				),
			)
			countUpdates(t, copyWithDamage(t, source, pattern, func(content []byte) []byte {
				content[random.IntN(len(content))] ^= 1 << random.IntN(8)
				return content
			}))
		}
	}
	lastKey, _ := makePair(updateCount - 1)
	torn := copyWithDamage(
		t,
		source,
		"*.log",
		func(content []byte) []byte { return content[:bytes.Index(content, lastKey)] },
	)
	require.Equal(t, updateCount-1, countUpdates(t, torn))
	require.Equal(t, updateCount, countUpdates(t, source))
}

// As in a replica, one goroutine syncs while another updates.
func TestPowerCutKeepsEveryUpdateThatPrecededASync(t *testing.T) {
	openOn := func(files vfs.FS) *Store {
		store, err := openDatabase(files, "/", func(error) {})
		require.NoError(t, err)
		return store
	}
	files := vfs.NewCrashableMem()
	store := openOn(files)
	var returnedCount atomic.Int64
	go func() {
		for index := range 5000 {
			store.Update(false, func(transaction core.Transaction) { transaction.Set(makePair(index)) })
			returnedCount.Add(1)
		}
	}()
	filesBySyncedCount := map[int]vfs.FS{}
	for syncedCount := 0; syncedCount < 5000; {
		syncedCount = int(returnedCount.Load())
		store.Sync()
		filesBySyncedCount[syncedCount] = files.CrashClone(vfs.CrashCloneCfg{})
		for int(returnedCount.Load()) < min(syncedCount+250, 5000) {
			runtime.Gosched()
		}
	}
	require.NoError(t, store.closeDatabase())
	for syncedCount, remaining := range filesBySyncedCount {
		recovered := openOn(remaining)
		for index := range syncedCount {
			key, _ := makePair(index)
			require.NotNil(t, recovered.Get(key), "update %d of %d synced ones", index, syncedCount)
		}
		require.NoError(t, recovered.closeDatabase())
	}
}

func TestCorruptionFoundByAReadIsQuarantinedAtTheNextOpen(t *testing.T) {
	directory := copyWithDamage(t, createDatabase(t), "*.sst", func(content []byte) []byte {
		content[len(content)/3] ^= 1
		return content
	})
	store := openStore(t, directory)
	require.Panics(t, func() { core.ReadPairs(store, nil, 1<<20) })
	_ = store.Close() // It may report the interrupted read.
	require.Zero(t, countUpdates(t, directory))
	tables, err := filepath.Glob(filepath.Join(directory, databaseDirectory+".corrupt-*", "*.sst"))
	require.NoError(t, err)
	require.NotEmpty(t, tables)
}

func TestOpenRefusesADatabaseInUse(t *testing.T) {
	directory := createDatabase(t)
	store := openStore(t, directory)
	_, err := Open(directory, nil)
	require.ErrorContains(t, err, "stop the coordinator")
	require.NoError(t, store.Close())
	require.Equal(t, updateCount, countUpdates(t, directory))
}

func TestDatabaseOfALaterReleaseIsRefusedAndKept(t *testing.T) {
	directory := createDatabase(t)
	markers, err := filepath.Glob(filepath.Join(directory, databaseDirectory, "marker.format-version.*"))
	require.NoError(t, err)
	laterMarker := markers[0] + "0"
	require.NoError(t, os.Rename(markers[0], laterMarker))
	_, err = Open(directory, nil)
	require.ErrorContains(t, err, "format major version")

	require.NoError(t, os.Rename(laterMarker, markers[0]))
	require.Equal(t, updateCount, countUpdates(t, directory))
}

// Package index is a key-value store, on Pebble, for state that a storage node can rebuild.
//
// It holds the result of a prefix of its updates, or nothing: a crash may lose the last updates,
// and corruption, but no other error, empties it. Neither corruption nor a full disk stops the process. On a full
// disk, it opens and serves reads, and refuses updates.
package index

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/crlib/fifo"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"cirrus.example/cirrus/internal/base/diskerror"
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/base/kv/pebblekv"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	defaultSyncDelay = 50 * time.Millisecond
	blockCacheSize   = 32 << 20
	// maxBlockReadCount bounds the threads that a stalled disk holds.
	maxBlockReadCount = 32
)

// Index is safe for concurrent use.
type Index struct {
	directory       string
	syncDelay       time.Duration
	adjustOptions   func(*pebble.Options)
	fileSystem      *pebblekv.RetryingFS
	isCorrupt       atomic.Bool
	isReadOnly      atomic.Bool
	isSyncScheduled atomic.Bool
	generation      atomic.Uint64

	// databaseMutex is held exclusively only to replace or close database.
	databaseMutex sync.RWMutex
	database      *pebble.DB
	isClosed      bool

	updateMutex sync.Mutex
	continuity  pebblekv.Continuity
}

// Open opens or creates the index in directory, which the caller must have locked. label names
// the format and the source of the content; content with another label is discarded.
func Open(directory, label string) (*Index, error) {
	return OpenWithSyncDelay(directory, label, defaultSyncDelay)
}

// OpenWithSyncDelay is Open for content of which a crash may lose the updates of the last syncDelay.
func OpenWithSyncDelay(directory, label string, syncDelay time.Duration) (*Index, error) {
	index, err := openWithOptions(directory, label, func(*pebble.Options) {})
	index.syncDelay = syncDelay
	return index, err
}

func openWithOptions(directory, label string, adjustOptions func(*pebble.Options)) (*Index, error) {
	index := &Index{
		directory:  directory,
		syncDelay:  defaultSyncDelay,
		continuity: pebblekv.Continuity{Label: label},
		fileSystem: &pebblekv.RetryingFS{FS: vfs.Default},
	}
	index.adjustOptions = adjustOptions
	if !index.canOpenForWriting() {
		slog.Warn("the index is read-only until its disk takes writes", "directory", directory)
		return index, index.openReadOnly()
	}
	err := index.openDatabase()
	if pebblekv.IsCorruption(err) {
		slog.Warn("the index is unusable and will be rebuilt", "directory", directory, "error", err)
		err = index.recreateDatabase()
	}
	return index, err
}

func (i *Index) openDatabase() (err error) {
	options := &pebble.Options{
		FS:                 i.fileSystem,
		ReadOnly:           i.isReadOnly.Load(),
		CacheSize:          blockCacheSize,
		Logger:             quietLogger{pebble.DefaultLogger},
		LoadBlockSema:      fifo.NewSemaphore(maxBlockReadCount),
		FormatMajorVersion: pebble.FormatTableFormatV6, // The first version with checksummed table footers.
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { i.recordFailure(info.Details) },
			// A compaction repeats a failed read without end.
			BackgroundError: func(err error) {
				slog.Warn("a compaction of the index failed", "directory", i.directory, "error", err)
				if errors.Is(err, diskerror.ErrBadSector) {
					i.isCorrupt.Store(true)
				}
			},
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// The default polls ten times a second for a change of the compaction concurrency, which is constant here.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	i.adjustOptions(options)
	i.generation.Add(1)
	if i.database, err = i.fileSystem.OpenDatabase(i.directory, options); err != nil {
		return err
	}
	err = catchReadError(
		func() error { return i.continuity.VerifyStore(pebblekv.NewReader(i.database, panicOnError)) },
	)
	if err != nil {
		i.dropDatabase()
	}
	return err
}

// dropDatabase closes a database that has failed or has nothing to save.
func (i *Index) dropDatabase() {
	if i.database != nil {
		_ = i.database.Close()
		i.database = nil
	}
}

func (i *Index) recordFailure(err error) {
	if pebblekv.IsCorruption(err) {
		i.isCorrupt.Store(true)
	}
}

func (i *Index) recreateDatabase() error {
	i.dropDatabase()
	err := os.RemoveAll(i.directory)
	if err == nil && !i.canOpenForWriting() {
		err = ErrDiskFull
	}
	if err == nil {
		i.isReadOnly.Store(false)
		err = i.openDatabase()
	}
	i.isCorrupt.Store(err != nil)
	return err
}

// useDatabase runs action, after replacing a corrupt database with an empty one.
func (i *Index) useDatabase(action func() error) error {
	if i.isCorrupt.Load() {
		i.databaseMutex.Lock()
		if i.isCorrupt.Load() && !i.isClosed {
			slog.Warn(
				"the index is corrupt and will be rebuilt",
				"directory",
				i.directory,
				"error",
				i.recreateDatabase(),
			)
		}
		i.databaseMutex.Unlock()
	}
	i.databaseMutex.RLock()
	defer i.databaseMutex.RUnlock()
	if i.database == nil {
		return protocol.NewError(protocol.CodeUnavailable, "this node's index is closed")
	}
	err := catchReadError(action)
	if errors.As(err, new(readError)) {
		i.recordFailure(err)
		return protocol.NewError(protocol.CodeUnavailable, "this node cannot read its index: %v", err)
	}
	return err
}

// Read returns the result of query on a consistent snapshot.
func Read[Result any](index *Index, query func(kv.Reader) (Result, error)) (result Result, err error) {
	err = index.useDatabase(func() error {
		snapshot := index.database.NewSnapshot()
		defer closeOrPanic(snapshot)
		result, err = query(pebblekv.NewReader(snapshot, panicOnError))
		return err
	})
	return result, err
}

// GetGeneration returns a positive number that grows whenever the index may have lost updates. It is constant during
// a query of Read.
func (i *Index) GetGeneration() uint64 { return i.generation.Load() }

// Update applies the writes of change atomically, unless it fails. They become durable shortly
// after Update returns. On a full disk, it discards them and returns ErrDiskFull.
func (i *Index) Update(change func(kv.ReadWriter) error) error {
	i.reopenForWriting()
	return i.useDatabase(func() error {
		i.updateMutex.Lock()
		defer i.updateMutex.Unlock()
		batch := i.database.NewIndexedBatch()
		defer closeOrPanic(batch)
		transaction := pebblekv.NewWriter(batch, panicOnError)
		if err := change(transaction); err != nil || batch.Empty() {
			return err
		}
		if i.isReadOnly.Load() || !i.hasSpace() {
			return ErrDiskFull
		}
		i.continuity.RecordUpdate(transaction)
		if !i.isSyncScheduled.Swap(true) {
			time.AfterFunc(i.syncDelay, i.syncLog)
		}
		return batch.Commit(pebble.NoSync)
	})
}

func (i *Index) syncLog() {
	if i.fileSystem.IsBlocked() {
		time.AfterFunc(i.syncDelay, i.syncLog)
		return
	}
	// The call fails only if the index was closed, which also syncs it.
	_ = i.useDatabase(func() error {
		i.updateMutex.Lock()
		i.isSyncScheduled.Store(false)
		i.updateMutex.Unlock()
		return i.database.LogData(nil, pebble.Sync)
	})
}

// Close syncs and closes the index.
func (i *Index) Close() error {
	if i.fileSystem.IsBlocked() {
		return fmt.Errorf("the last updates of %s were not saved, because the disk is full", i.directory)
	}
	i.databaseMutex.Lock()
	defer i.databaseMutex.Unlock()
	database := i.database
	i.database = nil
	i.isClosed = true
	if database == nil {
		return nil
	}
	return database.Close()
}

// Discard empties the index before its next use.
func (i *Index) Discard() { i.isCorrupt.Store(true) }

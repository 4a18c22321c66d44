// Package shardstore keeps one storage node's shards in append-only segment files.
//
// Concurrent writes share one sync. The segments alone hold the truth: the index of shard
// locations records how far it has followed them, and catches up after a crash or its own loss.
// Deleting a shard punches a hole in its segment, so nothing is ever compacted.
package shardstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/base/directio"
	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/index"
)

const (
	maxSegmentSize = 1 << 30
	// minCommitInterval lets writes share a sync also on a fast disk. An idle store does not wait.
	minCommitInterval = 10 * time.Millisecond
	// indexSyncDelay bounds the records that a restart reads again. Each sync delays those of the ledger's archive.
	indexSyncDelay = time.Second
	// Reads of larger shards would only flush the page cache: their readers are served from the file cache.
	maxCachedShardSize = 1 << 20
)

// Store is safe for concurrent use. Callers verify shards against their layouts.
type Store struct {
	// OnCommit, if set before the first write, gets the size and the duration of each synced group of shards.
	OnCommit func(size int64, duration time.Duration)

	directory string
	index     *index.Index
	// indexedEnd is where the index must end, unless corruption has emptied it.
	indexedEnd  atomic.Pointer[position]
	storedBytes atomic.Int64
	lossCount   atomic.Int64
	verifyMutex sync.Mutex
	// isIndexBehind is set while the segments may hold records that the index could not take.
	isIndexBehind atomic.Bool

	queueMutex sync.Mutex
	nextGroup  *writeGroup

	// writeMutex guards the fields below, and every change of the segments or the index.
	writeMutex sync.Mutex
	// activeFile is nil before the first write and after a failed one.
	activeFile     *os.File
	activeFileInfo os.FileInfo
	activeEnd      position
	writer         alignedWriter
	lastCommitTime time.Time
	isClosed       bool
}

// writeGroup holds the writes that share a sync.
type writeGroup struct {
	records []record
	shards  [][]byte
	done    chan struct{}
	err     error
}

// Open opens or creates the store in directory, which the caller must have locked.
func Open(directory string) (*Store, error) {
	if err := durable.MakeDirectory(directory); err != nil {
		return nil, err
	}
	locations, err := index.OpenWithSyncDelay(filepath.Join(directory, "index"), "cirrus shard index 2", indexSyncDelay)
	if err != nil {
		return nil, err
	}
	store := &Store{directory: directory, index: locations, writer: newAlignedWriter()}
	err = store.recoverIndex()
	if err == nil {
		err = store.VerifySegments()
	}
	// The indexed shards are served meanwhile.
	if err != nil && !errors.Is(err, index.ErrDiskFull) {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// Put stores or replaces the shard of attempt, and returns once it is durable.
func (s *Store) Put(attempt protocol.Attempt, shard []byte, shardDigest uint64) error {
	added := record{Attempt: attempt, location: location{Size: int64(len(shard))}, ShardDigest: shardDigest}
	group, isFirst := s.joinGroup(added, shard)
	if isFirst {
		s.writeMutex.Lock()
		time.Sleep(time.Until(s.lastCommitTime.Add(minCommitInterval)))
		s.lastCommitTime = time.Now()
		s.queueMutex.Lock()
		s.nextGroup = nil
		s.queueMutex.Unlock()
		group.err = s.commitGroup(group)
		s.writeMutex.Unlock()
		close(group.done)
	}
	<-group.done
	return group.err
}

func (s *Store) joinGroup(added record, shard []byte) (group *writeGroup, isFirst bool) {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	isFirst = s.nextGroup == nil
	if isFirst {
		s.nextGroup = &writeGroup{done: make(chan struct{})}
	}
	group = s.nextGroup
	group.records = append(group.records, added)
	group.shards = append(group.shards, shard)
	return group, isFirst
}

func (s *Store) commitGroup(group *writeGroup) error {
	if s.isIndexBehind.Load() {
		if err := s.recoverIndex(); err != nil {
			return err
		}
	}
	if err := s.prepareSegment(); err != nil {
		return fmt.Errorf("create a segment in %s: %w", s.directory, err)
	}
	startTime := time.Now()
	end, err := s.appendRecords(group)
	if err != nil {
		// After a failed sync, a later one could succeed without writing the same blocks.
		return errors.Join(
			fmt.Errorf("write shards: %w", err),
			s.activeFile.Truncate(s.activeEnd.Offset),
			s.closeSegment(),
		)
	}
	if s.OnCommit != nil {
		s.OnCommit(end.Offset-s.activeEnd.Offset, time.Since(startTime))
	}
	s.activeEnd = end
	if s.indexRecords(group.records, end) != nil {
		return s.recoverIndex()
	}
	return nil
}

func (s *Store) appendRecords(group *writeGroup) (end position, err error) {
	end = s.activeEnd
	// Filling and writing back page cache would cost more processor time than all else here.
	s.writer.reset(io.NewOffsetWriter(directio.NewFile(s.activeFile, true), end.Offset))
	var header [headerSize]byte
	for recordIndex, shard := range group.shards {
		added := &group.records[recordIndex]
		added.position = end
		added.encodeHeader(header[:])
		s.writer.appendParts(header[:], shard, zeroBlock[:added.getPaddedSize()-headerSize-added.Size])
		end.Offset += added.getPaddedSize()
	}
	if err := s.writer.flush(); err != nil {
		return end, err
	}
	if err := syncData(s.activeFile); err != nil {
		return end, err
	}
	return end, s.checkActiveSegment(end.Offset)
}

// prepareSegment never reopens a segment, because its end may be torn.
func (s *Store) prepareSegment() (err error) {
	if s.isClosed {
		return fs.ErrClosed
	}
	if s.activeFile != nil && s.activeEnd.Offset < maxSegmentSize && s.checkActiveSegment(s.activeEnd.Offset) == nil {
		return nil
	}
	if err := s.closeSegment(); err != nil {
		return err
	}
	s.activeEnd = position{Segment: max(s.activeEnd.Segment, s.indexedEnd.Load().Segment).drawSuccessor()}
	s.activeFile, err = os.OpenFile(s.getPath(s.activeEnd.Segment), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	s.activeFileInfo, err = s.activeFile.Stat()
	if err == nil {
		err = durable.SyncDirectory(s.directory)
	}
	if err != nil {
		return errors.Join(err, s.closeSegment())
	}
	return nil
}

func (s *Store) closeSegment() error {
	file := s.activeFile
	s.activeFile = nil
	if file == nil {
		return nil
	}
	if s.activeEnd.Offset == 0 {
		return errors.Join(file.Close(), os.Remove(file.Name()))
	}
	return file.Close()
}

// Get returns the shard of attempt in a buffer from package bufferpool, or fs.ErrNotExist.
func (s *Store) Get(attempt protocol.Attempt) ([]byte, error) {
	found, err := s.findLocation(attempt)
	if err != nil {
		return nil, err
	}
	return s.readShard(found, false)
}

// GetFromDisk is Get without the page cache, which would hide damage, and which one read fills in vain.
func (s *Store) GetFromDisk(attempt protocol.Attempt) ([]byte, error) {
	found, err := s.findLocation(attempt)
	if err != nil {
		return nil, err
	}
	return s.readShard(found, true)
}

// Contains reports whether the store has a shard of attempt.
func (s *Store) Contains(attempt protocol.Attempt) bool { return s.CheckPresence(attempt) == nil }

// CheckPresence returns fs.ErrNotExist if the store has no shard of attempt, and another error if it cannot tell.
func (s *Store) CheckPresence(attempt protocol.Attempt) error {
	_, err := s.findLocation(attempt)
	return err
}

// GetStoredBytes returns the disk space of the shards.
func (s *Store) GetStoredBytes() int64 { return s.storedBytes.Load() }

// Close waits for the write in progress and releases the store.
func (s *Store) Close() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.isClosed = true
	return errors.Join(s.closeSegment(), s.index.Close())
}

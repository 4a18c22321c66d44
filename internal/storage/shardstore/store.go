// Package shardstore keeps one storage node's shards on its disk, one file for each.
package shardstore

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"cirrus.example/cirrus/internal/digest"
	"cirrus.example/cirrus/internal/durable"
	"cirrus.example/cirrus/internal/protocol"
)

// Store is safe for concurrent use. It does not verify shards; their layouts hold the digests.
type Store struct {
	directory   string
	storedBytes atomic.Int64
}

// Open opens or creates the store in directory.
func Open(directory string) (*Store, error) {
	store := &Store{directory: filepath.Join(directory, "files-v1")}
	if err := durable.MakeDirectory(store.directory); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(store.directory)
	for _, entry := range entries {
		path := filepath.Join(store.directory, entry.Name())
		if strings.HasPrefix(entry.Name(), ".tmp-") {
			err = errors.Join(err, os.Remove(path))
		}
		store.storedBytes.Add(getFileSize(path))
	}
	return store, err
}

func getFileSize(path string) int64 {
	if info, err := os.Stat(path); err == nil {
		return info.Size()
	}
	return 0
}

func (s *Store) getPath(attempt protocol.Attempt) string {
	return filepath.Join(s.directory, attempt.FileDigest.String()+attempt.AttemptID.String())
}

// Put stores or replaces the shard of attempt, and returns once it is durable.
func (s *Store) Put(attempt protocol.Attempt, shard []byte) error {
	previousSize := getFileSize(s.getPath(attempt))
	if err := durable.WriteFile(s.getPath(attempt), shard); err != nil {
		return fmt.Errorf("write shard: %w", err)
	}
	s.storedBytes.Add(int64(len(shard)) - previousSize)
	return nil
}

// Get returns the shard of attempt, or an error that matches fs.ErrNotExist.
func (s *Store) Get(attempt protocol.Attempt) ([]byte, error) { return os.ReadFile(s.getPath(attempt)) }

// Contains reports whether the store has a shard of attempt.
func (s *Store) Contains(attempt protocol.Attempt) bool { return getFileSize(s.getPath(attempt)) > 0 }

// Delete removes the shard of attempt, if there is one. A crash may undo it.
func (s *Store) Delete(attempt protocol.Attempt) error {
	s.storedBytes.Add(-getFileSize(s.getPath(attempt)))
	if err := os.Remove(s.getPath(attempt)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// VisitAttempts calls visit for each stored shard, until it returns an error.
func (s *Store) VisitAttempts(visit func(protocol.Attempt) error) error {
	entries, err := os.ReadDir(s.directory)
	for _, entry := range entries {
		const digestSize = len(digest.Digest{})
		if name, _ := hex.DecodeString(entry.Name()); err == nil && len(name) == digestSize+len(protocol.AttemptID{}) {
			err = visit(protocol.Attempt{FileDigest: digest.Digest(name), AttemptID: protocol.AttemptID(name[digestSize:])})
		}
	}
	return err
}

// GetStoredBytes returns the disk space of the shards.
func (s *Store) GetStoredBytes() int64 { return s.storedBytes.Load() }

// Close releases the store.
func (s *Store) Close() error { return nil }

package shardstore

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"slices"

	"cirrus.example/cirrus/internal/base/diskerror"
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
	"cirrus.example/cirrus/internal/storage/index"
)

const (
	locationPrefix = "a"
	locationEnd    = "b"
	summaryKey     = "s"
	visitPageSize  = 1024
)

var errIndexBehind = errors.New("the shard index does not cover all segments")

// summary is stored in the index, atomically with the locations that it covers.
type summary struct {
	End         position
	StoredBytes int64
}

func getSummary(store kv.Reader) summary {
	stored, _ := decodeFixed[summary](store.Get([]byte(summaryKey)))
	return stored
}

func (s *Store) setSummary(store kv.ReadWriter, updated summary) {
	store.Set([]byte(summaryKey), encodeFixed(&updated))
	s.storedBytes.Store(updated.StoredBytes)
}

func makeKey(attempt protocol.Attempt) []byte {
	return slices.Concat([]byte(locationPrefix), attempt.FileDigest[:], attempt.AttemptID[:])
}

// readIndex runs query, and again after a recovery if the index turns out to be corrupt.
func readIndex[Result any](s *Store, query func(kv.Reader) (Result, error)) (Result, error) {
	isPopulated := s.indexedEnd.Load().Segment != 0
	isBehind := s.isIndexBehind.Load()
	result, err := index.Read(s.index, func(store kv.Reader) (Result, error) {
		result, err := query(store)
		if err != nil && (isBehind || (isPopulated && getSummary(store).End.Segment == 0)) {
			err = errIndexBehind
		}
		return result, err
	})
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return result, err
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.recoverIndex(); err != nil {
		return result, err
	}
	return index.Read(s.index, query)
}

func getLocation(store kv.Reader, attempt protocol.Attempt) (location, error) {
	found, isFound := decodeFixed[location](store.Get(makeKey(attempt)))
	if !isFound {
		return found, fs.ErrNotExist
	}
	return found, nil
}

func (s *Store) findLocation(attempt protocol.Attempt) (location, error) {
	return readIndex(s, func(store kv.Reader) (location, error) { return getLocation(store, attempt) })
}

// recoverIndex indexes every record beyond the index's end. The caller holds writeMutex.
func (s *Store) recoverIndex() error {
	err := s.indexRemainder()
	if err != nil {
		// The first pass may have found corruption, which empties the index.
		err = s.indexRemainder()
	}
	s.isIndexBehind.Store(err != nil)
	return err
}

func (s *Store) indexRemainder() error {
	stored, indexError := index.Read(s.index, func(store kv.Reader) (summary, error) { return getSummary(store), nil })
	segments, err := s.listSegments()
	if err := errors.Join(indexError, err); err != nil {
		return err
	}
	if previous := s.indexedEnd.Swap(&stored.End); previous != nil && *previous != stored.End {
		s.lossCount.Add(1) // The rebuilt index lacks the records whose headers are corrupt.
	}
	s.storedBytes.Store(stored.StoredBytes)
	for _, segment := range segments {
		start := position{Segment: segment}
		if segment < stored.End.Segment {
			continue
		} else if segment == stored.End.Segment {
			start = stored.End
		}
		records, end, err := s.scanSegment(start)
		if err == nil && end.Offset > start.Offset {
			err = s.indexRecords(records, end)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// indexRecords extends the index to end. The caller holds writeMutex.
func (s *Store) indexRecords(records []record, end position) error {
	var superseded []location
	err := s.index.Update(func(store kv.ReadWriter) error {
		updated := getSummary(store)
		if updated.End != *s.indexedEnd.Load() {
			return errIndexBehind
		}
		for _, added := range records {
			if existing, err := getLocation(store, added.Attempt); err == nil {
				// The new record may be torn or unsynced, so it replaces only a corrupt one.
				if isIntact, err := s.isIntact(existing, added.ShardDigest); err != nil {
					return err
				} else if isIntact {
					superseded = append(superseded, added.location)
					continue
				}
				superseded = append(superseded, existing)
				updated.StoredBytes -= existing.getPaddedSize()
			}
			store.Set(makeKey(added.Attempt), encodeFixed(&added.location))
			updated.StoredBytes += added.getPaddedSize()
		}
		updated.End = end
		store.Set(makeSegmentKey(end.Segment), encodeFixed(&end))
		s.setSummary(store, updated)
		return nil
	})
	if err != nil {
		return err
	}
	s.indexedEnd.Store(&end)
	for _, duplicate := range superseded {
		if err := s.eraseRecord(duplicate); err != nil {
			slog.Warn("the space of a superseded shard was not freed", "error", err)
		}
	}
	return nil
}

// isIntact reads the medium, because the page cache may hold the bytes from before a corruption.
func (s *Store) isIntact(found location, shardDigest uint64) (bool, error) {
	var shard []byte
	err := diskerror.RetryRead(s.directory, func() (err error) {
		shard, err = s.readShard(found, true)
		return err
	})
	if diskerror.IsTransient(err) {
		return false, err
	}
	return err == nil && erasure.ComputeShardDigest(shard) == shardDigest, nil
}

// Delete removes the shard of attempt, if there is one. A crash may undo it.
func (s *Store) Delete(attempt protocol.Attempt) error {
	return s.deleteIf(attempt, func(location) bool { return true })
}

func (s *Store) deleteIf(attempt protocol.Attempt, isSelected func(location) bool) (err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	storedBytes := s.storedBytes.Load()
	defer func() {
		if err != nil {
			s.storedBytes.Store(storedBytes)
		}
	}()
	return s.index.Update(func(store kv.ReadWriter) error {
		found, isFound := decodeFixed[location](store.Get(makeKey(attempt)))
		if !isFound || !isSelected(found) {
			return nil
		}
		updated := getSummary(store)
		updated.StoredBytes -= found.getPaddedSize()
		if err := s.eraseRecord(found); err != nil {
			return err
		}
		store.Delete(makeKey(attempt))
		s.setSummary(store, updated)
		return nil
	})
}

// VisitAttempts calls visit for each stored shard, until it returns an error.
func (s *Store) VisitAttempts(visit func(protocol.Attempt) error) error {
	for startKey := []byte(locationPrefix); ; {
		attempts, err := readIndex(s, func(store kv.Reader) (page []protocol.Attempt, err error) {
			for key := range store.Scan(startKey, []byte(locationEnd)) {
				attempt, _ := decodeFixed[protocol.Attempt](key[len(locationPrefix):])
				page = append(page, attempt)
				if len(page) == visitPageSize {
					break
				}
			}
			return page, nil
		})
		if err != nil || len(attempts) == 0 {
			return err
		}
		for _, attempt := range attempts {
			if err := visit(attempt); err != nil {
				return err
			}
		}
		startKey = append(makeKey(attempts[len(attempts)-1]), 0)
	}
}

// GetLargestShardSize returns the size of the largest shard of any attempt of a file, or zero.
func (s *Store) GetLargestShardSize(fileDigest digest.Digest) (int64, error) {
	prefix := slices.Concat([]byte(locationPrefix), fileDigest[:])
	end := slices.Concat(prefix, bytes.Repeat([]byte{0xff}, len(protocol.AttemptID{})+1))
	return readIndex(s, func(store kv.Reader) (size int64, _ error) {
		for _, value := range store.Scan(prefix, end) {
			found, _ := decodeFixed[location](value)
			size = max(size, found.Size)
		}
		return size, nil
	})
}

package shardstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

// The index holds the size of each segment under this prefix, so that a segment that was deleted,
// truncated or replaced by an older copy is noticed without reading it.
const (
	segmentPrefix = "g"
	segmentEnd    = "h"
)

func makeSegmentKey(id segmentID) []byte {
	return binary.BigEndian.AppendUint64([]byte(segmentPrefix), uint64(id))
}

// GetLossCount returns a number that grows whenever Contains may have stopped reporting a shard
// that was not deleted.
func (s *Store) GetLossCount() int64 { return s.lossCount.Load() }

// checkActiveSegment fails unless the open segment still has its name and at least minSize bytes.
// Writes to an unlinked file succeed, but are lost when it is closed.
func (s *Store) checkActiveSegment(minSize int64) error {
	named, err := os.Stat(s.activeFile.Name())
	if err != nil {
		return err
	}
	if !os.SameFile(named, s.activeFileInfo) || named.Size() < minSize {
		return fmt.Errorf("segment %s was replaced or truncated", s.activeFile.Name())
	}
	return nil
}

// VerifySegments removes from the index the shards that a missing or shortened segment has lost.
func (s *Store) VerifySegments() error {
	s.verifyMutex.Lock()
	defer s.verifyMutex.Unlock()
	actualSizes, err := s.findShortSegments()
	if err != nil || len(actualSizes) == 0 {
		return err
	}
	slog.Warn("segments are missing or truncated; their shards will be repaired",
		"directory", s.directory, "segment_count", len(actualSizes))
	defer s.lossCount.Add(1)
	if err := errors.Join(s.clearCheckedRevision(), s.closeShortSegment(actualSizes)); err != nil {
		return err
	}
	err = s.VisitAttempts(func(attempt protocol.Attempt) error {
		return s.deleteIf(attempt, func(found location) bool {
			size, isShort := actualSizes[found.Segment]
			return isShort && found.Offset+found.getPaddedSize() > size
		})
	})
	if err != nil {
		return err
	}
	// The sizes change last, so that a crash repeats the removal.
	return s.index.Update(func(store kv.ReadWriter) error {
		for id, size := range actualSizes {
			store.Set(makeSegmentKey(id), encodeFixed(&position{id, size}))
		}
		return nil
	})
}

func (s *Store) closeShortSegment(actualSizes map[segmentID]int64) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if _, isShort := actualSizes[s.activeEnd.Segment]; !isShort {
		return nil
	}
	return s.closeSegment()
}

// findShortSegments returns the size of each segment that is smaller than the index expects.
func (s *Store) findShortSegments() (map[segmentID]int64, error) {
	expectedEnds, err := readIndex(s, func(store kv.Reader) (ends []position, err error) {
		for _, value := range store.Scan([]byte(segmentPrefix), []byte(segmentEnd)) {
			end, _ := decodeFixed[position](value)
			ends = append(ends, end)
		}
		return slices.DeleteFunc(ends, func(end position) bool { return end.Offset == 0 }), nil
	})
	if err != nil {
		return nil, err
	}
	actualSizes := map[segmentID]int64{}
	for _, expected := range expectedEnds {
		info, err := os.Stat(s.getPath(expected.Segment))
		switch {
		case errors.Is(err, fs.ErrNotExist):
			actualSizes[expected.Segment] = 0
		case err != nil:
			return nil, err
		case info.Size() < expected.Offset:
			actualSizes[expected.Segment] = info.Size()
		}
	}
	return actualSizes, nil
}

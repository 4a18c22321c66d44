package filestore

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/base/diskerror"
	"cirrus.example/cirrus/internal/protocol"
)

// maxReadCount bounds the shard reads in progress. No read can be cancelled, so on a stalled disk each holds a thread,
// a descriptor and a buffer.
const maxReadCount = 64

var errReadNotStarted = errors.New("the disk is busy with other reads")

// readSlots admits maxReadCount reads.
type readSlots struct {
	freeIndexes chan int
	// startTimes is nil at a free index.
	startTimes [maxReadCount]atomic.Pointer[time.Time]
}

func newReadSlots() *readSlots {
	slots := &readSlots{freeIndexes: make(chan int, maxReadCount)}
	for index := range maxReadCount {
		slots.freeIndexes <- index
	}
	return slots
}

// runRead calls read once a slot is free, unless ctx ends first.
func (s *readSlots) runRead(
	ctx context.Context, read func(protocol.Attempt) ([]byte, error), attempt protocol.Attempt,
) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, ShardTimeout)
	defer cancel()
	select {
	case index := <-s.freeIndexes:
		s.startTimes[index].Store(new(time.Now()))
		defer func() {
			s.startTimes[index].Store(nil)
			s.freeIndexes <- index
		}()
		return read(attempt)
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", errReadNotStarted, context.Cause(ctx))
	}
}

func (s *readSlots) isStalled() bool {
	for index := range s.startTimes {
		if startTime := s.startTimes[index].Load(); startTime != nil && time.Since(*startTime) > diskStallTimeout {
			return true
		}
	}
	return false
}

// reportUnreadable schedules a repair, unless err says nothing about the local shard.
func (s *Store) reportUnreadable(layout *protocol.Layout, err error) {
	if !errors.Is(err, errReadNotStarted) && !diskerror.IsExhausted(err) {
		s.onUnreadable(layout, err)
	}
}

package repair

import (
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
	"cirrus.example/cirrus/internal/storage/filestore"
)

const (
	// targetGroupDuration keeps a group's writes within their timeout, and its commit within the collection delay.
	targetGroupDuration = filestore.ShardTimeout / 3
	minGroupBytes       = 1 << 20
	maxGroupGrowth      = 4
	// slowReencodingPeriod is how long a node leaves its files to others after a slow group has failed.
	slowReencodingPeriod = time.Minute
)

// groupSizer adapts the bytes that are re-encoded together to the measured throughput. The writes of a
// group share a link of unknown speed, so those of too large a group would all time out, in every round.
type groupSizer struct {
	maxBytes int64
	// slowFailureTime is when a group last failed after more than targetGroupDuration.
	slowFailureTime atomic.Pointer[time.Time]
}

// HasSlowReencoding reports whether other nodes should re-encode this node's files.
func (s *Service) HasSlowReencoding() bool {
	failureTime := s.groupSizer.slowFailureTime.Load()
	return failureTime != nil && time.Since(*failureTime) < slowReencodingPeriod
}

// selectGroup returns the first layouts that fit into a group, at least one, and their stored bytes.
func (g *groupSizer) selectGroup(layouts []*protocol.Layout) (_ []*protocol.Layout, byteCount int64) {
	for index, layout := range layouts {
		size := int64(erasure.GetShardSize(layout) * layout.DataShardCount)
		if index == reencodeGroupSize || (index > 0 && byteCount+size > max(minGroupBytes, g.maxBytes)) {
			return layouts[:index], byteCount
		}
		byteCount += size
	}
	return layouts, byteCount
}

// recordGroup never grows the limit after a failure, which may have transferred nothing.
func (g *groupSizer) recordGroup(byteCount int64, duration time.Duration, err error) {
	factor := min(maxGroupGrowth, float64(targetGroupDuration)/float64(max(duration, 1)))
	estimate := int64(factor * float64(byteCount))
	if factor < 1 {
		g.maxBytes = estimate
		if err != nil {
			g.slowFailureTime.Store(new(time.Now()))
		}
	} else if err == nil {
		g.maxBytes = max(g.maxBytes, estimate)
	}
}

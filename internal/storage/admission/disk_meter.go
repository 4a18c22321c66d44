package admission

import (
	"cmp"
	"sync"
	"time"
)

const (
	// A disk is contended once a group of shards takes these multiples of its quickest recent one, or of
	// minBaseCommitDuration. Its sync is then a small part, so larger groups add no throughput.
	minContendedCommitRatio, maxContendedCommitRatio = 3, 6
	minBaseCommitDuration                            = 6 * time.Millisecond
	// A smaller group is slow for another reason than its bytes, and fewer uploads would not shorten it.
	minContendedGroupSize, maxContendedGroupSize = 512 << 10, 1536 << 10
	// baseCommitPeriod outlasts an overload, in which no commit is quick.
	baseCommitPeriod = 10 * time.Minute
	// commitWeight is that of a commit in the means.
	commitWeight = 1.0 / 8
)

// DiskMeter reports whether shards queue for the bandwidth of the disk. It is safe for concurrent use.
type DiskMeter struct {
	mutex                  sync.Mutex
	meanDuration, meanSize float64
	// The base durations are the least of this and the previous baseCommitPeriod.
	periodStart               time.Time
	currentBase, previousBase time.Duration
}

// RecordCommit takes the size in bytes of the shards that shared a sync, and the time for which the disk wrote them.
func (m *DiskMeter) RecordCommit(size int64, duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.periodStart) > baseCommitPeriod {
		m.periodStart, m.previousBase, m.currentBase = time.Now(), cmp.Or(m.currentBase, duration), duration
	}
	m.currentBase = min(m.currentBase, duration)
	m.meanDuration += (float64(duration) - m.meanDuration) * commitWeight
	m.meanSize += (float64(size) - m.meanSize) * commitWeight
}

// GetContention returns a value from 0 to 1.
func (m *DiskMeter) GetContention() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	ratio := m.meanDuration / float64(max(minBaseCommitDuration, min(m.currentBase, m.previousBase)))
	return min(
		computeRamp(ratio, minContendedCommitRatio, maxContendedCommitRatio),
		computeRamp(m.meanSize, minContendedGroupSize, maxContendedGroupSize),
	)
}

// computeRamp rises from 0 at low to 1 at high.
func computeRamp(value, low, high float64) float64 { return min(max((value-low)/(high-low), 0), 1) }

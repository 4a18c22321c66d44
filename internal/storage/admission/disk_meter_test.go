package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDiskIsContendedOnlyIfItsBytesDelayIt(t *testing.T) {
	for name, test := range map[string]struct {
		idleDuration, duration time.Duration
		size                   int64
		expected               float64
	}{
		"throttled":       {time.Millisecond, 100 * time.Millisecond, 8 << 20, 1},
		"fast":            {time.Millisecond, 10 * time.Millisecond, 8 << 20, 0},
		"slow sync":       {40 * time.Millisecond, 100 * time.Millisecond, 8 << 20, 0},
		"another process": {time.Millisecond, 100 * time.Millisecond, 256 << 10, 0},
	} {
		var meter DiskMeter
		meter.RecordCommit(4096, test.idleDuration)
		for range 100 {
			meter.RecordCommit(test.size, test.duration)
		}
		require.InDelta(t, test.expected, meter.GetContention(), 0.01, name)
	}
}

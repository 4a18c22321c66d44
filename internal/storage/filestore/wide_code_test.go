package filestore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowOrSilentNodeIsAnOutlierButGeneralSlownessIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fast, distant shardLatency
		for range 50 {
			finishFast, finishDistant := fast.startWrite(), distant.startWrite()
			time.Sleep(10 * time.Millisecond)
			finishFast()
			time.Sleep(80 * time.Millisecond)
			finishDistant()
		}
		require.True(t, hasOutlier([]time.Duration{distant.getEstimate(), fast.getEstimate(), fast.getEstimate()}))
		require.False(t, hasOutlier([]time.Duration{distant.getEstimate(), distant.getEstimate(), fast.getEstimate()}))

		var paused shardLatency
		paused.startWrite()
		require.False(t, hasOutlier([]time.Duration{paused.getEstimate(), fast.getEstimate()}))
		time.Sleep(60 * time.Millisecond)
		require.True(t, hasOutlier([]time.Duration{paused.getEstimate(), fast.getEstimate()}))
	})
}

func TestWriteMeterReportsOnlyALastingExcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := newWriteMeter(1000)
		countExcessWrites := func(byteCount int) (excessCount int) {
			for range 100 {
				time.Sleep(100 * time.Millisecond)
				if meter.addBytes(byteCount) {
					excessCount++
				}
			}
			return excessCount
		}
		require.Zero(t, countExcessWrites(90))
		require.InDelta(t, 91, countExcessWrites(200), 1)
		require.Less(t, countExcessWrites(10), 12)
	})
}

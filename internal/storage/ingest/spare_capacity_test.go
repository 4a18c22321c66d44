package ingest

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReportsEndOnlyIfThePeersHaveSpareCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasSpareCapacity atomic.Bool
		progress := uploadProgress{havePeersSpareCapacity: hasSpareCapacity.Load}
		writer := new(reportCounter)
		countReports := func(period time.Duration) int64 {
			writer.reportCount.Store(0)
			for range period / firstProgressDelay {
				progress.recordRegistration()
				time.Sleep(firstProgressDelay)
			}
			synctest.Wait()
			return writer.reportCount.Load()
		}
		require.True(t, progress.hasSpareCapacity())
		hasSpareCapacity.Store(true)
		stop := progress.startReports(writer)
		require.Positive(t, countReports(minSlowWait))
		require.False(t, progress.hasSpareCapacity())
		require.Zero(t, countReports(time.Second))

		hasSpareCapacity.Store(false)
		require.Positive(t, countReports(time.Second))
		stop()
		time.Sleep(capacityPeriod + time.Millisecond)
		require.True(t, progress.hasSpareCapacity())
	})
}

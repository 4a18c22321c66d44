package transfer

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDownloadLimitRecoversIfEachConnectionIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workerCount, connectionByteRate, downloadSeconds = 16, minSpareByteRate / 2, 4
		var limit downloadLimit
		for range workerCount {
			require.NoError(t, limit.acquireSlot(t.Context()))
		}
		outageTime := time.Now()
		time.Sleep(minTransferStallTimeout)
		for range workerCount {
			limit.recordFailure(outageTime)
			limit.releaseSlot()
		}

		// The link has no total limit, so the number of downloads does not affect their duration.
		ctx, cancel := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		for range workerCount {
			workers.Go(func() {
				for ctx.Err() == nil && limit.acquireSlot(ctx) == nil {
					startTime := time.Now()
					time.Sleep(downloadSeconds * time.Second)
					limit.recordSuccess(startTime, downloadSeconds*connectionByteRate)
					limit.releaseSlot()
				}
			})
		}
		time.Sleep(time.Hour)
		synctest.Wait()
		limit.mutex.Lock()
		activeCount := limit.activeCount
		limit.mutex.Unlock()
		cancel()
		workers.Wait()
		require.Equal(t, workerCount, activeCount)
	})
}

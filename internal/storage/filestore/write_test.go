package filestore

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/filecache"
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

const testInterval = 90 * time.Millisecond

// packFor offers a file of 100 bytes after each result of drawPause. It returns the longest wait, and the number of
// files in each write.
func packFor(fileCount, maxSize int, drawPause func() time.Duration) (maxWait time.Duration, writeSizes []int) {
	var mutex sync.Mutex
	recordWrite := func(_ context.Context, file StoredFile) (*protocol.Layout, error) {
		mutex.Lock()
		defer mutex.Unlock()
		writeSizes = append(writeSizes, len(file.SplitFiles()))
		return nil, nil
	}
	p := &packer{writeFile: recordWrite}
	limits := stripeLimits{interval: testInterval, maxSize: maxSize}
	var uploads sync.WaitGroup
	for index := range fileCount {
		time.Sleep(drawPause())
		file := StoredFile{File: filecache.File{
			Content: make([]byte, 100), Digest: digest.Digest{byte(index), byte(index >> 8)},
		}}
		joinTime, joined := time.Now(), p.joinStripe("site", file, limits)
		if joined == nil {
			_, _ = recordWrite(context.Background(), file)
			continue
		}
		uploads.Go(func() {
			<-joined.done
			mutex.Lock()
			defer mutex.Unlock()
			maxWait = max(maxWait, time.Since(joinTime))
		})
	}
	uploads.Wait()
	return maxWait, writeSizes
}

func TestBatchesWaitForAStripeOnlyUnderLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		drawPauses := func(mean time.Duration) func() time.Duration {
			return func() time.Duration { return time.Duration(random.ExpFloat64() * float64(mean)) }
		}
		maxWait, writeSizes := packFor(1000, 1e6, drawPauses(3*testInterval))
		require.Zero(t, maxWait)
		require.Len(t, writeSizes, 1000)

		maxWait, writeSizes = packFor(1000, 1e6, drawPauses(testInterval/10))
		require.LessOrEqual(t, maxWait, testInterval)
		require.InDelta(t, 100+stripeBurstCount, len(writeSizes), 10)

		for maxSize, expectedCount := range map[int]int{350: 3, 1e6: protocol.MaxPackedFileCount} {
			maxWait, writeSizes = packFor(stripeBurstCount+1+2*expectedCount, maxSize, drawPauses(0))
			require.Zero(t, maxWait, "a full stripe starts at once")
			require.Equal(t, []int{expectedCount, expectedCount}, writeSizes[stripeBurstCount+1:])
		}
	})
}

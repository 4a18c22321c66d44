package admission

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/transport/link"
)

const windowCount = windowSize / unitWeight

// testDownload is both the socket and the writer of a response that is written at once.
type testDownload struct {
	http.ResponseWriter
	roundTrip                 time.Duration
	isStarted, isAcknowledged atomic.Bool
	interimCount              atomic.Int64
}

func (d *testDownload) GetState() link.SocketState {
	return link.SocketState{HasUnacknowledgedBytes: !d.isAcknowledged.Load(), MinRoundTrip: d.roundTrip}
}

func (d *testDownload) WriteHeader(int) { d.interimCount.Add(1) }

func (d *testDownload) Write(chunk []byte) (int, error) {
	d.isStarted.Store(true)
	return len(chunk), nil
}

func requestDownloads(
	ctx context.Context,
	c *Controller,
	class Class,
	member string,
	count int,
	roundTrip time.Duration,
) (downloads []*testDownload) {
	for range count {
		download := &testDownload{roundTrip: roundTrip}
		downloads = append(downloads, download)
		go func() {
			if response, err := c.StartResponse(ctx, download, download, class, member); err == nil {
				_, _ = response.Write(nil)
				response.Finish()
			}
		}()
		synctest.Wait()
	}
	return downloads
}

func countStarted(downloads []*testDownload) (startedCount int) {
	time.Sleep(2 * pollInterval)
	synctest.Wait()
	for _, download := range downloads {
		if download.isStarted.Load() {
			startedCount++
		}
	}
	return startedCount
}

func acknowledgeAll(downloads []*testDownload) {
	for _, download := range downloads {
		download.isAcknowledged.Store(true)
	}
}

func testController(t *testing.T, test func(*testing.T, *Controller)) {
	synctest.Test(t, func(t *testing.T) { test(t, NewController()) })
}

func (c *Controller) startScreening(downloadCount int) {
	c.addTransfer(&Transfer{class: classUpload, weight: downloadCount * unitWeight})
}

func TestTheWindowIsLargerWithoutScreening(t *testing.T) {
	testController(t, func(t *testing.T, c *Controller) {
		require.Equal(
			t,
			idleWindowSize/unitWeight,
			countStarted(requestDownloads(t.Context(), c, ClassReader, "reader", 200, 0)),
		)
	})
}

func TestAValidatorsDownloadKeepsTheWindowSmallAfterItEnds(t *testing.T) {
	testController(t, func(t *testing.T, c *Controller) {
		acknowledgeAll(requestDownloads(t.Context(), c, ClassValidator, "site", 1, 0))
		require.Equal(t, windowCount, countStarted(requestDownloads(t.Context(), c, ClassReader, "reader", 200, 0)))
	})
}

func TestEachClassGetsWhatTheHigherOnesLeave(t *testing.T) {
	testController(t, func(t *testing.T, c *Controller) {
		c.startScreening(windowCount / 2)
		validators := requestDownloads(t.Context(), c, ClassValidator, "site", 2*windowCount, 0)
		background := requestDownloads(t.Context(), c, classBackground, "", 10, 0)
		readers := requestDownloads(t.Context(), c, ClassReader, "reader", 100, 0)
		require.Equal(
			t,
			[]int{2 * windowCount, 1, 1},
			[]int{countStarted(validators), countStarted(readers), countStarted(background)},
		)

		acknowledgeAll(validators[4:])
		require.Equal(t, []int{windowCount/2 - 5, 1}, []int{countStarted(readers), countStarted(background)})
	})
}

func TestModelsHaveTheirOwnShareOfAFullWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		c := NewController()
		c.startScreening(windowCount / 2)
		requestDownloads(ctx, c, ClassValidator, "site", windowCount, 0)
		batches := requestDownloads(ctx, c, ClassReader, "reader", windowCount, 0)
		models := requestDownloads(ctx, c, ClassModel, "reader", 3*windowCount, 0)
		require.Equal(t, 1, countStarted(batches))
		require.Equal(t, reservedModelWeight/unitWeight, countStarted(models))
		cancel()
		countStarted(models)
	})
}

func TestWaitingReadersGetInterimResponsesAndStalledOnesExpire(t *testing.T) {
	testController(t, func(t *testing.T, c *Controller) {
		c.startScreening(windowCount)
		readers := requestDownloads(t.Context(), c, ClassReader, "reader", 3, 0)
		time.Sleep(stallTimeout)
		require.Equal(t, 2, countStarted(readers))
		require.EqualValues(t, stallTimeout/progressInterval, readers[2].interimCount.Load())
	})
}

func TestAMemberWithManyRequestsDoesNotDelayAnother(t *testing.T) {
	testController(t, func(t *testing.T, c *Controller) {
		c.startScreening(1)
		busy := requestDownloads(t.Context(), c, ClassReader, "busy", 100, 0)
		quiet := requestDownloads(t.Context(), c, ClassReader, "quiet", 1, 0)
		require.Zero(t, countStarted(quiet))
		acknowledgeAll(busy[:1])
		require.Equal(t, 1, countStarted(quiet))
	})
}

func TestDistantReadersWeighLess(t *testing.T) {
	testController(t, func(t *testing.T, c *Controller) {
		c.startScreening(windowCount - 2)
		require.Equal(
			t,
			8,
			countStarted(requestDownloads(t.Context(), c, ClassReader, "reader", 100, 4*shortRoundTrip)),
		)
	})
}

func TestCanceledRequestsLeaveTheQueue(t *testing.T) {
	testController(t, func(t *testing.T, c *Controller) {
		c.startScreening(windowCount)
		ctx, cancel := context.WithCancel(t.Context())
		canceled := requestDownloads(ctx, c, ClassReader, "reader", 10, 0)
		cancel()
		remaining := requestDownloads(t.Context(), c, ClassReader, "reader", 1, 0)
		acknowledgeAll(canceled[:1])
		require.Equal(t, []int{1, 1}, []int{countStarted(canceled), countStarted(remaining)})
	})
}

func TestMembersTakeTurnsInAFullWindow(t *testing.T) {
	testController(t, func(t *testing.T, c *Controller) {
		c.startScreening(windowCount)
		requestDownloads(t.Context(), c, ClassReader, "stalled", 100, 0)
		quiet := requestDownloads(t.Context(), c, ClassReader, "quiet", 1, 0)
		time.Sleep(stallTimeout)
		require.Equal(t, 1, countStarted(quiet))
	})
}

package traffic

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/rpc"
)

const windowCount = windowSize / unitWeight

// testDownload is both the socket and the writer of a response that is written at once.
type testDownload struct {
	http.ResponseWriter
	roundTrip                 time.Duration
	isStarted, isAcknowledged atomic.Bool
	interimCount              atomic.Int64
}

func (d *testDownload) GetState() rpc.SocketState {
	return rpc.SocketState{HasUnacknowledgedBytes: !d.isAcknowledged.Load(), MinRoundTrip: d.roundTrip}
}

func (d *testDownload) WriteHeader(int) { d.interimCount.Add(1) }

func (d *testDownload) Write(chunk []byte) (int, error) {
	d.isStarted.Store(true)
	return len(chunk), nil
}

func requestDownloads(ctx context.Context, s *Scheduler, class Class, member string, count int, roundTrip time.Duration) (downloads []*testDownload) {
	for range count {
		download := &testDownload{roundTrip: roundTrip}
		downloads = append(downloads, download)
		go func() {
			if response, err := s.StartResponse(ctx, download, download, class, member); err == nil {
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

func testScheduler(t *testing.T, isSaturated bool, test func(*testing.T, *Scheduler)) {
	synctest.Test(t, func(t *testing.T) { test(t, NewScheduler(func() bool { return isSaturated })) })
}

func TestTheWindowIsLargerWithoutScreening(t *testing.T) {
	testScheduler(t, true, func(t *testing.T, s *Scheduler) {
		require.Equal(t, idleWindowSize/unitWeight, countStarted(requestDownloads(t.Context(), s, ClassReader, "reader", 200, 0)))
	})
}

func TestEachClassGetsWhatTheHigherOnesLeave(t *testing.T) {
	testScheduler(t, false, func(t *testing.T, s *Scheduler) {
		validators := requestDownloads(t.Context(), s, ClassScreening, "site", 2*windowCount, 0)
		background := requestDownloads(t.Context(), s, ClassBackground, "", 10, 0)
		readers := requestDownloads(t.Context(), s, ClassReader, "reader", 100, 0)
		require.Equal(t, []int{2 * windowCount, 1, 1}, []int{countStarted(validators), countStarted(readers), countStarted(background)})

		acknowledgeAll(validators[4:])
		require.Equal(t, []int{windowCount - 5, 1}, []int{countStarted(readers), countStarted(background)})
		require.Equal(t, 4, s.GetLoad().ScreeningCount)
	})
}

func TestWaitingReadersGetInterimResponsesAndStalledOnesExpire(t *testing.T) {
	testScheduler(t, false, func(t *testing.T, s *Scheduler) {
		s.startScreening(windowCount)
		readers := requestDownloads(t.Context(), s, ClassReader, "reader", 3, 0)
		time.Sleep(stallTimeout)
		require.Equal(t, 2, countStarted(readers))
		require.EqualValues(t, stallTimeout/progressInterval, readers[2].interimCount.Load())
	})
}

func TestAMemberWithManyRequestsDoesNotDelayAnother(t *testing.T) {
	testScheduler(t, false, func(t *testing.T, s *Scheduler) {
		s.startScreening(1)
		busy := requestDownloads(t.Context(), s, ClassReader, "busy", 100, 0)
		quiet := requestDownloads(t.Context(), s, ClassReader, "quiet", 1, 0)
		require.Zero(t, countStarted(quiet))
		acknowledgeAll(busy[:1])
		require.Equal(t, 1, countStarted(quiet))
	})
}

func TestDistantReadersWeighLess(t *testing.T) {
	testScheduler(t, false, func(t *testing.T, s *Scheduler) {
		s.startScreening(windowCount - 2)
		require.Equal(t, 8, countStarted(requestDownloads(t.Context(), s, ClassReader, "reader", 100, 4*shortRoundTrip)))
	})
}

func TestCanceledRequestsLeaveTheQueue(t *testing.T) {
	testScheduler(t, false, func(t *testing.T, s *Scheduler) {
		s.startScreening(windowCount)
		ctx, cancel := context.WithCancel(t.Context())
		canceled := requestDownloads(ctx, s, ClassReader, "reader", 10, 0)
		cancel()
		remaining := requestDownloads(t.Context(), s, ClassReader, "reader", 1, 0)
		acknowledgeAll(canceled[:1])
		require.Equal(t, []int{1, 1}, []int{countStarted(canceled), countStarted(remaining)})
	})
}

func TestSaturatedProcessorsLimitTheRateOfReads(t *testing.T) {
	testScheduler(t, true, func(t *testing.T, s *Scheduler) {
		s.startScreening(windowCount - 2)
		readers := requestDownloads(t.Context(), s, ClassReader, "reader", 10, 0)
		acknowledgeAll(readers)
		require.Equal(t, 2, countStarted(readers))
		time.Sleep(saturatedHoldTime)
		require.Equal(t, 4, countStarted(readers))
	})
}

func TestParseRunnableCount(t *testing.T) {
	require.Equal(t, 37, parseRunnableCount("1.50 0.75 0.20 37/812 4242\n"))
	require.Zero(t, parseRunnableCount(""))
}

func TestMembersTakeTurnsInAFullWindow(t *testing.T) {
	testScheduler(t, false, func(t *testing.T, s *Scheduler) {
		s.startScreening(windowCount)
		requestDownloads(t.Context(), s, ClassReader, "stalled", 100, 0)
		quiet := requestDownloads(t.Context(), s, ClassReader, "quiet", 1, 0)
		time.Sleep(stallTimeout)
		require.Equal(t, 1, countStarted(quiet))
	})
}

func TestAnUploadCountsOnlyOnceItsBodyHasArrived(t *testing.T) {
	testScheduler(t, false, func(t *testing.T, s *Scheduler) {
		upload := s.TrackUpload(io.NopCloser(strings.NewReader("ab")), 2)
		for _, expected := range []int{0, minUploadLoad} {
			_, err := upload.Read(make([]byte, 1))
			require.NoError(t, err)
			require.Equal(t, expected, s.GetLoad().ScreeningCount)
		}
		upload.Finish()
		time.Sleep(pollInterval)
		require.Zero(t, s.GetLoad().ScreeningCount)
	})
}

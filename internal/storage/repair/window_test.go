package repair

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/filestore"
)

// simulatedLink sends in order at a fixed rate.
type simulatedLink struct {
	bytesPerSecond int64
	roundTrip      time.Duration
	// isHidden means that probes do not pass the queue.
	isHidden bool

	mutex         sync.Mutex
	idleTime      time.Time
	maxQueueDelay time.Duration
}

func (l *simulatedLink) enqueue(byteCount int64) (queueDelay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queueDelay = max(0, time.Until(l.idleTime))
	l.idleTime = time.Now().Add(queueDelay + time.Duration(byteCount)*time.Second/time.Duration(l.bytesPerSecond))
	l.maxQueueDelay = max(l.maxQueueDelay, queueDelay)
	return queueDelay
}

func (l *simulatedLink) measureCongestion(context.Context) float64 {
	var queueDelay time.Duration
	if !l.isHidden {
		queueDelay = l.enqueue(0)
	}
	time.Sleep(l.roundTrip + queueDelay)
	return computeCongestion(queueDelay, l.roundTrip)
}

func TestWindowFillsALinkWithoutALongQueue(t *testing.T) {
	const shardSize, duration = 200_000, 30 * time.Second
	for name, testCase := range map[string]struct {
		link          *simulatedLink
		maxQueueDelay time.Duration
	}{
		"local":   {&simulatedLink{bytesPerSecond: 125e6, roundTrip: time.Millisecond}, 20 * time.Millisecond},
		"distant": {&simulatedLink{bytesPerSecond: 125e6, roundTrip: 80 * time.Millisecond}, 100 * time.Millisecond},
		"slow":    {&simulatedLink{bytesPerSecond: 500e3, roundTrip: 30 * time.Millisecond}, 1500 * time.Millisecond},
		"hidden queue": {
			&simulatedLink{bytesPerSecond: 10e6, roundTrip: 30 * time.Millisecond, isHidden: true},
			filestore.ShardTimeout / 2,
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), duration)
				defer cancel()
				link, window := testCase.link, new(transferWindow)
				var tasks errgroup.Group
				tasks.Go(func() error { window.run(ctx, link.measureCongestion); return nil })
				var sentBytes atomic.Int64
				transferShard := func(ctx context.Context) error {
					time.Sleep(link.roundTrip)
					time.Sleep(link.enqueue(shardSize) + link.roundTrip + 10*time.Millisecond)
					if ctx.Err() == nil {
						sentBytes.Add(shardSize)
					}
					return nil
				}
				for ctx.Err() == nil {
					_ = window.startTask(ctx, &tasks, shardSize, transferShard)
				}
				require.NoError(t, tasks.Wait())
				require.Greater(t, float64(sentBytes.Load())/duration.Seconds(), 0.8*float64(link.bytesPerSecond))
				require.Less(t, link.maxQueueDelay, testCase.maxQueueDelay)
			})
		})
	}
}

func TestOnlyASlowFailureReportsSlowReencoding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := new(Service)
		processFile := func(duration time.Duration, failure error) {
			err := service.processGroup(t.Context(), []*protocol.Layout{{}},
				func(context.Context, *protocol.Layout) error {
					time.Sleep(duration)
					return failure
				})
			require.ErrorIs(t, err, failure)
		}
		processFile(filestore.ShardTimeout, nil)
		processFile(time.Millisecond, errTooFewNodes)
		require.False(t, service.HasSlowReencoding())
		processFile(filestore.ShardTimeout, context.DeadlineExceeded)
		require.True(t, service.HasSlowReencoding())
		time.Sleep(slowReencodingPeriod)
		require.False(t, service.HasSlowReencoding())
	})
}

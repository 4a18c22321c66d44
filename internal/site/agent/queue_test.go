package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestQueueAbsorbsBurstsAndRefusesSustainedOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount, slotCount = 100, memoryLimit / minBatchWeight
		queue, admitted, refusals := newPublishQueue(), make(chan func(), requestCount), make(chan error, requestCount)
		requestPublish := func() {
			if release, err := queue.admitPublish(t.Context(), 1); err == nil {
				admitted <- release
			} else {
				refusals <- err
			}
		}
		finishPublish := func() {
			(<-admitted)()
			synctest.Wait()
		}
		for range requestCount {
			go requestPublish()
		}
		time.Sleep(time.Minute)
		queue.recordRefusal(time.Now())
		finishPublish()
		require.Len(t, admitted, slotCount)
		require.Empty(t, refusals, "an outage followed by one refusal")

		for range 3 {
			time.Sleep(burstDuration / 3)
			queue.recordRefusal(time.Now())
		}
		finishPublish()
		require.Len(t, refusals, requestCount-slotCount-1)
		require.Positive(t, protocol.ConvertError(<-refusals).RetryAfterMs)

		time.Sleep(2 * overloadEndGap)
		requestPublish()
		require.Len(t, admitted, slotCount)
	})
}

func TestTheBacklogOfAPauseLeavesRoomForNewRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 1000
		queue, refusals := newPublishQueue(), make(chan error, requestCount)
		for index := range requestCount {
			go func() {
				_, err := queue.admitBacklog(t.Context(), time.Duration(requestCount-index)*time.Second)
				if err == nil {
					_, err = queue.admitPublish(t.Context(), 1)
				}
				if err != nil {
					refusals <- err
				}
			}()
			synctest.Wait()
		}
		const recentCount = int(maxConnectDelay/time.Second) - 1
		require.Len(t, refusals, requestCount-maxPublishCount-maxActiveBacklogCount-recentCount)
		_, err := queue.admitPublish(t.Context(), 1)
		require.NoError(t, err)
	})
}

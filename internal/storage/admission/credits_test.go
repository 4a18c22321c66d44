package admission

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// simulatedLedger commits one registration each serviceTime, and answers roundTrip later.
type simulatedLedger struct {
	serviceTime, roundTrip time.Duration

	mutex    sync.Mutex
	idleTime time.Time
	// queueDelays covers the registrations after the start of the measurement.
	queueDelays []time.Duration
}

func (l *simulatedLedger) commitRegistration() {
	l.mutex.Lock()
	queueDelay := max(0, time.Until(l.idleTime))
	l.idleTime = time.Now().Add(queueDelay + l.serviceTime)
	l.queueDelays = append(l.queueDelays, queueDelay)
	l.mutex.Unlock()
	time.Sleep(queueDelay + l.serviceTime + l.roundTrip)
}

// publishContinuously keeps one upload of site at c until ctx ends.
func publishContinuously(ctx context.Context, t *testing.T, c *Controller, site string, ledger *simulatedLedger) {
	for ctx.Err() == nil {
		upload, err := c.Admit(ctx, site, 1)
		if !assert.NoError(t, err) {
			return
		}
		if upload.EnterStage(StageProcessing) == nil {
			ledger.commitRegistration()
			assert.NoError(t, upload.EnterStage(StageRegistered))
		}
		upload.Release()
	}
}

func TestNodesKeepASharedLedgerBusyWithAShortQueue(t *testing.T) {
	for _, roundTrip := range []time.Duration{10 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const nodeCount, siteCount, duration = 3, 150, time.Minute
				ledger := &simulatedLedger{serviceTime: 4 * time.Millisecond, roundTrip: roundTrip}
				ctx, cancel := context.WithCancel(t.Context())
				var sites sync.WaitGroup
				defer sites.Wait()
				defer cancel()
				for range nodeCount {
					c := NewController()
					for index := range siteCount {
						sites.Go(func() { publishContinuously(ctx, t, c, fmt.Sprint(index), ledger) })
					}
				}
				time.Sleep(3 * basePeriod)
				ledger.mutex.Lock()
				ledger.queueDelays = nil
				ledger.mutex.Unlock()
				time.Sleep(duration)
				ledger.mutex.Lock()
				delays := slices.Sorted(slices.Values(ledger.queueDelays))
				ledger.mutex.Unlock()
				t.Logf("%d registrations, median queue delay %v", len(delays), delays[len(delays)/2])
				require.Greater(t, float64(len(delays)), 0.95*float64(duration/ledger.serviceTime))
				require.Less(t, delays[len(delays)*99/100], 3*targetQueueDelay, "1.5 s without credits")
			})
		})
	}
}

func TestUploadWaitsForCreditsAndACanceledOneTakesNone(t *testing.T) {
	testController(t, func(t *testing.T, c *Controller) {
		startUpload := func(ctx context.Context) (*Upload, error) {
			upload, err := c.Admit(ctx, "site", 1)
			require.NoError(t, err)
			return upload, upload.EnterStage(StageProcessing)
		}
		var upload *Upload
		for range initialCreditLimit / minUploadLoad {
			upload, _ = startUpload(t.Context())
			require.Zero(t, upload.GetCreditWait())
			require.NoError(t, upload.EnterStage(StageRegistering))
		}
		require.False(t, c.IsCongested())
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := startUpload(ctx)
		require.Error(t, err)
		require.True(t, c.IsCongested())

		time.AfterFunc(time.Second, upload.Release)
		upload, err = startUpload(t.Context())
		require.NoError(t, err)
		require.Equal(t, time.Second, upload.GetCreditWait())
		require.False(t, c.IsCongested())
	})
}

func TestOnlyLastingWaitsWithoutAnOutageAreAnOverload(t *testing.T) {
	testController(t, func(t *testing.T, c *Controller) {
		registerUploads := func(duration, creditWait time.Duration) (isOverloaded bool) {
			for range duration / (10 * time.Millisecond) {
				time.Sleep(10 * time.Millisecond)
				c.recordRegistration(&Upload{admitTime: time.Now(), creditWait: creditWait})
			}
			return c.IsOverloaded()
		}
		require.False(t, registerUploads(time.Minute, 0))
		require.False(t, registerUploads(overloadDelay, 100*time.Millisecond))
		require.True(t, registerUploads(time.Second, 100*time.Millisecond))

		c.HasFailedPeer = func() bool { return true }
		require.False(t, c.IsOverloaded())
		c.HasFailedPeer = func() bool { return false }

		stalled := &Upload{admitTime: time.Now()}
		time.Sleep(time.Second)
		c.recordRegistration(stalled)
		require.False(t, registerUploads(recoveryPeriod, 100*time.Millisecond))
		require.True(t, registerUploads(time.Second, 100*time.Millisecond))
		require.False(t, registerUploads(3*time.Second, 0))
	})
}

func TestFailedPeerAllowsALongerQueue(t *testing.T) {
	testController(t, func(t *testing.T, c *Controller) {
		c.HasFailedPeer = func() bool { return true }
		ledger := &simulatedLedger{serviceTime: 10 * time.Millisecond}
		ctx, cancel := context.WithTimeout(t.Context(), 4*basePeriod)
		defer cancel()
		var sites sync.WaitGroup
		for index := range 150 {
			sites.Go(func() { publishContinuously(ctx, t, c, fmt.Sprint(index), ledger) })
		}
		sites.Wait()
		medianDelay := slices.Sorted(slices.Values(ledger.queueDelays))[len(ledger.queueDelays)/2]
		require.Greater(t, medianDelay, faultQueueDelay)
		require.Less(t, medianDelay, 2*faultQueueDelay)
	})
}

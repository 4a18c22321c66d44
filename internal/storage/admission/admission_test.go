package admission

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

// The simulated node completes 100 uploads a second and is offered 200.
func TestOverloadDelaysAndRefusesOnlyTheBusySites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds, serviceTime = 20, 10 * time.Millisecond
		controller := NewController()
		processor := make(chan struct{}, 1)
		offeredRates := []int{120, 70, 2, 2, 2, 2, 2}
		acceptedCounts := make([]atomic.Int64, len(offeredRates))
		loadEnd := time.Now().Add(seconds * time.Second)
		var group sync.WaitGroup
		for site, rate := range offeredRates {
			for index := range rate * seconds {
				group.Go(func() {
					time.Sleep(time.Duration(index) * time.Second / time.Duration(rate))
					startTime := time.Now()
					permit, err := controller.WaitForPermit(t.Context(), PermitRequest{Site: fmt.Sprint(site)})
					if err != nil {
						assert.Positive(t, protocol.ConvertError(err).RetryAfterMs)
						return
					}
					if site >= 2 {
						assert.LessOrEqual(t, time.Since(startTime), 6*serviceTime, "wait of a quiet site")
					}
					completeUpload(permit, func() {
						processor <- struct{}{}
						time.Sleep(serviceTime)
						<-processor
					}, func() {})
					if site >= 2 {
						assert.LessOrEqual(t, time.Since(startTime), 40*serviceTime, "latency of a quiet site")
					}
					if time.Now().Before(loadEnd) || site >= 2 {
						acceptedCounts[site].Add(1)
					}
				})
			}
		}
		group.Wait()
		busyCount := acceptedCounts[0].Load() + acceptedCounts[1].Load()
		require.InEpsilon(t, 90*seconds, busyCount, 0.02)
		for site := range 2 {
			require.InEpsilon(t, float64(busyCount)/2, acceptedCounts[site].Load(), 0.05)
		}
		for site := 2; site < len(offeredRates); site++ {
			require.EqualValues(t, offeredRates[site]*seconds, acceptedCounts[site].Load())
		}
		require.Zero(t, controller.permits.ledger.usage)
	})
}

// The simulated node completes 100 uploads a second, and each of 200 sites keeps one at it.
func TestBacklogIsQueuedWithoutThrottlingOnlyWhileAPeerHasFailed(t *testing.T) {
	for _, hasFailedPeer := range []bool{false, true} {
		testController(t, func(t *testing.T, c *Controller) {
			const siteCount, serviceTime = 200, 10 * time.Millisecond
			c.HasFailedPeer = func() bool { return hasFailedPeer }
			processor := &simulatedLedger{serviceTime: serviceTime}
			endTime := time.Now().Add(4 * recoveryPeriod)
			var throttledCount atomic.Int64
			var sites sync.WaitGroup
			for index := range siteCount {
				request := PermitRequest{
					Site:            fmt.Sprint(index),
					DeclaredRate:    float64(10 + index%5),
					HasDeclaredRate: true,
				}
				sites.Go(func() {
					for time.Now().Before(endTime) {
						permit, err := c.WaitForPermit(t.Context(), request)
						if err != nil || permit.ShouldSlowDown() {
							throttledCount.Add(1)
						}
						if err != nil {
							continue
						}
						assert.LessOrEqual(t, permit.GetWait(), siteCount*serviceTime)
						completeUpload(permit, processor.commitRegistration, func() {})
					}
				})
			}
			sites.Wait()
			require.GreaterOrEqual(t, len(processor.queueDelays), int(4*recoveryPeriod/serviceTime))
			require.Equal(t, hasFailedPeer, throttledCount.Load() == 0, "%d throttled uploads", throttledCount.Load())
		})
	}
}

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

func completeUpload(permit *Permit, store, commit func()) {
	permit.EnterStage(StageStoring)
	store()
	permit.EnterStage(StageStored)
	permit.EnterStage(StageRegistering)
	commit()
	permit.EnterStage(StageRegistered)
}

// publishContinuously keeps one upload of request at c until ctx ends.
func publishContinuously(ctx context.Context, c *Controller, request PermitRequest, store, commit func()) {
	for ctx.Err() == nil {
		if permit, err := c.WaitForPermit(ctx, request); err == nil {
			completeUpload(permit, store, commit)
		}
	}
}

func TestNodesKeepASharedLedgerBusyWithABoundedQueue(t *testing.T) {
	for _, roundTrip := range []time.Duration{10 * time.Millisecond, 300 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const nodeCount, siteCount, duration = 3, 150, 30 * time.Second
			ledger := &simulatedLedger{serviceTime: 4 * time.Millisecond, roundTrip: roundTrip}
			ctx, cancel := context.WithCancel(t.Context())
			var sites sync.WaitGroup
			defer sites.Wait()
			defer cancel()
			for range nodeCount {
				c := NewController()
				for index := range siteCount {
					request := PermitRequest{Site: fmt.Sprint(index)}
					sites.Go(func() { publishContinuously(ctx, c, request, func() {}, ledger.commitRegistration) })
				}
			}
			time.Sleep(15 * time.Second)
			ledger.mutex.Lock()
			ledger.queueDelays = nil
			ledger.mutex.Unlock()
			time.Sleep(duration)
			ledger.mutex.Lock()
			delays := slices.Sorted(slices.Values(ledger.queueDelays))
			ledger.mutex.Unlock()
			require.Greater(t, float64(len(delays)), 0.99*float64(duration/ledger.serviceTime))
			require.Less(t, delays[len(delays)*99/100]+roundTrip, 500*time.Millisecond, "1.8 s without permits")
		})
	}
}

func TestUploadWaitsForAPermitAndACanceledOneTakesNone(t *testing.T) {
	testController(t, func(t *testing.T, c *Controller) {
		var permit *Permit
		for index := range idleStoringLimit {
			permit, _ = c.WaitForPermit(t.Context(), PermitRequest{Site: fmt.Sprint(index)})
			require.Zero(t, permit.GetWait())
			permit.EnterStage(StageStoring)
		}
		require.False(t, c.IsCongested())
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := c.WaitForPermit(ctx, PermitRequest{Site: "site"})
		require.Error(t, err)
		require.True(t, c.IsCongested())

		time.AfterFunc(time.Second, func() { permit.EnterStage(StageFailed) })
		next, err := c.WaitForPermit(t.Context(), PermitRequest{Site: "site"})
		require.NoError(t, err)
		require.Equal(t, time.Second, next.GetWait())
		time.Sleep(congestionPeriod / 2)
		require.True(t, c.IsCongested())
		time.Sleep(congestionPeriod / 2)
		require.False(t, c.IsCongested())
	})
}

func TestNeitherSlowSendersNorAnElectionHoldThePermits(t *testing.T) {
	testController(t, func(t *testing.T, c *Controller) {
		for index := range idleStoringLimit {
			_, err := c.WaitForPermit(t.Context(), PermitRequest{Site: fmt.Sprint("slow-", index)})
			require.NoError(t, err)
		}
		startTime := time.Now()
		for index := range idleLedgerLimit {
			permit, err := c.WaitForPermit(t.Context(), PermitRequest{Site: fmt.Sprint(index)})
			require.NoError(t, err)
			for _, stage := range []Stage{StageStoring, StageStored, StageRegistering} {
				permit.EnterStage(stage)
			}
		}
		require.Equal(t, transferTimeout, time.Since(startTime))
	})
}

func TestSiteWhoseRegistrationsQueueWaitsAloneAndOnlyWhileTheLedgerCommits(t *testing.T) {
	testController(t, func(t *testing.T, c *Controller) {
		takePermit := func(site string) *Permit {
			permit, err := c.WaitForPermit(t.Context(), PermitRequest{Site: site})
			require.NoError(t, err)
			return permit
		}
		for range maxSiteStoredCount {
			takePermit("busy").EnterStage(StageStored)
		}
		completeUpload(takePermit("other"), func() {}, func() {})
		time.AfterFunc(time.Millisecond, func() { assert.Zero(t, takePermit("other").GetWait()) })
		require.Equal(t, maxCommitGap, takePermit("busy").GetWait())
	})
}

func TestSiteThatUnderstatesItsRateGetsAtMostTwiceItsShare(t *testing.T) {
	testController(t, func(t *testing.T, c *Controller) {
		const nodeCount = 10
		c.CountNodes = func() int { return nodeCount }
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		processor := make(chan struct{}, 1)
		var counts [2]atomic.Int64
		var uploads sync.WaitGroup
		for index := range 100 {
			site := index % 2
			uploads.Go(func() {
				for ctx.Err() == nil {
					request := PermitRequest{Site: fmt.Sprint(site)}
					if site == 1 {
						c.mutex.Lock()
						if load := c.permits.sites[request.Site]; load != nil {
							request.DeclaredRate = nodeCount * load.meter.GetRate(time.Now())
						}
						c.mutex.Unlock()
					}
					if permit, err := c.WaitForPermit(ctx, request); err == nil {
						counts[site].Add(1)
						completeUpload(permit, func() {
							processor <- struct{}{}
							time.Sleep(10 * time.Millisecond)
							<-processor
						}, func() {})
					}
				}
			})
		}
		uploads.Wait()
		require.Less(t, float64(counts[0].Load()), 2.2*float64(counts[1].Load()))
	})
}

func TestContendedProcessorsGetAShortQueue(t *testing.T) {
	for ratio, expected := range map[int64]time.Duration{2: targetStoringLatency, 6: contendedStoringLatency} {
		testController(t, func(t *testing.T, c *Controller) {
			var meter ContentionMeter
			meter.recordTotals(1000, 1000*ratio)
			c.GetContention = func() float64 { return meter.contention }
			const serviceTime = 2 * time.Millisecond
			processor := &simulatedLedger{serviceTime: serviceTime}
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			var sites sync.WaitGroup
			for index := range 200 {
				request := PermitRequest{Site: fmt.Sprint(index)}
				sites.Go(func() { publishContinuously(ctx, c, request, processor.commitRegistration, func() {}) })
			}
			sites.Wait()
			delays := slices.Sorted(slices.Values(processor.queueDelays))
			require.GreaterOrEqual(t, len(delays), int(10*time.Second/serviceTime))
			require.InEpsilon(t, expected, delays[len(delays)/2], 0.15)
		})
	}
}

func TestDistanceBetweenNodesIsNoQueue(t *testing.T) {
	testController(t, func(t *testing.T, c *Controller) {
		const siteCount, storingLatency = 60, 400 * time.Millisecond
		c.GetPeerRoundTrip = func() time.Duration { return 80 * time.Millisecond }
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var sites sync.WaitGroup
		defer sites.Wait()
		for index := range siteCount {
			request := PermitRequest{Site: fmt.Sprint(index)}
			sites.Go(func() { publishContinuously(ctx, c, request, func() { time.Sleep(storingLatency) }, func() {}) })
		}
		time.Sleep(9 * time.Second)
		require.False(t, c.IsCongested())
	})
}

func TestOnlyALastingBacklogWithoutAFaultIsAnOverload(t *testing.T) {
	var detector overloadDetector
	now := time.Now()
	registerUploads := func(duration, wait time.Duration, hasFailedPeer bool) (isOverloaded bool) {
		for end := now.Add(duration); now.Before(end); now = now.Add(10 * time.Millisecond) {
			detector.recordWait(now, wait)
			detector.recordRegistration(now, now.Add(-time.Second), hasFailedPeer)
		}
		return detector.isOverloaded(now)
	}
	require.False(t, registerUploads(2*recoveryPeriod, minBacklogWait-1, false), "one slow node")
	require.False(t, registerUploads(overloadDelay/2, time.Second, false), "a burst")
	require.True(t, registerUploads(overloadDelay, time.Second, false))
	require.False(t, registerUploads(time.Second, 0, false))
	require.True(t, registerUploads(10*time.Millisecond, time.Second, false), "a relapse")
	now = now.Add(minStallDuration)
	require.False(t, registerUploads(recoveryPeriod/2, time.Second, false), "the backlog of an outage")
	require.True(t, registerUploads(recoveryPeriod, time.Second, false))
	require.False(t, registerUploads(2*recoveryPeriod, time.Second, true), "a failed peer")
	require.False(t, registerUploads(2*recoveryPeriod, 0, false))
}

func TestStalledLargeUploadsLeaveCapacityForOtherSites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController()
		admittedCount := 0
		for index := range 24 {
			if _, err := controller.Admit(t.Context(), fmt.Sprint("colluder-", index%6), 78_500_000); err == nil {
				admittedCount++
			}
		}
		require.Equal(t, 6, admittedCount, "each colluder has one upload")
		_, err := controller.Admit(t.Context(), "honest", 15_700_000)
		require.NoError(t, err)
	})
}

package admission

import (
	"fmt"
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
					upload, err := controller.Admit(t.Context(), fmt.Sprint(site), 700_000)
					if err != nil {
						assert.Positive(t, protocol.ConvertError(err).RetryAfterMs)
						return
					}
					defer upload.Release()
					startTime := time.Now()
					assert.NoError(t, upload.EnterStage(StageProcessing))
					processor <- struct{}{}
					time.Sleep(serviceTime)
					<-processor
					assert.NoError(t, upload.EnterStage(StageRegistered))
					if site >= 2 {
						assert.LessOrEqual(t, time.Since(startTime), 40*serviceTime, "quiet site")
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
		require.Zero(t, controller.totalUsage)
	})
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

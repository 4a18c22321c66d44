package admission

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The simulated node completes 100 uploads a second. 40 are new, and a backlog of 600 arrives at once.
func TestBacklogTakesOnlyTheSpareCapacity(t *testing.T) {
	testController(t, func(t *testing.T, c *Controller) {
		const backlogCount, freshCount, serviceTime = 600, 400, 10 * time.Millisecond
		processor := &simulatedLedger{serviceTime: serviceTime}
		startTime := time.Now()
		var uploads sync.WaitGroup
		for index := range backlogCount + freshCount {
			uploads.Go(func() {
				request := PermitRequest{Site: fmt.Sprint(index), HasDeclaredRate: true, IsLate: index >= freshCount}
				if !request.IsLate {
					time.Sleep(time.Duration(index) * 25 * time.Millisecond)
					request.Site, request.DeclaredRate = "busy", 40
				}
				permit, err := c.WaitForPermit(t.Context(), request)
				if assert.NoError(t, err) {
					assert.False(t, permit.ShouldSlowDown())
					assert.True(t, request.IsLate || permit.GetWait() <= 10*serviceTime, permit.GetWait())
					completeUpload(permit, processor.commitRegistration, func() {})
				}
			})
		}
		uploads.Wait()
		require.InEpsilon(t, (backlogCount+freshCount)*serviceTime, time.Since(startTime), 0.05)
		require.True(t, c.permits.waiting.isEmpty())
	})
}

func TestOverloadLeavesLateUploadsASmallShare(t *testing.T) {
	testController(t, func(t *testing.T, c *Controller) {
		const seconds, serviceTime = 20, 10 * time.Millisecond
		processor := &simulatedLedger{serviceTime: serviceTime}
		ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
		defer cancel()
		var lateCount atomic.Int64
		var sites sync.WaitGroup
		for index := range 200 {
			request, commit := PermitRequest{Site: fmt.Sprint(index), IsLate: index%2 == 0}, func() {}
			if request.IsLate {
				commit = func() { lateCount.Add(1) }
			}
			sites.Go(func() { publishContinuously(ctx, c, request, processor.commitRegistration, commit) })
		}
		sites.Wait()
		require.InEpsilon(t, int(seconds*time.Second/serviceTime/lateGrantInterval), lateCount.Load(), 0.3)
	})
}

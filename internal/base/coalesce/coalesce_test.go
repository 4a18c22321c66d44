package coalesce

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBarrierNeverReturnsARunThatStartedEarlier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var barrier Barrier
		var runCount atomic.Int32
		var group sync.WaitGroup
		for _, expectedRun := range []string{"1", "2", "2", "2"} {
			group.Go(func() {
				assert.EqualError(t, barrier.Run(t.Context(), func() error {
					time.Sleep(time.Second)
					return fmt.Errorf("%d", runCount.Add(1))
				}), expectedRun)
			})
			time.Sleep(time.Millisecond)
		}
		group.Wait()
		require.EqualValues(t, 2, runCount.Load())
	})
}

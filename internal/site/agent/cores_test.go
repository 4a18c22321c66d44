package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCoresAreGrantedByPriority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, granted := &coreQueue{freeCount: 1}, make(chan time.Duration, 4)
		for _, deferral := range []time.Duration{9, 8, 0, 4} {
			go func() {
				queue.acquireCore(time.Now().Add(deferral))
				granted <- deferral
			}()
			synctest.Wait()
		}
		for _, expected := range []time.Duration{9, 0, 4, 8} {
			require.Len(t, granted, 1)
			require.Equal(t, expected, <-granted)
			queue.releaseCore()
			synctest.Wait()
		}
	})
}

package diskprobe

import (
	"context"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLatencyFollowsSustainedDelaysAndStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probe Probe
		var delay atomic.Int64
		go probe.measureSyncs(t.Context(), func() error {
			select {
			case <-time.After(time.Duration(delay.Load())):
			case <-t.Context().Done():
			}
			return nil
		})
		for _, phase := range []struct{ delay, duration, minLatency, maxLatency time.Duration }{
			{time.Millisecond, time.Minute, time.Millisecond, time.Millisecond},
			{400 * time.Millisecond, 4 * time.Second, time.Millisecond, time.Millisecond},
			{400 * time.Millisecond, 5 * time.Second, 400 * time.Millisecond, 400 * time.Millisecond},
			{time.Hour, 20 * time.Second, 18 * time.Second, 20 * time.Second},
		} {
			delay.Store(int64(phase.delay))
			time.Sleep(phase.duration)
			require.GreaterOrEqual(t, probe.GetLatency(), phase.minLatency)
			require.LessOrEqual(t, probe.GetLatency(), phase.maxLatency)
		}
	})
}

func TestProbeLeavesNoFile(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*probeInterval/2)
		defer cancel()
		var probe Probe
		probe.Run(ctx, directory)
		require.Len(t, probe.samples, 2)
	})
	files, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, files)
}

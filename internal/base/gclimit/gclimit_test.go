package gclimit

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPercentFollowsTheLiveHeap(t *testing.T) {
	t.Setenv("GOGC", "")
	Limits{MaxGrowthBytes: 64 << 20, MinPercent: 50, MaxPercent: 300}.Apply()
	waitForPercent := func(minPercent, maxPercent uint64) {
		require.Eventually(t, func() bool {
			runtime.GC()
			samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
			metrics.Read(samples)
			return samples[0].Value.Uint64() >= minPercent && samples[0].Value.Uint64() <= maxPercent
		}, time.Minute, time.Millisecond)
	}
	waitForPercent(300, 300)
	first := make([]byte, 64<<20)
	waitForPercent(85, 99)
	second := make([]byte, 128<<20)
	waitForPercent(50, 50)
	runtime.KeepAlive(first)
	runtime.KeepAlive(second)
	waitForPercent(300, 300)
}

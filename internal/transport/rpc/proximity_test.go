package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProximityCorrectsNoiseAndFollowsAMove(t *testing.T) {
	p, now, addresses := &proximity{records: map[string]roundTripRecord{}}, time.Now(), []string{"a", "b", "c"}
	addSample := func(address string, milliseconds time.Duration) {
		p.addSample(address, milliseconds*time.Millisecond, now)
	}
	requireSelection := func(elapsed time.Duration, expectedProbe string, expectedNear ...string) {
		t.Helper()
		now = now.Add(elapsed)
		near, probed := p.selectNear(addresses, now)
		require.Equal(t, expectedNear, near)
		require.Equal(t, expectedProbe, probed)
	}
	addSample("a", 2)
	requireSelection(0, "", "a", "b", "c") // Nothing can be much nearer.
	addSample("b", 90)
	requireSelection(0, "c", "a", "c")
	addSample("c", 40)
	requireSelection(0, "", "a", "c") // One sample of 40 ms may be noise.
	requireSelection(firstRecheckInterval, "b", "a", "c")
	addSample("b", 3)
	requireSelection(0, "", "a", "b", "c") // The probes have a rate limit.
	requireSelection(minProbeInterval, "c", "a", "b", "c")
	addSample("c", 41)
	addSample("a", 500)
	requireSelection(firstRecheckInterval, "", "a", "b")

	now = now.Add(roundTripLifetime)
	addSample("a", 100)
	requireSelection(0, "c", "b")
}

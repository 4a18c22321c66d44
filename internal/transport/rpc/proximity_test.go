package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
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
	requireSelection(0, "c", "a", "b", "c")
	addSample("c", 40)
	addSample("c", 40)
	requireSelection(0, "", "a", "b", "c") // One burst of load can delay several samples.
	requireSelection(firstRecheckInterval, "b", "a", "b", "c")
	addSample("b", 3)
	requireSelection(0, "", "a", "b", "c") // The probes have a rate limit.
	requireSelection(minProbeInterval, "c", "a", "b", "c")
	addSample("c", 41)
	addSample("a", 500)
	requireSelection(firstRecheckInterval, "", "a", "b")

	isProbedAfterSlowResponse := func(elapsed time.Duration) bool {
		now = now.Add(elapsed)
		return p.addResponseTime("b", time.Second, now)
	}
	require.False(t, isProbedAfterSlowResponse(0))
	require.True(t, isProbedAfterSlowResponse(0))
	addSample("b", 30) // The node is only busy.
	require.False(t, isProbedAfterSlowResponse(0))
	require.False(t, isProbedAfterSlowResponse(minProbeInterval))
	require.True(t, isProbedAfterSlowResponse(minProbeInterval))
	addSample("b", 200)
	requireSelection(firstRecheckInterval, "b", "a", "b")
	addSample("b", 200)
	requireSelection(0, "", "a")

	now = now.Add(roundTripLifetime)
	addSample("a", 45) // An old minimum expires.
	requireSelection(0, "b", "a", "c")
}

func TestRelayIsANearFollowerIfTheLeaderIsFarOrBusy(t *testing.T) {
	selector := relaySelector{roundTrips: map[string]time.Duration{
		"east-1": time.Millisecond, "east-2": 2 * time.Millisecond, "west": 80 * time.Millisecond,
	}}
	require.Equal(t, "east-1", selector.selectRelay("west", protocol.RelayAdvice{Rank: 2}))
	require.Equal(t, "east-2", selector.selectRelay("west", protocol.RelayAdvice{Rank: 3}))
	require.Empty(t, selector.busyAddress)
	require.Empty(t, selector.selectRelay("east-2", protocol.RelayAdvice{}))
	require.Equal(t, "east-1", selector.selectRelay("east-2", protocol.RelayAdvice{IsBusy: true, Rank: 1}))
	require.Equal(t, "east-1", selector.busyAddress)

	delete(selector.roundTrips, "east-1")
	require.Empty(t, selector.selectRelay("east-2", protocol.RelayAdvice{}))
	require.Equal(t, "west", selector.selectRelay("east-2", protocol.RelayAdvice{IsBusy: true}))
}

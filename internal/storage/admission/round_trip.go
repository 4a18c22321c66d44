package admission

import (
	"cmp"
	"slices"
	"time"
)

// ComputeMedianRoundTrip returns the median over this node and its peers. A peer without a handshake has zero in
// peerRoundTrips, and counts as the farthest, because a write then needs a farther node in its place.
func ComputeMedianRoundTrip(peerRoundTrips []time.Duration) time.Duration {
	roundTrips := append([]time.Duration{0}, peerRoundTrips...)
	farthest := slices.Max(roundTrips)
	for index, roundTrip := range peerRoundTrips {
		roundTrips[1+index] = cmp.Or(roundTrip, farthest)
	}
	slices.Sort(roundTrips)
	return roundTrips[len(roundTrips)/2]
}

package repair

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

const (
	// A probe may queue for minTargetDelay plus this fraction of the median round trip. A publish is a series of those.
	// Near nodes get no lower target, because distant ones would then take their share of a link.
	targetDelayFraction = 0.25
	minTargetDelay      = 5 * time.Millisecond
	probeTimeout        = 500 * time.Millisecond
	probedNodeCount     = 3
)

// measureCongestion returns the queue delay of calls to other nodes, over its target. The median of some nodes shows
// the queues at this node, and not those at one slow peer. A migration also queues at the nodes that it adds.
func (s *Service) measureCongestion(ctx context.Context) float64 {
	if s.admission.IsCongested() {
		return math.Inf(1)
	}
	names := s.listReachablePeers(s.listMembers())
	if len(names) == 0 {
		return 0
	}
	roundTrips := make([]time.Duration, len(names))
	for index, name := range names {
		roundTrips[index] = s.store.GetPeer(name).GetMinRoundTrip()
	}
	slices.Sort(roundTrips)
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	currentNames := protocol.ListNames(s.members.GetSnapshot().StorageNodes)
	addedIndex := slices.IndexFunc(names, func(name string) bool { return !slices.Contains(currentNames, name) })
	if addedIndex > 0 {
		names[0], names[addedIndex] = names[addedIndex], names[0]
	}
	queueDelays := s.probeNodes(ctx, names[:min(len(names), probedNodeCount)])
	queueDelay := slices.Sorted(slices.Values(queueDelays))[(len(queueDelays)-1)/2]
	if addedIndex >= 0 {
		queueDelay = max(queueDelay, queueDelays[0])
	}
	return computeCongestion(queueDelay, roundTrips[len(roundTrips)/2])
}

func (s *Service) probeNodes(ctx context.Context, names []string) []time.Duration {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	queueDelays := make([]time.Duration, len(names))
	var probes sync.WaitGroup
	for index, name := range names {
		probes.Go(func() { queueDelays[index] = s.store.GetPeer(name).MeasureQueueDelay(ctx) })
	}
	probes.Wait()
	return queueDelays
}

func computeCongestion(queueDelay, minRoundTrip time.Duration) float64 {
	return float64(queueDelay) / (float64(minTargetDelay) + targetDelayFraction*float64(minRoundTrip))
}

// listReachablePeers returns those of names, or of the slots of a layout, that are other nodes and answer.
func (s *Service) listReachablePeers(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return name == protocol.VacantSlot || name == s.name || s.store.GetPeer(name).IsUnreachable()
	})
}

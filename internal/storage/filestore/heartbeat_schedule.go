package filestore

import (
	"reflect"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

const (
	// A sweep covers all nodes in rounds of about heartbeatGroupSize, and in at most maxRoundCount rounds.
	heartbeatGroupSize = 5
	maxRoundCount      = 5
	// minSilence is the time without an answer, beyond twice the node's peak latency, from which it may have failed.
	minSilence = heartbeatInterval / 2
)

// heartbeatSchedule selects the nodes that each round asks. A small cluster sweeps without end. A large one rests
// while nothing changes: a round asks the next node of the ring, and one more in turn. A node that sees a change or a
// silence tells all others, which then ask every node themselves. No node thus takes another's word for a failure,
// and their timeouts run at the same time. See journal/idle-cost.md.
type heartbeatSchedule struct {
	round      int
	lastHealth protocol.StorageHealth
	// hasOwnChange and hasReportedChange wait for a round from nextChangeRound on.
	hasOwnChange, hasReportedChange bool
	nextChangeRound                 int
}

// recordChanges schedules a heartbeat to each of peers after a change, but at most once in maxRoundCount rounds.
func (h *heartbeatSchedule) recordChanges(health protocol.StorageHealth, peers []*Peer, hasReportedChange bool) {
	health.Disk.FreeBytes = 0
	h.hasOwnChange = h.hasOwnChange || !reflect.DeepEqual(health, h.lastHealth) ||
		slices.ContainsFunc(peers, func(target *Peer) bool {
			return !target.IsUnreachable() && target.isSilentSince(target.heartbeatStartTime.Load())
		})
	h.lastHealth, h.hasReportedChange = health, h.hasReportedChange || hasReportedChange
	if h.round < h.nextChangeRound || (!h.hasOwnChange && !h.hasReportedChange) {
		return
	}
	for _, target := range peers {
		target.needsHeartbeat.Store(true)
		if h.hasOwnChange {
			target.needsChangeReport.Store(true)
		}
	}
	h.hasOwnChange, h.hasReportedChange, h.nextChangeRound = false, false, h.round+maxRoundCount
}

// selectTargets starts a round, and returns indexes of peers, which includes this node unless it was removed.
func (h *heartbeatSchedule) selectTargets(peers []*Peer, canRest bool) (indexes []int) {
	h.round++
	ownIndex := slices.IndexFunc(peers, func(target *Peer) bool { return target.disk != nil })
	// Only its heartbeats tell the others that an unreachable node is running.
	canRest = canRest && ownIndex >= 0 &&
		!slices.ContainsFunc(peers, func(target *Peer) bool { return target.doesNotReachThisNode.Load() })
	sweepRoundCount := min(max(1, len(peers)/heartbeatGroupSize), maxRoundCount)
	needsSuccessor := canRest
	for distance := 1; distance <= len(peers); distance++ {
		index := (ownIndex + distance) % len(peers)
		target := peers[index]
		health, roundCount := target.GetHealth(), sweepRoundCount
		switch {
		case health == nil || target.IsUnwritable() || needsSuccessor || target.needsHeartbeat.Load() ||
			target.isSilentSince(target.silenceStartTime.Load()):
			roundCount = 1
		// Plans depend on the free bytes of a full disk.
		case canRest && !health.Disk.IsFull && index != ownIndex:
			roundCount = len(peers)
		}
		needsSuccessor = needsSuccessor && target.IsUnreachable()
		if (h.round+distance)%roundCount == 0 && target.heartbeatStartTime.Load() == nil {
			target.needsHeartbeat.Store(false)
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (p *Peer) isSilentSince(startTime *time.Time) bool {
	return startTime != nil && time.Since(*startTime) > minSilence+2*max(p.getPeakLatency(), p.GetMinRoundTrip())
}

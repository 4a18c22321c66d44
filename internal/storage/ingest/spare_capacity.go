package ingest

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

const (
	// A node has spare capacity once no upload has waited for maxPromptWait during capacityPeriod.
	maxPromptWait  = 250 * time.Millisecond
	capacityPeriod = 5 * time.Second
	// minSlowWait is the wait from which an upload may move to a node with spare capacity. In a general
	// overload, the other nodes have withdrawn their reports of it by then.
	minSlowWait = 1500 * time.Millisecond
)

// HasSpareCapacity reports whether this node has lately kept no upload waiting.
func (s *Service) HasSpareCapacity() bool { return s.progress.hasSpareCapacity() }

func (p *uploadProgress) hasSpareCapacity() bool {
	last := p.lastLongWait.Load()
	return last == nil || time.Since(*last) > capacityPeriod
}

// havePeersSpareCapacity tells a slow node from a general overload, in which hedges would add to the load.
func (s *Service) havePeersSpareCapacity() bool {
	peerNames := slices.DeleteFunc(protocol.ListNames(s.members.GetSnapshot().GetTargetNodes()),
		func(name string) bool { return name == s.name || s.store.GetPeer(name).IsUnreachable() })
	spareCount := 0
	for _, name := range peerNames {
		if health := s.store.GetPeer(name).GetHealth(); health != nil && health.HasSpareCapacity && !health.IsLagging {
			spareCount++
		}
	}
	return 2*spareCount > len(peerNames)
}

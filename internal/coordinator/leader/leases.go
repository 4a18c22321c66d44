package leader

import (
	"cmp"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	// leaseDuration is how long a node may be silent before another resumes its panels. A lease only
	// saves work: two nodes can safely run one panel.
	leaseDuration = 4 * protocol.ClaimInterval
	// omissionDelay extends the lease of a panel that its working node does not list. The node has
	// lost the panel, or else has not received the outcome of its block yet.
	omissionDelay = 2 * time.Second
	// maxGrantCount spreads a backlog over the nodes.
	maxGrantCount = 64
)

// pendingRelease is the leader's volatile record of a release without a verdict.
type pendingRelease struct {
	site          string
	timeMs        int64
	contentDigest digest.Digest
	// scores holds committed ones.
	scores []protocol.ScoreRecord
	// holder names the storage node that runs the panel, until leaseEnd.
	holder   string
	leaseEnd time.Time
	// hasStalled is set once a node has reported that its validators cannot decide the panel.
	isCalibration, hasStalled bool
}

// claimHistory is the last claim of a storage node, and the time since the one before.
type claimHistory struct {
	time     time.Time
	interval time.Duration
	// isDisconnected is set from the end of the node's connection until its next claim.
	isDisconnected bool
}

// RenewLeases returns the claimed sequences that are not pending.
func (s *State) RenewLeases(node string, claim *protocol.PanelClaim) (closedSequences []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	history := claimHistory{time: now}
	if last, hasClaimed := s.claims[node]; hasClaimed {
		history.interval = now.Sub(last.time)
	}
	s.claims[node] = history
	s.firstClaimTime = cmp.Or(s.firstClaimTime, now)
	for _, site := range claim.ConnectedSites {
		s.siteContacts[site] = now
	}
	for _, sequence := range claim.RunningSequences {
		if release := s.pending[sequence]; release == nil {
			closedSequences = append(closedSequences, sequence)
		} else {
			release.holder = node
			release.leaseEnd = now.Add(leaseDuration)
		}
	}
	for _, sequence := range claim.StalledSequences {
		if release := s.pending[sequence]; release == nil {
			closedSequences = append(closedSequences, sequence)
		} else if release.hasStalled = true; release.holder == node {
			release.holder = ""
			release.leaseEnd = now
			s.onOrphan()
		}
	}
	return closedSequences
}

// ListStalledCalibrations returns the pending calibration batches from before maxTime whose panels have stalled.
func (s *State) ListStalledCalibrations(maxTime time.Time) (sequences []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for sequence, release := range s.pending {
		if release.isCalibration && release.hasStalled && release.timeMs < maxTime.UnixMilli() {
			sequences = append(sequences, sequence)
		}
	}
	return sequences
}

// EndLeases frees the panels of a node whose connection has ended, also those of its blocks in progress. If the
// node still runs them, its next claim takes them back.
func (s *State) EndLeases(node string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.claims[node] = claimHistory{time: s.claims[node].time, isDisconnected: true}
	s.onOrphan()
}

// isOrphaned stretches the lease if the asking node's own claims arrive late. The leader is then
// overloaded, and a resumed panel, which scores the whole file, would add to the load.
func (s *State) isOrphaned(release *pendingRelease, asker string, now time.Time) bool {
	if release.holder == "" || s.claims[release.holder].isDisconnected {
		return true
	}
	timeout := max(leaseDuration, s.claims[asker].interval*(leaseDuration/protocol.ClaimInterval))
	extension := timeout - leaseDuration
	if now.Sub(s.claims[release.holder].time) < timeout {
		extension += omissionDelay
	}
	return now.Sub(release.leaseEnd) >= extension
}

// GrantLeases gives node the oldest panels that nobody runs, unless it has tried them already.
func (s *State) GrantLeases(node string, claim *protocol.PanelClaim) (sequences []uint64) {
	if len(claim.ConnectedSites) == 0 {
		return nil
	}
	isStalled := map[uint64]bool{}
	for _, sequence := range claim.StalledSequences {
		isStalled[sequence] = true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for sequence, release := range s.pending {
		if !isStalled[sequence] && s.isOrphaned(release, node, now) {
			sequences = append(sequences, sequence)
		}
	}
	slices.Sort(sequences)
	sequences = sequences[:min(len(sequences), maxGrantCount)]
	for _, sequence := range sequences {
		s.pending[sequence].holder = node
		s.pending[sequence].leaseEnd = now.Add(leaseDuration)
	}
	return sequences
}

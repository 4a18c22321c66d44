package coordinator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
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
	// holder names the storage node that runs the panel, until leaseEnd.
	holder   string
	leaseEnd time.Time
}

// claimHistory is the last claim of a storage node, and the time since the one before.
type claimHistory struct {
	time     time.Time
	interval time.Duration
}

func (s *Server) getPolicy(ctx context.Context, _ protocol.Peer, eventIndex uint64) (protocol.Policy, error) {
	return readLinearizable(
		ctx,
		s,
		func(store kv.Reader) (protocol.Policy, error) { return ledger.GetPolicy(store, eventIndex) },
	)
}

// claimPanels needs no read index. A deposed leader can only make a node run a panel that has ended,
// or drop one whose lease the real leader then grants again.
func (s *Server) claimPanels(
	ctx context.Context,
	node protocol.Peer,
	claim protocol.PanelClaim,
) (grant protocol.PanelGrant, err error) {
	driver, err := s.getDriver()
	if err != nil {
		return grant, err
	}
	grant.ClosedSequences = driver.renewLeases(node.Name, &claim)
	var granted []uint64
	err = s.changes.waitUntilTimeout(ctx, driver, topicPanels, protocol.ClaimInterval, func() bool {
		granted = driver.grantLeases(node.Name, &claim)
		return len(granted) > 0
	})
	if err != nil || len(granted) == 0 {
		return grant, err
	}
	// A seed is revealed only from the committed and agreed state.
	grant.Panels, err = readAgreed(ctx, s, func(store kv.Reader) (panels []protocol.Panel, _ error) {
		for _, sequence := range granted {
			if state, isPending := ledger.GetPanel(store, sequence); isPending {
				panels = append(panels, s.convertPanel(&state))
			}
		}
		return panels, nil
	})
	return grant, err
}

// renewLeases returns the claimed sequences that are not pending.
func (d *driver) renewLeases(node string, claim *protocol.PanelClaim) (closedSequences []uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	history := claimHistory{time: now}
	if last, hasClaimed := d.claims[node]; hasClaimed {
		history.interval = now.Sub(last.time)
	}
	d.claims[node] = history
	d.firstClaimTime = cmp.Or(d.firstClaimTime, now)
	for _, site := range claim.ConnectedSites {
		d.siteContacts[site] = now
	}
	for _, sequence := range claim.RunningSequences {
		if release := d.pending[sequence]; release == nil {
			closedSequences = append(closedSequences, sequence)
		} else {
			release.holder = node
			release.leaseEnd = now.Add(leaseDuration)
		}
	}
	for _, sequence := range claim.StalledSequences {
		if release := d.pending[sequence]; release == nil {
			closedSequences = append(closedSequences, sequence)
		} else if release.holder == node {
			release.holder = ""
			release.leaseEnd = now
			d.server.changes.notify(topicPanels)
		}
	}
	return closedSequences
}

// isOrphaned stretches the lease if the asking node's own claims arrive late. The leader is then
// overloaded, and a resumed panel, which scores the whole file, would add to the load.
func (d *driver) isOrphaned(release *pendingRelease, asker string, now time.Time) bool {
	if release.holder == "" {
		return true
	}
	timeout := max(leaseDuration, d.claims[asker].interval*(leaseDuration/protocol.ClaimInterval))
	extension := timeout - leaseDuration
	if now.Sub(d.claims[release.holder].time) < timeout {
		extension += omissionDelay
	}
	return now.Sub(release.leaseEnd) >= extension
}

// grantLeases gives node the oldest panels that nobody runs, unless it has tried them already.
func (d *driver) grantLeases(node string, claim *protocol.PanelClaim) (sequences []uint64) {
	if len(claim.ConnectedSites) == 0 {
		return nil
	}
	isStalled := map[uint64]bool{}
	for _, sequence := range claim.StalledSequences {
		isStalled[sequence] = true
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	for sequence, release := range d.pending {
		if !isStalled[sequence] && d.isOrphaned(release, node, now) {
			sequences = append(sequences, sequence)
		}
	}
	slices.Sort(sequences)
	sequences = sequences[:min(len(sequences), maxGrantCount)]
	for _, sequence := range sequences {
		d.pending[sequence].holder = node
		d.pending[sequence].leaseEnd = now.Add(leaseDuration)
	}
	return sequences
}

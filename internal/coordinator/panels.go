package coordinator

import (
	"context"
	"time"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/coordinator/leader"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/mux"
)

// getPolicy does not wait until the newest state is acknowledged, because every new panel waits for this call.
func (s *Server) getPolicy(ctx context.Context, _ protocol.Peer, eventIndex uint64) (protocol.Policy, error) {
	if err := s.replica.WaitForReadIndex(ctx); err != nil {
		return protocol.Policy{}, err
	}
	hasEvent := func(store kv.Reader) bool { return ledger.GetTrailHead(store).EventCount > eventIndex }
	return readEarliest(ctx, s, hasEvent, func(store kv.Reader) (protocol.Policy, error) {
		return ledger.GetPolicy(store, eventIndex)
	})
}

// claimPanels needs no read index. A deposed leader can only make a node run a panel that has ended,
// or drop one whose lease the real leader then grants again.
func (s *Server) claimPanels(
	ctx context.Context,
	node protocol.Peer,
	claim protocol.PanelClaim,
) (grant protocol.PanelGrant, err error) {
	current, err := s.getLeadership()
	if err != nil {
		return grant, err
	}
	grant.ClosedSequences = current.RenewLeases(node.Name, &claim)
	var granted []uint64
	timeout := tick.Truncate(protocol.ClaimInterval, protocol.ClaimInterval)
	err = s.waitUntilTimeout(ctx, current, topicPanels, timeout, func() bool {
		granted = current.GrantLeases(node.Name, &claim)
		return len(granted) > 0
	})
	// A node always has a claim in progress, so the leader learns at once that its process has ended.
	if connection := mux.GetConnectionContext(ctx); connection != nil && connection.Err() != nil {
		current.EndLeases(node.Name)
	}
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

// waitForVerdict returns the pending release after protocol.PollTimeout. A verdict is final, so it needs no
// read index.
func (s *Server) waitForVerdict(
	ctx context.Context,
	current *leadership,
	wait *leader.VerdictWait,
) (protocol.Release, error) {
	select {
	case <-wait.IsDecided:
		return wait.Decided, s.waitForAgreement(ctx)
	case <-time.After(protocol.PollTimeout):
		// Another leader may have decided the release.
		if _, err := s.confirmLeadership(ctx); err != nil {
			return protocol.Release{}, err
		}
		select {
		case <-wait.IsDecided:
			return wait.Decided, s.waitForAgreement(ctx)
		default:
			return wait.Pending, s.waitForAgreement(ctx)
		}
	case <-current.ctx.Done():
		return protocol.Release{}, s.newNotLeaderError()
	case <-ctx.Done():
		return protocol.Release{}, protocol.NewError(protocol.CodeUnavailable, "the long poll was canceled")
	}
}

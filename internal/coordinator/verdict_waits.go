package coordinator

import (
	"context"
	"time"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/panel"
	"cirrus.example/cirrus/internal/protocol"
)

type releaseKey struct{ site, releaseID string }

// verdictWait is the leader's copy of a pending release, so that a long poll for its verdict reads no store.
type verdictWait struct {
	pending protocol.Release
	// decided is set before isDecided is closed.
	decided   protocol.Release
	isDecided chan struct{}
}

func (d *driver) findVerdictWait(site, releaseID string) *verdictWait {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.verdictWaits[releaseKey{site, releaseID}]
}

// addVerdictWait and finishVerdictWait are called with the mutex held.
func (d *driver) addVerdictWait(state *panel.State) {
	release := ledger.DescribePendingRelease(state)
	d.verdictWaits[releaseKey{release.Site, release.ReleaseID}] = &verdictWait{
		pending: release, isDecided: make(chan struct{}),
	}
}

func (d *driver) finishVerdictWait(release protocol.Release) {
	key := releaseKey{release.Site, release.ReleaseID}
	if wait := d.verdictWaits[key]; wait != nil {
		wait.decided = release
		close(wait.isDecided)
		delete(d.verdictWaits, key)
	}
}

// waitForVerdict returns the pending release after protocol.PollTimeout. A verdict is final, so it needs no
// read index.
func (d *driver) waitForVerdict(ctx context.Context, wait *verdictWait) (protocol.Release, error) {
	select {
	case <-wait.isDecided:
		return wait.decided, d.server.waitForAgreement(ctx)
	case <-time.After(protocol.PollTimeout):
		// Another leader may have decided the release.
		if _, err := d.server.confirmLeadership(ctx); err != nil {
			return protocol.Release{}, err
		}
		select {
		case <-wait.isDecided:
			return wait.decided, d.server.waitForAgreement(ctx)
		default:
			return wait.pending, d.server.waitForAgreement(ctx)
		}
	case <-d.ctx.Done():
		return protocol.Release{}, d.server.newNotLeaderError()
	case <-ctx.Done():
		return protocol.Release{}, protocol.NewError(protocol.CodeUnavailable, "the long poll was canceled")
	}
}

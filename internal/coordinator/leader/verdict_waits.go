package leader

import (
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

type releaseKey struct{ site, releaseID string }

// VerdictWait is the leader's copy of a pending release, so that a long poll for its verdict reads no store.
type VerdictWait struct {
	Pending protocol.Release
	// Decided is set before IsDecided is closed.
	Decided   protocol.Release
	IsDecided chan struct{}
}

// FindVerdictWait returns nil unless the release is pending.
func (s *State) FindVerdictWait(site, releaseID string) *VerdictWait {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.verdictWaits[releaseKey{site, releaseID}]
}

// addVerdictWait and finishVerdictWait are called with the mutex held.
func (s *State) addVerdictWait(state *panel.State) {
	release := ledger.DescribePendingRelease(state)
	s.verdictWaits[releaseKey{release.Site, release.ReleaseID}] = &VerdictWait{
		Pending: release, IsDecided: make(chan struct{}),
	}
}

func (s *State) finishVerdictWait(release protocol.Release) {
	key := releaseKey{release.Site, release.ReleaseID}
	if wait := s.verdictWaits[key]; wait != nil {
		wait.Decided = release
		close(wait.IsDecided)
		delete(s.verdictWaits, key)
	}
}

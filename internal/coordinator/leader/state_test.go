package leader

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/panel/scheduler"
	"cirrus.example/cirrus/internal/protocol"
)

// measureTakeover returns the time until node "other" is granted the panel of node "holder", or zero
// if a minute passes. Both claim every interval, and the holder sends holderClaim unless that is nil.
func measureTakeover(t *testing.T, interval time.Duration, holderClaim *protocol.PanelClaim) (elapsed time.Duration) {
	synctest.Test(t, func(*testing.T) {
		s := NewState(func() {})
		claim := &protocol.PanelClaim{ConnectedSites: []string{"site"}}
		s.RenewLeases("other", claim)
		start := time.Now()
		s.pending = map[uint64]*pendingRelease{1: {holder: "holder", leaseEnd: start.Add(leaseDuration)}}
		for elapsed == 0 && time.Since(start) < time.Minute {
			time.Sleep(interval)
			s.RenewLeases("other", claim)
			if len(s.GrantLeases("other", claim)) > 0 {
				elapsed = time.Since(start)
			}
			if holderClaim != nil {
				s.RenewLeases("holder", holderClaim)
			}
		}
	})
	return elapsed
}

func TestPanelMovesOnlyWhenItsNodeDoesNotRunIt(t *testing.T) {
	const usual, overloaded = protocol.ClaimInterval, 3 * time.Second
	running := &protocol.PanelClaim{RunningSequences: []uint64{1}}
	require.Zero(t, measureTakeover(t, usual, running))
	require.Zero(t, measureTakeover(t, overloaded, running))
	require.Equal(t, leaseDuration, measureTakeover(t, usual, nil))
	require.Equal(t, 4*overloaded, measureTakeover(t, overloaded, nil))
	require.Equal(t, leaseDuration+omissionDelay, measureTakeover(t, usual, &protocol.PanelClaim{}))
	require.Equal(t, 2*usual, measureTakeover(t, usual, &protocol.PanelClaim{StalledSequences: []uint64{1}}))
}

func TestNewLeaderCallsNoSiteOfflineUntilTheNodesHaveReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewState(func() {})
		describeSite := func() string {
			status := &protocol.Status{Sites: []protocol.SiteStatus{{Name: "site"}}}
			s.AddStatus(status)
			return status.DescribeSiteState(status.Sites[0])
		}
		time.Sleep(time.Minute)
		require.Equal(t, "unknown", describeSite())
		s.RenewLeases("node", new(protocol.PanelClaim))
		require.Equal(t, "unknown", describeSite())
		time.Sleep(scheduler.OfflineTimeout)
		require.Equal(t, "offline", describeSite())
		s.RenewLeases("node", &protocol.PanelClaim{ConnectedSites: []string{"site"}})
		require.Equal(t, "online", describeSite())
	})
}

// The leader applies a registration some time before the commit of its block returns.
func TestAppliedRegistrationCountsOnceTowardThePendingLimit(t *testing.T) {
	const pendingLimit = 1024
	s := NewState(func() {})
	for index := range uint64(pendingLimit) {
		manifest := ledgertest.NewManifest("site", "labs", fmt.Sprint(index))
		require.NoError(t, s.AddReservation(&manifest))
		state := &panel.State{Submission: new(protocol.Submission)}
		state.Sequence, state.Manifest = index+1, manifest
		s.addPending(state, time.Time{})
	}
	err := s.AddReservation(new(ledgertest.NewManifest("site", "labs", "next")))
	require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(err))
	require.NoError(t, s.AddReservation(new(ledgertest.NewManifest("site", "labs", "0"))), "a repeat is no new release")
}

func TestPrepareScoresDeletesOnlyCommittedScores(t *testing.T) {
	s := NewState(func() {})
	committed, added := protocol.ScoreRecord{Validator: "committed"}, protocol.ScoreRecord{Validator: "added"}
	state := panel.State{Submission: &protocol.Submission{Sequence: 1}}
	s.HandleResult(&ledger.Result{Panels: []panel.State{state}})
	state.Scores = []protocol.ScoreRecord{committed}
	s.HandleResult(&ledger.Result{Panels: []panel.State{state}})
	block := ledger.Block{
		{Scores: &ledger.RecordScores{Sequence: 1, Scores: []protocol.ScoreRecord{committed, added}}},
		{Scores: &ledger.RecordScores{Sequence: 2, Scores: []protocol.ScoreRecord{committed, added}}},
	}
	s.PrepareScores(block)
	require.Equal(t, []protocol.ScoreRecord{added}, block[0].Scores.Scores)
	require.Len(t, block[1].Scores.Scores, 2)
}

func TestEndedLeasesAreGrantedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		orphanCount := 0
		s := NewState(func() { orphanCount++ })
		s.pending = map[uint64]*pendingRelease{1: {}, 2: {}}
		s.RenewLeases("killed", &protocol.PanelClaim{RunningSequences: []uint64{1}})
		s.RenewLeases("running", &protocol.PanelClaim{RunningSequences: []uint64{2}})
		claim := &protocol.PanelClaim{ConnectedSites: []string{"site"}}
		require.Empty(t, s.GrantLeases("other", claim))
		s.EndLeases("killed")
		require.Equal(t, 1, orphanCount)
		require.Equal(t, []uint64{1}, s.GrantLeases("other", claim))
	})
}

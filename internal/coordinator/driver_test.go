package coordinator

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/coordinator/panel"
	"cirrus.example/cirrus/internal/coordinator/panel/scheduler"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

// measureTakeover returns the time until node "other" is granted the panel of node "holder", or zero
// if a minute passes. Both claim every interval, and the holder sends holderClaim unless that is nil.
func measureTakeover(t *testing.T, interval time.Duration, holderClaim *protocol.PanelClaim) (elapsed time.Duration) {
	synctest.Test(t, func(*testing.T) {
		d := &driver{server: new(Server), siteContacts: map[string]time.Time{}, claims: map[string]claimHistory{}}
		claim := &protocol.PanelClaim{ConnectedSites: []string{"site"}}
		d.renewLeases("other", claim)
		start := time.Now()
		d.pending = map[uint64]*pendingRelease{1: {holder: "holder", leaseEnd: start.Add(leaseDuration)}}
		for elapsed == 0 && time.Since(start) < time.Minute {
			time.Sleep(interval)
			d.renewLeases("other", claim)
			if len(d.grantLeases("other", claim)) > 0 {
				elapsed = time.Since(start)
			}
			if holderClaim != nil {
				d.renewLeases("holder", holderClaim)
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
		d := &driver{
			server: new(Server), siteContacts: map[string]time.Time{}, claims: map[string]claimHistory{},
			backlog: scheduler.NewBacklog(),
		}
		describeSite := func() string {
			status := &protocol.Status{Sites: []protocol.SiteStatus{{Name: "site"}}}
			d.addStatus(status)
			return status.DescribeSiteState(status.Sites[0])
		}
		time.Sleep(time.Minute)
		require.Equal(t, "unknown", describeSite())
		d.renewLeases("node", new(protocol.PanelClaim))
		require.Equal(t, "unknown", describeSite())
		time.Sleep(scheduler.OfflineTimeout)
		require.Equal(t, "offline", describeSite())
		d.renewLeases("node", &protocol.PanelClaim{ConnectedSites: []string{"site"}})
		require.Equal(t, "online", describeSite())
	})
}

// The leader applies a registration some time before the commit of its block returns.
func TestAppliedRegistrationCountsOnceTowardThePendingLimit(t *testing.T) {
	const pendingLimit = 1024
	d := &driver{
		backlog: scheduler.NewBacklog(), pending: map[uint64]*pendingRelease{},
		verdictWaits: map[releaseKey]*verdictWait{}, reservations: map[releaseKey]int{},
	}
	for index := range uint64(pendingLimit) {
		manifest := ledgertest.NewManifest("site", "labs", fmt.Sprint(index))
		require.NoError(t, d.addReservation(&manifest))
		state := &panel.State{Submission: new(protocol.Submission)}
		state.Sequence, state.Manifest = index+1, manifest
		d.addPending(state, time.Time{})
	}
	err := d.addReservation(new(ledgertest.NewManifest("site", "labs", "next")))
	require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(err))
	require.NoError(t, d.addReservation(new(ledgertest.NewManifest("site", "labs", "0"))), "a repeat is no new release")
}

// A leader that was paused still has its driver, while another may have decided the release.
func TestPollReportsPendingOnlyWithConfirmedLeadership(t *testing.T) {
	t.Parallel()
	var listeners []net.Listener
	var addresses []string
	for range 4 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
	}
	directory := t.TempDir()
	genesis, err := pki.CreateAlliance(directory, addresses[:3], addresses[3:])
	require.NoError(t, err)
	server, err := Open(filepath.Join(directory, genesis.Coordinators[0].Name), nil)
	require.NoError(t, err)
	runError := make(chan error, 1)
	go func() { runError <- server.Run(t.Context(), listeners[0]) }()
	t.Cleanup(func() { require.NoError(t, <-runError) })

	deposed := &driver{server: server, ctx: context.Background()}
	_, err = deposed.waitForVerdict(t.Context(), &verdictWait{pending: protocol.Release{State: protocol.StatePending}})
	require.Equal(t, protocol.CodeNotLeader, protocol.GetCode(err))
}

package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/panel/scheduler"
	"cirrus.example/cirrus/internal/protocol"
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

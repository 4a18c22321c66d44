package agent

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/exchangeclient"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestStatusFailsIfTheQuotaHasNoRoomForABatch(t *testing.T) {
	cluster := coordinatortest.Start(t, 1, 1)
	cluster.AddTable(simulator.LabSchema())
	directory := t.TempDir()
	require.NoError(t, JoinAlliance(t.Context(), directory, cluster.InviteMember("site", protocol.RoleSite)))
	site, err := state.Open(directory)
	require.NoError(t, err)
	createEmptyArtifact(t, site, protocol.ArtifactGenerator, smallCost)
	client, err := rpc.OpenClient(directory)
	require.NoError(t, err)
	defer client.Close()
	allianceDirectory := cluster.GetDirectory()
	allianceDirectory.StorageNodes = nil // None is running.

	for quotaBytes, expected := range map[int64]Level{1000: LevelFailure, 1 << 30: LevelOK} {
		coordinatortest.Call(t, cluster.OperatorClient, protocol.SetLimits,
			protocol.Limits{Site: "site", QuotaBytes: quotaBytes})
		var status Status
		account := protocol.Account{Balance: protocol.Balance{Cap: budget.Cap{Budget: smallCost}}}
		status.checkTables(t.Context(), client, site, allianceDirectory, account)
		require.Equal(t, "table labs", status.Findings[0].Subject)
		require.Equal(t, expected, status.Findings[0].Level, status.Findings[0].Detail)
	}
}

func TestStatusFindsTheLeaderBesideTwoSilentCoordinators(t *testing.T) {
	cluster := coordinatortest.Start(t, 1, 1)
	directory := t.TempDir()
	require.NoError(t, JoinAlliance(t.Context(), directory, cluster.InviteMember("site", protocol.RoleSite)))
	site, err := state.Open(directory)
	require.NoError(t, err)
	profile, err := profilestore.Load(directory)
	require.NoError(t, err)
	for range 2 {
		listener, err := net.Listen("tcp", "127.0.0.1:0") // It accepts no connection.
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		profile.Coordinators = append(profile.Coordinators, listener.Addr().String())
	}
	require.NoError(t, profilestore.Save(directory, profile))
	// Each client asks the coordinators in a random order. The first answer rewrites the profile.
	clients := make([]*exchangeclient.Client, 64)
	for index := range clients {
		clients[index], err = exchangeclient.Open(site)
		require.NoError(t, err)
		t.Cleanup(clients[index].Close)
	}

	var failureCount atomic.Int64
	var checks sync.WaitGroup
	for _, client := range clients {
		checks.Go(func() {
			var status Status
			if status.checkCoordinators(t.Context(), client, StatusRequest{ReleaseCount: 1}); status.HasFailure() {
				failureCount.Add(1)
			}
		})
	}
	checks.Wait()
	require.Zero(t, failureCount.Load())
}

// The cap of an old backup can refuse the charges that the site sends again.
func TestStatusWarnsWhileARestoredExchangeLacksTheCharges(t *testing.T) {
	var status Status
	status.checkSanctions(protocol.Account{})
	require.Empty(t, status.Findings)
	status.checkSanctions(protocol.Account{RestoreID: 1})
	require.Len(t, status.Findings, 1)
	require.Equal(t, LevelWarning, status.Findings[0].Level)
}

func TestStatusFailsIfARestoredExchangeLacksOrReplacedARevision(t *testing.T) {
	const header = `{name: t, kind: table, one_row_per_patient: true, columns: [
		{name: x, type: integer, min: 0, max: 9}, {name: y, type: integer, min: 0, max: 9}`
	first, held := header+"]}", header+", {name: b, type: integer, min: 0, max: 9}]}"
	other := header + ", {name: c, type: integer, min: 0, max: 9}]}"
	cluster, directory := coordinatortest.Start(t, 1, 1), t.TempDir()
	require.NoError(t, JoinAlliance(t.Context(), directory, cluster.InviteMember("site", protocol.RoleSite)))
	site, err := state.Open(directory)
	require.NoError(t, err)
	table := protocol.Table{Name: "t", Schema: first, LaterRevisions: []protocol.TableRevision{{Schema: held}}}
	require.NoError(t, saveTable(site, &table, true))
	var status Status
	status.checkListedRevisions(site, &table)
	require.Empty(t, status.Findings)

	for expected, revisions := range map[string][]protocol.TableRevision{
		"lacks revision 2": nil, "another revision 2": {{Schema: other}},
	} {
		status, table.LaterRevisions = Status{}, revisions
		status.checkListedRevisions(site, &table)
		require.True(t, status.HasFailure())
		require.Contains(t, status.Findings[0].Detail, expected)
	}
}

func TestStatusOfAStoppedSiteNamesEachFailure(t *testing.T) {
	cluster := coordinatortest.Start(t, 1, 1)
	directory := t.TempDir()
	require.NoError(t, JoinAlliance(t.Context(), directory, cluster.InviteMember("site", protocol.RoleSite)))
	site, err := state.Open(directory)
	require.NoError(t, err)
	levelsBySubject := map[string]Level{}
	for _, finding := range GetStatus(t.Context(), site, StatusRequest{ReleaseID: "unknown"}).Findings {
		levelsBySubject[finding.Subject] = finding.Level
	}
	require.Subset(t, levelsBySubject, map[string]Level{
		"process": LevelFailure, "local budget": LevelOK, "certificate": LevelOK, "exchange budget": LevelOK,
		"storage nodes": LevelFailure, // The cluster runs only their archives.
	})

	var status Status
	status.checkCertificate(time.Now().Add(-time.Second))
	require.True(t, status.HasFailure())
}

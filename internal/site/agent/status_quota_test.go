package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/state"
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
		account := protocol.Account{Balance: protocol.Balance{Cap: smallCost}}
		status.checkTables(t.Context(), client, site, allianceDirectory, account)
		require.Equal(t, "table labs", status.Findings[0].Subject)
		require.Equal(t, expected, status.Findings[0].Level, status.Findings[0].Detail)
	}
}

package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// See journal/bugs/recovery/readded-node-loses-its-archive.md.
func TestRestoreOfRelease050KeepsTheArchiveOfAReaddedNode(t *testing.T) {
	t.Parallel()
	e, backup := loseThirdArchiveAfterReplacement(t)
	e.runEmptyStorageNode(2)
	e.wipeCoordinators()
	directory := e.GetProfileDirectory(e.Coordinators[0].Name)
	require.NoError(t, coordinator.RestoreWithoutBase(t.Context(), directory, backup))
	e.RestartCoordinator(0)
	e.waitForCatchUp()
	e.waitForCopiedArchive(2)

	node := protocol.Node{Name: "replacement", Address: e.OpenClient("replacement").Identity.Address}
	change := protocol.StorageChange{Add: []protocol.Node{node}}
	_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.ChangeStorageNodes, change)
	require.NoError(t, err)
	e.runUnlistedStorageNode(node.Name)

	// The wait ends once the node's archive is overwritten, or the coordinator reports a problem.
	client, restoredEpoch := e.OpenClient(e.Coordinators[0].Name), e.getArchiveEnd(2).Epoch
	require.Eventually(t, func() bool {
		end, err := rpc.Call(t.Context(), client, node.Address, protocol.GetArchivePosition, protocol.Empty{})
		if err != nil {
			return false
		}
		status, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.CatchUp, protocol.CatchUpRequest{})
		return protocol.GetCode(err) == protocol.CodeNotReady ||
			(err == nil && !status.HasMore && end.Epoch == restoredEpoch)
	}, time.Minute, 10*time.Millisecond)
	e.expectLostJoin()
}

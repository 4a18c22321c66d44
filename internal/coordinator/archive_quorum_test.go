package coordinator_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// Any majority can confirm restarted coordinators or complete a restore, so each must know of the command.
func TestAcknowledgedCommandIsInAMajorityOfTheArchives(t *testing.T) {
	e, _ := startWithArchives(t, 7)
	client := e.OpenClient(e.Coordinators[0].Name)
	for index := range 40 {
		e.InviteMember(fmt.Sprint("reader-", index), protocol.RoleReader)
		nodeCounts := map[uint64]int{}
		var newestIndex uint64
		for _, node := range e.StorageNodes {
			end, err := rpc.Call(t.Context(), client, node.Address, protocol.GetArchivePosition, protocol.Empty{})
			require.NoError(t, err)
			nodeCounts[end.CommandIndex]++
			newestIndex = max(newestIndex, end.CommandIndex)
		}
		require.Greater(t, 2*nodeCounts[newestIndex], len(e.StorageNodes))
	}
}

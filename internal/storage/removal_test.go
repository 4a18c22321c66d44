package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestRemovalMustLeaveAReachableMajority(t *testing.T) {
	c := startCluster(t, 5)
	c.nodes[3].stop()
	c.nodes[4].stop()
	change := protocol.StorageChange{Remove: []string{c.nodes[0].Name}}
	_, err := rpc.CallLeader(t.Context(), c.OperatorClient, protocol.ChangeStorageNodes, change)
	requireCode(t, protocol.CodeConflict, err)
	require.ErrorContains(t, err, c.nodes[4].Name)
	require.Equal(t, c.StorageNodes, c.GetDirectory().GetTargetNodes())

	c.changeNodes(protocol.StorageChange{Remove: []string{c.nodes[4].Name}})
	c.changeNodes(change)
	c.publishBatches(c.nodes[1], 1)
}

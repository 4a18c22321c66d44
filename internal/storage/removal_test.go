package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestRemovalMustLeaveAReachableMajority(t *testing.T) {
	c := startCluster(t, 5)
	c.Storage[3].Stop()
	c.Storage[4].Stop()
	change := protocol.StorageChange{Remove: []string{c.Storage[0].Name}}
	_, err := rpc.CallLeader(t.Context(), c.OperatorClient, protocol.ChangeStorageNodes, change)
	requireCode(t, protocol.CodeConflict, err)
	require.ErrorContains(t, err, c.Storage[4].Name)
	require.Equal(t, c.StorageNodes, c.GetDirectory().GetTargetNodes())

	c.changeNodes(protocol.StorageChange{Remove: []string{c.Storage[4].Name}})
	c.changeNodes(change)
	c.publishBatches(c.Storage[1], 1)
}

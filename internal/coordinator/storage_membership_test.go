package coordinator_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/slowtest"
)

// Each removal waits for the health reports of the silent nodes, which takes almost half of an attempt.
func TestConcurrentRemovalsOfSilentStorageNodesAllSucceed(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const nodeCount, silentCount = 11, 5
	cluster := coordinatortest.Start(t, 1, nodeCount)
	cluster.GetDirectory()
	for index := range silentCount {
		cluster.TakeStorageListener(index)
	}
	var removals errgroup.Group
	for _, node := range cluster.StorageNodes[:silentCount] {
		client, change := cluster.OpenClient(cluster.Operator), protocol.StorageChange{Remove: []string{node.Name}}
		removals.Go(func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := rpc.CallLeader(ctx, client, protocol.ChangeStorageNodes, change)
			return err
		})
	}
	require.NoError(t, removals.Wait())
	require.ElementsMatch(t, cluster.StorageNodes[silentCount:], cluster.GetDirectory().GetTargetNodes())
}

package coordinator_test

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestDeclareLostDiscoversCoordinatorsDespiteAnOutdatedStorageNode(t *testing.T) {
	const trialCount = 100
	cluster := coordinatortest.StartWithoutStorage(t, 1, 3)
	removedAddresses := []string{coordinatortest.DrawAddress()}
	for index, node := range cluster.StorageNodes {
		client := cluster.OpenClient(node.Name)
		if index == 0 {
			client.SetCoordinators(removedAddresses)
		}
		router := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
		rpc.ServeCoordinatorAddresses(router, client)
		listener := cluster.TakeStorageListener(index)
		serveError := make(chan error, 1)
		go func() { serveError <- rpc.Serve(t.Context(), listener, client.Identity.NewServerTLSConfig(), router) }()
		t.Cleanup(func() { require.NoError(t, <-serveError) })
	}
	operator := cluster.JoinMember("deputy", protocol.RoleOperator)
	operator.RecordStorageNodes(cluster.StorageNodes)
	operator.SetCoordinators(removedAddresses)

	successCount := 0
	for range trialCount {
		if slices.Contains(operator.FindCoordinators(t.Context()), cluster.Coordinators[0].Address) {
			successCount++
		}
	}
	require.Positive(t, successCount)
	require.Equal(t, trialCount, successCount)
}

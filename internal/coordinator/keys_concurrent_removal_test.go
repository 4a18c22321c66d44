package coordinator_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestRotationIsRefusedAfterARemovalDuringItsDelivery(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.Start(t, 3, 1)
	operator := cluster.OperatorClient
	secrets, err := operator.Identity.CreateGeneration()
	require.NoError(t, err)
	for _, node := range cluster.Coordinators {
		_, err := rpc.RetryTransient(t.Context(), func(ctx context.Context) (protocol.Empty, error) {
			return rpc.Call(ctx, operator, node.Address, protocol.StoreSecrets, secrets)
		})
		require.NoError(t, err)
	}
	change := protocol.ChangeKeysRequest{
		Change: secrets.Introduction, Coordinators: protocol.ListNames(cluster.Coordinators),
	}
	coordinatortest.Call(t, operator, protocol.RemoveCoordinator, cluster.Coordinators[2])

	// The leader must refuse either the introduction or its repeat.
	if _, err = rpc.CallLeader(t.Context(), operator, protocol.ChangeKeys, change); err == nil {
		err = operator.RotateKeys(t.Context())
	}
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(err))
}

package coordinator_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
)

func TestCoordinatorChangesAreValidatedAndPublished(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.Start(t, 1, 1)
	operator := cluster.OperatorClient
	added := protocol.Node{Name: "added", Address: "added.invalid:1"}
	for node, expected := range map[protocol.Node]protocol.Code{
		{Name: "../added", Address: added.Address}:                   protocol.CodeInvalid,
		{Name: added.Name, Address: "no-port"}:                       protocol.CodeInvalid,
		{Name: cluster.Operator, Address: added.Address}:             protocol.CodeConflict,
		{Name: added.Name, Address: cluster.StorageNodes[0].Address}: protocol.CodeConflict,
		{Name: added.Name, Address: cluster.Coordinators[0].Address}: protocol.CodeConflict,
	} {
		require.Equal(t, expected, getRefusal(t, operator, protocol.AddCoordinator, node), "%v", node)
	}
	require.Equal(t, protocol.CodeNotFound, getRefusal(t, operator, protocol.RemoveCoordinator, added))

	// Nothing answers on this socket. A learner is outside the quorum, so the exchange goes on.
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, silent.Close()) }()
	added.Address = silent.Addr().String()
	coordinatortest.Call(t, operator, protocol.AddCoordinator, added)
	require.Contains(t, cluster.GetDirectory().Coordinators, added)
	require.Equal(
		t,
		[]string{added.Name},
		coordinatortest.Call(t, operator, protocol.GetCoordinators, protocol.Empty{}).Learners,
	)
	coordinatortest.Call(t, operator, protocol.RemoveCoordinator, added)
	require.Equal(t, cluster.Coordinators, cluster.GetDirectory().Coordinators)
}

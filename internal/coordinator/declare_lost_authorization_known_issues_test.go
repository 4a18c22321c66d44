package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/recovery/declare-lost-stale-authorization.md.
func TestSuspendedOperatorCannotDeclareACoordinatorLost(t *testing.T) {
	t.Parallel()
	e := &exchange{Cluster: coordinatortest.StartWithoutStorage(t, 5, 1), t: t}
	suspended := e.JoinMember("second", protocol.RoleOperator)
	// The leader has applied the join.
	oldDiskIndex := e.FindLeader()
	lostIndex := (oldDiskIndex + 1) % len(e.Coordinators)
	e.StopCoordinator(oldDiskIndex)
	e.setSuspension("second", true)
	for index := range e.Coordinators {
		e.StopCoordinator(index)
	}
	for index := range e.Coordinators {
		if index != lostIndex {
			e.RestartCoordinator(index)
		}
	}

	require.Error(t, coordinator.DeclareLost(t.Context(), suspended, []string{e.Coordinators[lostIndex].Name}))
	_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.GetCoordinators, protocol.Empty{})
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.Error(t, err, "the coordinators recovered on the declaration of a suspended operator")
	})
}

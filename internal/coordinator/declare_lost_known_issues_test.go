package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/declare-lost-not-archived.md.
func TestDeclareLostWaitsForTheArchives(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.Start(t, 3, 1)
	e := &exchange{Cluster: cluster, t: t, registrar: cluster.NewRegistrar()}
	stopStorageNode := e.runStorageNode()
	e.waitForArchive()
	stopStorageNode() // The restarted coordinators get no confirmation, so they serve nothing.
	for index := range e.Coordinators {
		e.StopCoordinator(index)
	}
	for index := range 2 {
		e.RestartCoordinator(index)
	}

	lostName := e.Coordinators[2].Name
	err := coordinator.DeclareLost(t.Context(), e.OperatorClient, []string{lostName})
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.Error(t, err, "the removal of %s was acknowledged, but no archive has it", lostName)
	})
}

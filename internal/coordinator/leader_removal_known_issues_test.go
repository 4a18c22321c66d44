package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/leader-removal-not-archived.md.
func TestLeaderRemovalWaitsForTheFirstPollOfTheArchives(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.Start(t, 3, 1)
	e := &exchange{Cluster: cluster, t: t, registrar: cluster.NewRegistrar()}
	stopStorageNode := e.runStorageNode()
	e.waitForArchive()
	stopStorageNode() // The next leader gets no poll before it answers.

	removed := e.Coordinators[e.FindLeader()]
	_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.RemoveCoordinator, removed)
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.Error(t, err, "the removal of %s was acknowledged, but no archive has it", removed.Name)
	})
}

package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestCoordinatorCopiesItsDirectoryWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartWithoutStorage(t, 3, 1)
	node := cluster.OpenClient(cluster.StorageNodes[0].Name)
	address := cluster.Coordinators[0].Address
	cluster.JoinMember("reader", protocol.RoleReader)
	expected := cluster.GetDirectory()
	copyDirectory := func(knownRevision uint64) (protocol.Directory, error) {
		return rpc.Call(
			t.Context(),
			node,
			address,
			protocol.CopyDirectory,
			protocol.DirectoryRequest{KnownRevision: knownRevision},
		)
	}
	require.Eventually(t, func() bool {
		actual, _ := copyDirectory(0)
		return actual.Revision == expected.Revision
	}, time.Minute, 10*time.Millisecond)
	cluster.StopCoordinator(1)
	cluster.StopCoordinator(2)

	actual, err := copyDirectory(expected.Revision - 1)
	require.NoError(t, err)
	require.Equal(t, *expected, actual)
	actual, err = copyDirectory(expected.Revision)
	require.NoError(t, err)
	require.Zero(t, actual)
}

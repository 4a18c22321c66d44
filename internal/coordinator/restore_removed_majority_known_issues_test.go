package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/removed-nodes-form-a-restore-quorum.md.
func TestRemovedStorageNodesFormNoRestoreQuorum(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 1)
	backup := e.downloadBackup()
	stopFunctions[0]()
	t.Run("replacement", func(t *testing.T) { // The subtest's cleanup stops the new node.
		scoped := &exchange{Cluster: e.Cluster, t: t}
		scoped.replaceSoleStorageNode()
		e.JoinMember("later", protocol.RoleReader)
	})
	e.StopCoordinator(0)
	e.runStorageNodeAt(0)
	e.loseAndRestore(backup)
	e.waitForCatchUp()

	_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.Error(t, err, "Resume kept the pool ID, although only a removed storage node answered")
	})
}

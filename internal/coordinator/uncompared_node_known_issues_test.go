package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/storage/replay-forgets-a-later-node.md.
func TestReplayKeepsTheRecordOfALaterNode(t *testing.T) {
	t.Parallel()
	e := &exchange{Cluster: coordinatortest.StartAtVersion(t, protocol.ClusterVersion3, 3, 1), t: t}
	backup := e.downloadBackup()
	for _, server := range e.Servers {
		require.Eventually(t, server.HasRecoveredUnderLeader, time.Minute, 10*time.Millisecond)
	}
	e.StopCoordinator(2) // A silent coordinator prevents the upgrade.
	e.JoinMember("earlier", protocol.RoleReader)
	stopNode := e.runStorageNode()
	e.waitForCopiedArchive(0)
	stopNode()
	e.loseAndRestore(backup)
	e.pollAsUnlistedNode(func(*nodeReport) {})
	e.runStorageNode()
	e.waitForCatchUp()
	require.Contains(t, e.listMemberNames(), "earlier", "the restore replayed no archive")

	_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.ErrorContains(t, err, "storage node unlisted: it was added after the restored state")
	})
}

package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/late-report-counts-a-lost-archive.md.

// expectLostJoin expects resume to keep the pool ID without the member "later".
func (e *exchange) expectLostJoin() {
	response, err := rpc.CallLeader(e.t.Context(), e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	keepsPoolID := err == nil && response.NewPoolKey == ""
	var memberNames []string
	if keepsPoolID {
		memberNames = e.listMemberNames()
	}
	knownissue.ExpectFailure(e.t, func(t require.TestingT) {
		if keepsPoolID {
			require.Contains(t, memberNames, "later", "resume kept the pool ID without an acknowledged join")
		}
	})
}

func TestRestoreThatRelease050ReplayedDoesNotCountAnEmptyDisk(t *testing.T) {
	t.Parallel()
	e, backup := loseThirdArchiveAfterReplacement(t)
	e.runEmptyStorageNode(2)
	e.wipeCoordinators()
	directory := e.GetProfileDirectory(e.Coordinators[0].Name)
	require.NoError(t, coordinator.RestoreWithoutOutcome(t.Context(), directory, backup))
	e.RestartCoordinator(0)
	e.waitForCatchUp()
	e.waitForCopiedArchive(2)
	e.runUnlistedStorageNode("replacement")
	require.Eventually(t, e.Servers[0].HasReportedMemberships, time.Minute, 10*time.Millisecond)
	e.expectLostJoin()
}

func TestCopiedArchiveDoesNotCountTowardTheMembershipOfANewerArchive(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	oldMemberships := e.GetDirectory().GetStorageMemberships()
	stopFunctions[0]()
	stopFunctions[1]()
	backup := e.downloadBackup()
	// The cleanup of t stops the new node.
	replaceNode := func(t *testing.T, index int, name string) {
		node := e.createUnlistedProfile(name)
		coordinatortest.Call(t, e.OperatorClient, protocol.ChangeStorageNodes, protocol.StorageChange{
			Add: []protocol.Node{node}, Remove: []string{e.StorageNodes[index].Name},
		})
		(&exchange{Cluster: e.Cluster, t: t}).runUnlistedStorageNode(name)
		require.Eventually(t, func() bool { return len(e.GetDirectory().NextStorageNodes) == 0 },
			time.Minute, 10*time.Millisecond)
	}
	t.Run("first replacement", func(t *testing.T) {
		replaceNode(t, 0, "lost")
		t.Run("second replacement", func(t *testing.T) {
			replaceNode(t, 1, "replacement")
			e.waitForReplacementArchive()
		})
		e.JoinMember("later", protocol.RoleReader)
	})
	e.stopAllCoordinators()
	stopFunctions[2]()
	e.saveProfileMemberships(0, oldMemberships)
	e.runStorageNodeAt(0)
	e.runStorageNodeAt(1)
	e.restoreWithEmptyThirdDisk(backup)
	e.runUnlistedStorageNode("replacement")
	require.Eventually(t, e.Servers[0].HasReportedMemberships, time.Minute, 10*time.Millisecond)
	_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	require.ErrorContains(t, err, "repeat 'cirrus alliance restore'")

	e.loseAndRestore(nil)
	e.waitForSilentNodes()
	removal := protocol.StorageChange{Remove: []string{"lost"}}
	coordinatortest.Call(t, e.OperatorClient, protocol.ChangeStorageNodes, removal)
	e.waitForCatchUp()
	e.expectLostJoin()
}

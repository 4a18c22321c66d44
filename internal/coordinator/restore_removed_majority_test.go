package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// restoreBesideRemovedNode restores a backup whose only storage node runs again, while its replacement is stopped.
func restoreBesideRemovedNode(t *testing.T) *exchange {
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
	return e
}

func TestRemovedStorageNodesFormNoRestoreQuorum(t *testing.T) {
	t.Parallel()
	e := restoreBesideRemovedNode(t)

	_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	require.ErrorContains(t, err, "storage node replacement")
}

func TestWaiverOfTheProfilesNewerMembershipChangesThePoolID(t *testing.T) {
	t.Parallel()
	e := restoreBesideRemovedNode(t)

	request := protocol.ResumeRequest{AllowsNewPoolID: true}
	response := coordinatortest.Call(t, e.OperatorClient, protocol.Resume, request)
	require.NotEmpty(t, response.NewPoolKey)
}

func TestProfileOlderThanTheBackupKeepsThePoolID(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 1)
	profileDirectory := e.GetProfileDirectory(e.Coordinators[0].Name)
	directory, err := e.OperatorClient.GetDirectory(t.Context(), 0)
	require.NoError(t, err)
	e.replaceSoleStorageNode()
	stopFunctions[0]()
	e.JoinMember("later", protocol.RoleReader)
	backup := e.downloadBackup()
	e.StopCoordinator(0)
	require.NoError(t, pki.SaveStorageAddresses(profileDirectory, rpc.ListAddresses(directory.StorageNodes)))
	require.NoError(t, pki.SaveStorageMemberships(profileDirectory, pki.StorageMemberships{
		Revision: directory.Revision, StorageNodes: directory.StorageNodes,
	}))

	e.loseAndRestore(backup)
	e.resumeUnderSamePoolID()
}

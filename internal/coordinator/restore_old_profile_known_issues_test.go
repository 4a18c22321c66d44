package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/removed-nodes-form-a-restore-quorum.md.
func TestRemovedStorageNodesFormNoRestoreQuorumWithAProfileAsOldAsTheBackup(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 1)
	backup := e.downloadBackup()
	directory, err := e.OperatorClient.GetDirectory(t.Context(), 0)
	require.NoError(t, err)
	stopFunctions[0]()
	e.replaceSoleStorageNode() // The replacement keeps running, so a fix can obtain its archive.
	e.JoinMember("later", protocol.RoleReader)
	e.StopCoordinator(0)
	profileDirectory := e.GetProfileDirectory(e.Coordinators[0].Name)
	require.NoError(t, pki.SaveStorageAddresses(profileDirectory, rpc.ListAddresses(directory.StorageNodes)))
	require.NoError(t, pki.SaveStorageMemberships(profileDirectory, pki.StorageMemberships{
		Revision: directory.Revision, StorageNodes: directory.StorageNodes,
	}))
	e.runStorageNodeAt(0)
	e.loseAndRestore(backup)
	e.waitForCatchUp()

	_, err = rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	var memberNames []string
	if err == nil {
		for _, member := range e.GetDirectory().Members {
			memberNames = append(memberNames, member.Name)
		}
	} else {
		require.Equal(t, protocol.CodeConflict, protocol.GetCode(err), err)
	}
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		if err == nil {
			require.Contains(t, memberNames, "later", "Resume kept the pool ID, but lost an acknowledged join")
		}
	})
}

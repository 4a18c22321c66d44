package coordinator_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

// TestResumeUsesTheOperatorsKeyForAPoolIDFromTheCatalogs is the case with a current profile.
// See journal/bugs/keys/resume-pool-key-after-retirement.md.
func TestResumeWithAnOldProfilePrintsTheMembersPoolKey(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	request := protocol.ResumeRequest{PoolKey: e.OperatorClient.Identity.PoolKey}
	backup := e.downloadBackup()
	stopFunctions[2]()
	e.loseAndRestore(nil)
	first := coordinatortest.Call(t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{AllowsNewPoolID: true})
	e.getLatestCheckpoint()
	e.getStorageCheckpoint(first.Version)
	stopFunctions[2] = e.runStorageNodeAt(2)
	e.completeRotation()

	for index, node := range e.StorageNodes {
		stopFunctions[index]()
		require.NoError(t, os.RemoveAll(filepath.Join(e.getDataDirectory(node.Name), "archive")))
	}
	e.loseAndRestore(backup)
	for index := range e.StorageNodes {
		e.runStorageNodeAt(index)
	}
	second := coordinatortest.Call(t, e.OperatorClient, protocol.Resume, request)
	require.NotEmpty(t, second.NewPoolKey)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, first.NewPoolKey, second.NewPoolKey) })
}

package coordinator_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

// completeRotation rotates the keys, and retires the old ones once every member has confirmed the new ones.
func (e *exchange) completeRotation() {
	ctx := e.t.Context()
	require.NoError(e.t, e.OperatorClient.RotateKeys(ctx))
	_, err := e.auditor.GetDirectory(ctx, 0)
	require.NoError(e.t, err)
	require.NoError(e.t, e.auditor.FollowRotation(ctx))
	require.EventuallyWithT(e.t, func(t *assert.CollectT) {
		require.NoError(t, e.OperatorClient.RetireKeys(ctx, false))
	}, time.Minute, 10*time.Millisecond)
}

// See journal/bugs/keys/resume-pool-key-after-retirement.md.
func TestResumeKeepsTheKeyOfANewPoolIDAfterARetirement(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	stopFunctions[2]()
	e.loseAndRestore(nil)
	request := protocol.ResumeRequest{AllowsNewPoolID: true}
	expectedKey := coordinatortest.Call(t, e.OperatorClient, protocol.Resume, request).NewPoolKey
	checkpoint := e.getLatestCheckpoint()
	e.runStorageNodeAt(2)
	rotateAndRetire(t, e.OperatorClient)

	e.loseAndRestore(nil)
	for _, request := range []protocol.ResumeRequest{{Checkpoints: []string{checkpoint}}, {}} {
		require.Equal(t, expectedKey, coordinatortest.Call(t, e.OperatorClient, protocol.Resume, request).NewPoolKey)
	}
	verifier, err := e.OperatorClient.Identity.PoolVerifier.WithPoolKey(expectedKey)
	require.NoError(t, err)
	_, err = poollog.OpenCheckpoint(checkpoint, verifier.WithRetiredKeys())
	require.NoError(t, err)
	_, err = poollog.OpenCheckpoint(checkpoint, verifier)
	require.Error(t, err, "the recorded key must stay retired")
}

func TestPoolIDAfterARetirementHasATrustedKey(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	e.completeRotation()
	stopFunctions[2]()
	e.loseAndRestore(nil)
	for range 2 { // The response to the first call may be lost.
		request := protocol.ResumeRequest{AllowsNewPoolID: true, PoolKey: e.OperatorClient.Identity.PoolKey}
		response := coordinatortest.Call(t, e.OperatorClient, protocol.Resume, request)
		verifier, err := pki.NewPoolVerifier(response.NewPoolKey)
		require.NoError(t, err)
		_, err = poollog.OpenCheckpoint(e.getLatestCheckpoint(), verifier)
		require.NoError(t, err)
	}
}

func TestResumeUsesTheOperatorsKeyForAPoolIDFromTheCatalogs(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	backup := e.downloadBackup()
	stopFunctions[2]()
	e.loseAndRestore(nil)
	first := coordinatortest.Call(t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{AllowsNewPoolID: true})
	request := protocol.ResumeRequest{Checkpoints: []string{e.getLatestCheckpoint()}, PoolKey: first.NewPoolKey}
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
	require.Equal(t, first.NewPoolKey, coordinatortest.Call(t, e.OperatorClient, protocol.Resume, request).NewPoolKey)
}

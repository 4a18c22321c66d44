package coordinator_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// See journal/bugs/recovery/delayed-resume-skips-the-checkpoint.md.

// restoreWithoutLastVersion leaves the storage node stopped. request has the checkpoint of the lost version.
func restoreWithoutLastVersion(t *testing.T) (e *exchange, keptVersion int64, request protocol.ResumeRequest) {
	e = startExchange(t, 1, 7)
	e.StartValidators(e.sites, nil)
	kept := e.publishRelease(e.sites[0], "kept")
	stopStorageNode := e.runStorageNode()
	e.getStorageCheckpoint(kept.Version)
	stopStorageNode()
	backup := e.downloadBackup()
	e.publishRelease(e.sites[0], "lost")
	request = protocol.ResumeRequest{Checkpoints: []string{e.getLatestCheckpoint()}}
	e.loseAndRestore(backup)
	return e, kept.Version, request
}

func TestResumeRefusesALostCheckpointAfterTheRestoreHasEnded(t *testing.T) {
	e, keptVersion, request := restoreWithoutLastVersion(t)
	var refusedRequest protocol.ResumeRequest
	require.Equal(t, protocol.CodeConflict, getRefusal(t, e.OperatorClient, protocol.Resume, refusedRequest))
	e.runStorageNode()
	e.getStorageCheckpoint(keptVersion)
	coordinatortest.Call(t, e.OperatorClient, protocol.Resume, refusedRequest)

	for _, request.AllowsNewPoolID = range []bool{false, true} {
		_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Resume, request)
		require.ErrorContains(t, err, "the pool log lacks")
	}
	request = protocol.ResumeRequest{Checkpoints: []string{e.getLatestCheckpoint()}}
	coordinatortest.Call(t, e.OperatorClient, protocol.Resume, request)
}

func TestRepeatedResumeAcceptsTheCheckpointThatChangedThePoolID(t *testing.T) {
	e, _, request := restoreWithoutLastVersion(t)
	e.runStorageNode()
	e.waitForCatchUp()
	request.AllowsNewPoolID = true
	expectedKey := coordinatortest.Call(t, e.OperatorClient, protocol.Resume, request).NewPoolKey
	require.NotEmpty(t, expectedKey)
	require.Equal(t, expectedKey, coordinatortest.Call(t, e.OperatorClient, protocol.Resume, request).NewPoolKey)

	// The entry with the new pool ID has the lost version's number.
	request.AllowsNewPoolID = false
	require.Equal(t, protocol.CodeConflict, getRefusal(t, e.OperatorClient, protocol.Resume, request))
}

func TestDelayedCopyOfARefusedResumeKeepsTheRestore(t *testing.T) {
	t.Parallel()
	for name, hasReplayed := range map[string]bool{"during the replay": false, "after the replay": true} {
		t.Run(name, func(t *testing.T) {
			e, _, _ := restoreWithoutLastVersion(t)
			request := newOrderedRequest(protocol.Resume, protocol.ResumeRequest{})
			if hasReplayed {
				stopStorageNode := e.runStorageNode()
				e.waitForCatchUp()
				e.fetchRevision(request)
				stopStorageNode()
			}
			sendCopy := func() protocol.Code {
				_, err := rpc.RetryTransient(t.Context(), func(context.Context) ([]byte, error) {
					return e.sendAttempt(request)
				})
				return protocol.GetCode(err)
			}
			require.Equal(
				t,
				protocol.CodeConflict,
				getRefusal(t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{}),
			)
			e.runStorageNode()
			e.waitForCatchUp()

			require.Equal(t, protocol.CodeOutdatedRequest, sendCopy())
			require.True(t, e.GetDirectory().IsRestoring)
		})
	}
}

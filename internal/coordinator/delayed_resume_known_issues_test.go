package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/delayed-resume-skips-the-checkpoint.md.
func TestResumeRefusesALostCheckpointAfterADelayedCopyOfARefusedResume(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.StartValidators(e.sites, nil)
	kept := e.publishRelease(e.sites[0], "kept")
	stopStorageNode := e.runStorageNode()
	e.getStorageCheckpoint(kept.Version)
	stopStorageNode()
	backup := e.downloadBackup()
	e.publishRelease(e.sites[0], "lost")
	request := protocol.ResumeRequest{Checkpoints: []string{e.getLatestCheckpoint()}}
	e.loseAndRestore(backup)

	var refusedRequest protocol.ResumeRequest
	require.Equal(t, protocol.CodeConflict, getRefusal(t, e.OperatorClient, protocol.Resume, refusedRequest))
	e.runStorageNode()
	e.getStorageCheckpoint(kept.Version)
	// The route is unordered, so this call equals a delayed copy.
	_, _ = rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Resume, refusedRequest)

	_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Resume, request)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.ErrorContains(t, err, "the pool log lacks") })
}

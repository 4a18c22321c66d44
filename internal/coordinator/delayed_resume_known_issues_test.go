package coordinator_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/recovery/delayed-resume-skips-the-checkpoint.md.
func TestDelayedCopyOfARefusedResumeKeepsTheRestoreBelowClusterVersion4(t *testing.T) {
	t.Parallel()
	e := &exchange{Cluster: coordinatortest.StartAtVersion(t, protocol.ClusterVersion3, 3, 1), t: t}
	backup := e.downloadBackup()
	for _, server := range e.Servers {
		require.Eventually(t, server.HasRecoveredUnderLeader, time.Minute, 10*time.Millisecond)
	}
	e.StopCoordinator(2) // A silent coordinator prevents the upgrade.
	stopStorageNode := e.runStorageNode()
	e.waitForCopiedArchive(0)
	stopStorageNode()
	e.loseAndRestore(backup)
	require.Equal(t, protocol.CodeConflict, getRefusal(t, e.OperatorClient, protocol.Resume, protocol.ResumeRequest{}))
	e.runStorageNode()
	e.waitForCatchUp()

	request := newOrderedRequest(protocol.Resume, protocol.ResumeRequest{})
	_, err := rpc.RetryTransient(t.Context(), func(context.Context) ([]byte, error) { return e.sendAttempt(request) })
	directory := e.GetDirectory()
	require.Equal(t, protocol.ClusterVersion3, directory.ClusterVersion)
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.True(t, directory.IsRestoring, "the delayed copy ended the restore, and returned the error %v", err)
	})
}

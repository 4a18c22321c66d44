package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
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

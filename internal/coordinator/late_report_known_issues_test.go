package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/recovery/late-report-counts-a-lost-archive.md.

// expectLostJoin expects resume to keep the pool ID without the member "later".
func (e *exchange) expectLostJoin() {
	response, err := rpc.CallLeader(e.t.Context(), e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	require.False(e.t, protocol.IsTransient(err), "resume failed without a decision: %v", err)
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

func TestRestoreDetectsALaterNodeThatDoesNotCallBeforeResume(t *testing.T) {
	t.Parallel()
	e, backup := loseThirdArchiveAfterReplacement(t)
	e.restoreAsRelease050(backup)
	e.expectLostJoin()
}

func TestRestoreDetectsALaterNodeOfRelease050(t *testing.T) {
	t.Parallel()
	e, backup := loseThirdArchiveAfterReplacement(t)
	e.restoreAsRelease050(backup)

	// A poll of release 0.5.0 has no Address, so the coordinator cannot ask for the node's directory.
	poll := protocol.ArchiveRequest{Archive: protocol.ArchivePosition{Term: 1, Index: 1}}
	_, err := rpc.Call(t.Context(), e.OpenClient("replacement"), e.Coordinators[0].Address, protocol.PollArchive, poll)
	require.Error(t, err)
	e.expectLostJoin()
}

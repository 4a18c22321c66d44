package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/late-membership-leaves-a-restore-serving.md.
func TestRestoreServesNoMemberAfterALateReportOfANewerMembership(t *testing.T) {
	t.Parallel()
	e, old := rollBackPastReplacement(t, 1)
	e.saveProfileMemberships(0, old)
	e.runStorageNodeAt(0)
	e.loseAndRestore(nil)
	e.waitForCatchUp()
	e.runUnlistedStorageNode("replacement")
	require.Eventually(t, e.Servers[0].HasReportedMemberships, time.Minute, 10*time.Millisecond)

	// The replacement's archive may suspend any member of the restored ledger.
	_, err := rpc.Call(
		t.Context(), e.auditor, e.Coordinators[0].Address, protocol.GetDirectory, protocol.DirectoryRequest{},
	)
	var memberNames []string
	if err == nil {
		memberNames = e.listMemberNames()
	}
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		if err == nil {
			require.Contains(t, memberNames, "later", "the leader authorizes a member with an outdated ledger")
		}
	})
}

package coordinator_test

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// See journal/bugs/recovery/late-membership-leaves-a-restore-serving.md.

// restoreBeforeReplacementStarts replays only the archive of a removed storage node. Its replacement then calls.
// It also returns an operator other than the founding one.
func restoreBeforeReplacementStarts(t *testing.T) (e *exchange, deputy *rpc.Client) {
	e, old := rollBackPastReplacement(t, 1)
	e.saveProfileMemberships(0, old)
	e.runStorageNodeAt(0)
	e.loseAndRestore(nil)
	e.waitForCatchUp()
	deputy = e.JoinMember("deputy", protocol.RoleOperator)
	e.runUnlistedStorageNode("replacement")
	require.Eventually(t, e.Servers[0].HasReportedMemberships, time.Minute, 10*time.Millisecond)
	return e, deputy
}

func TestRestoreServesNoMemberAfterALateReportOfANewerMembership(t *testing.T) {
	t.Parallel()
	e, deputy := restoreBeforeReplacementStarts(t)
	address := e.Coordinators[0].Address

	// The replacement's archive may suspend any member of the restored ledger.
	_, err := rpc.Call(t.Context(), e.auditor, address, protocol.GetDirectory, protocol.DirectoryRequest{})
	require.ErrorContains(t, err, "lists the storage nodes [replacement]")
	_, err = rpc.Call(t.Context(), deputy, address, protocol.Resume, protocol.ResumeRequest{AllowsNewPoolID: true})
	require.ErrorContains(t, err, "lists the storage nodes [replacement]")

	_, err = rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	require.ErrorContains(t, err, "repeat 'cirrus alliance restore'")
	e.loseAndRestore(nil)
	e.waitForCatchUp()
	e.resumeUnderSamePoolID()
	require.Contains(t, e.listMemberNames(), "later")
}

func TestFoundingOperatorCanWaiveALateMembership(t *testing.T) {
	t.Parallel()
	e, deputy := restoreBeforeReplacementStarts(t)

	request := protocol.ResumeRequest{AllowsNewPoolID: true}
	require.NotEmpty(t, coordinatortest.Call(t, e.OperatorClient, protocol.Resume, request).NewPoolKey)
	coordinatortest.Call(t, deputy, protocol.GetDirectory, protocol.DirectoryRequest{})
}

func TestResumeRefusesAnOperatorOnceItFindsANewerMembership(t *testing.T) {
	t.Parallel()
	e, old := rollBackPastReplacement(t, 3)
	current := e.loadProfileMemberships(0)
	for index := range e.Coordinators {
		e.saveProfileMemberships(index, old)
	}
	e.runStorageNodeAt(0)
	e.loseAndRestore(nil)
	e.RestartCoordinator(1)
	e.RestartCoordinator(2)
	e.waitForCatchUp()
	deputy := e.JoinMember("deputy", protocol.RoleOperator)
	leaderIndex := e.FindLeader()
	e.saveProfileMemberships((leaderIndex+1)%len(e.Coordinators), current)

	request := protocol.ResumeRequest{AllowsNewPoolID: true}
	address := e.Coordinators[leaderIndex].Address
	var err error
	require.Eventually(t, func() bool { // An election may intervene.
		if _, err = rpc.Call(t.Context(), deputy, address, protocol.Resume, request); !protocol.IsTransient(err) {
			return true
		}
		refusal := protocol.ConvertError(err)
		address = cmp.Or(refusal.Leader, address)
		return strings.Contains(refusal.Message, "[replacement]")
	}, time.Minute, 10*time.Millisecond)
	require.ErrorContains(t, err, "lists the storage nodes [replacement]")
}

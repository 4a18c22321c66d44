package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestRepeatedRestoreKeepsASuspensionBeforeResume(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	e.JoinMember("suspended", protocol.RoleReader)
	e.restoreWithoutNewestArchive(stopFunctions, func() { e.JoinMember("later", protocol.RoleReader) })
	e.setSuspension("suspended", true)
	e.repeatRestore(nil)
	// Only the newer archive lists this member.
	require.Eventually(t, func() bool { return e.getMember("later").Name != "" }, time.Minute, 10*time.Millisecond)

	require.True(t, e.getMember("suspended").IsSuspended)
	require.Contains(t, e.resumeUnderSamePoolID(), "suspended suspended again")
	e.verifyTrail()
}

func TestRepeatedRestoreKeepsTheOnlyOperatorOfTheArchive(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	deputy := e.JoinMember("deputy", protocol.RoleOperator)
	e.restoreWithoutNewestArchive(stopFunctions, func() {
		suspension := protocol.Suspension{Name: e.Operator, IsSuspended: true, Reason: "test"}
		coordinatortest.Call(t, deputy, protocol.SetSuspension, suspension)
	})
	e.setSuspension("deputy", true)
	e.repeatRestore(nil)
	e.OperatorClient = deputy
	require.Eventually(t, func() bool {
		_, err := rpc.CallLeader(t.Context(), deputy, protocol.GetStatus, protocol.Empty{})
		return err == nil
	}, time.Minute, 10*time.Millisecond)

	require.Contains(t, e.resumeUnderSamePoolID(), "undid the suspension or revocation of deputy")
	require.True(t, e.getMember(e.Operator).IsSuspended)
	e.verifyTrail()
}

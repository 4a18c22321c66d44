package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
)

// See journal/bugs/recovery/resume-revokes-its-caller.md. Resume may succeed or refuse, but the caller must keep its key.
func TestResumeKeepsTheKeyOfItsCaller(t *testing.T) {
	e := startExchange(t, 1, 7)
	second := e.redeemInvitation(e.loseRedemption(), "second")
	t.Logf("Resume returned the code %q", getRefusal(t, second, protocol.Resume, protocol.ResumeRequest{}))

	code := getRefusal(t, second, protocol.ListMembers, protocol.Empty{})
	require.Empty(t, code)
}

// See journal/bugs/recovery/lost-revocation-locks-out-every-operator.md.
func TestLostRevocationOfTheOnlyOperatorNeedsAnotherOperator(t *testing.T) {
	e := startExchange(t, 1, 7)
	backup := e.downloadBackup()
	founder := e.OperatorClient
	invitation := founder.Identity.NewInvitation(founder.Identity.Peer, founder.GetCoordinators())
	invitation.IsRenewal, invitation.ReplacesKey = true, true
	deputy := e.JoinMember("deputy", protocol.RoleOperator)
	coordinatortest.Call(t, deputy, protocol.ReplaceKey, invitation.NewRequest(budget.Budget{}))
	e.copyToStorageNode(0)
	e.deleteArchive()
	e.loseAndRestore(backup)
	e.runStorageNode()

	require.Equal(t, protocol.CodeConflict, getRefusal(t, founder, protocol.Resume, protocol.ResumeRequest{}))
	e.OperatorClient = e.JoinMember("successor", protocol.RoleOperator)
	e.resumeUnderSamePoolID()
	require.Equal(t, protocol.CodeForbidden, getRefusal(t, founder, protocol.ListMembers, protocol.Empty{}))
}

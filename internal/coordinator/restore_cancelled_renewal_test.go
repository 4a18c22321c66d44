package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

// See journal/bugs/keys/repeated-restore-suspends-after-a-cancelled-renewal.md.
func TestRepeatedRestoreSuspendsNoMemberForAnUnredeemedRenewal(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	reader := e.JoinMember("reader", protocol.RoleReader)
	e.restoreWithoutNewestArchive(stopFunctions, func() { e.JoinMember("later", protocol.RoleReader) })
	coordinatortest.Call(t, e.OperatorClient, protocol.Invite, protocol.InviteRequest{
		Peer: reader.Identity.Peer, TokenDigest: ledgertest.MakeDigest("token"), IsRenewal: true,
	})
	coordinatortest.Call(t, e.OperatorClient, protocol.CancelInvitation, "reader")
	e.repeatRestore(nil)
	e.resumeUnderSamePoolID()

	member := e.getMember("reader")
	require.False(t, member.IsSuspended)
}

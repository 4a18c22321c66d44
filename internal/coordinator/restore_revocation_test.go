package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestInvitationsAndKeysCanBeRevokedBeforeResume(t *testing.T) {
	t.Parallel()
	e, _ := startWithArchives(t, 1)
	invitation := e.InviteMember("deputy", protocol.RoleOperator)
	oldClient := e.JoinMember("rekeyed", protocol.RoleOperator)
	e.loseAndRestore(nil)
	e.waitForCatchUp()

	coordinatortest.Call(t, e.OperatorClient, protocol.CancelInvitation, "deputy")
	newClient := e.replaceKey(oldClient.Identity.Peer)
	requireRevocations := func() {
		require.ErrorContains(t, rpc.JoinAlliance(t.Context(), t.TempDir(), invitation, nil), "has expired")
		_, err := rpc.CallLeader(t.Context(), oldClient, protocol.GetStatus, protocol.Empty{})
		require.ErrorContains(t, err, "revoked")
		coordinatortest.Call(t, newClient, protocol.GetStatus, protocol.Empty{})
	}
	requireRevocations()
	e.resumeUnderSamePoolID()
	requireRevocations()
	e.verifyTrail()
}

func TestRepeatedRestoreKeepsACancellationAndARevocationBeforeResume(t *testing.T) {
	for name, usesOwnDisk := range map[string]bool{"own disk": true, "backup": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, stopFunctions := startWithArchives(t, 3)
			invitation := e.InviteMember("deputy", protocol.RoleOperator)
			revoked := e.JoinMember("rekeyed", protocol.RoleOperator)
			backup := e.restoreWithoutNewestArchive(
				stopFunctions,
				func() { e.JoinMember("later", protocol.RoleReader) },
			)
			coordinatortest.Call(t, e.OperatorClient, protocol.CancelInvitation, "deputy")
			request := protocol.InviteRequest{Peer: revoked.Identity.Peer, TokenDigest: ledgertest.MakeDigest("token")}
			coordinatortest.Call(t, e.OperatorClient, protocol.ReplaceKey, request)
			if usesOwnDisk {
				backup = nil
			}
			e.repeatRestore(backup)
			// Only the newer archive lists this member.
			require.Eventually(
				t,
				func() bool { return e.getMember("later").Name != "" },
				time.Minute,
				10*time.Millisecond,
			)

			require.ErrorContains(t, rpc.JoinAlliance(t.Context(), t.TempDir(), invitation, nil), "has expired")
			report := e.resumeUnderSamePoolID()
			require.Contains(t, report, "cancelled the invitation of deputy again")
			require.Contains(t, report, "revoked the key of rekeyed again")
			e.setSuspension("rekeyed", false)
			_, err := rpc.CallLeader(t.Context(), revoked, protocol.GetStatus, protocol.Empty{})
			require.ErrorContains(t, err, "revoked")
			e.verifyTrail()
		})
	}
}

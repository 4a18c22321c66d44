package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// See journal/bugs/recovery/repeated-restore-admits-a-revoked-operators-key.md.
func TestRepeatedRestoreRepeatsNoKeyReplacementOfARevokedKey(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	founder, deputy := e.OperatorClient, e.JoinMember("deputy", protocol.RoleOperator)
	e.restoreWithoutNewestArchive(stopFunctions, func() {
		invitation := founder.Identity.NewInvitation(deputy.Identity.Peer, founder.GetCoordinators())
		invitation.IsRenewal, invitation.ReplacesKey = true, true
		coordinatortest.Call(t, founder, protocol.ReplaceKey, invitation.NewRequest(ledgertest.SiteCap))
	})
	e.OperatorClient = deputy
	e.OperatorClient = e.replaceKey(founder.Identity.Peer)
	coordinatortest.Call(t, e.OperatorClient, protocol.GetStatus, protocol.Empty{})
	e.repeatRestore(nil)
	// An auditor is served only after the replay of the newer archive.
	coordinatortest.Call(t, e.auditor, protocol.GetStatus, protocol.Empty{})

	_, err := rpc.CallLeader(t.Context(), founder, protocol.GetStatus, protocol.Empty{})
	require.NoError(t, err, "a key that the archive revokes has replaced the last operator's key")
}

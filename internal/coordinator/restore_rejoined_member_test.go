package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// See journal/bugs/recovery/repeated-restore-readmits-a-lost-members-key.md.
func TestRejoinInARepeatedRestoreReadmitsNoRevokedKey(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	e.restoreWithoutNewestArchive(stopFunctions, func() { e.JoinMember("later", protocol.RoleReader) })
	revoked := e.JoinMember("deputy", protocol.RoleOperator)
	e.replaceKey(revoked.Identity.Peer)
	e.repeatRestore(nil)
	// CatchUp would record the lost join, but only the resume command calls it.
	require.NoError(t, rpc.JoinAlliance(t.Context(), t.TempDir(), e.InviteMember("deputy", protocol.RoleOperator), nil))

	_, err := rpc.CallLeader(t.Context(), revoked, protocol.GetStatus, protocol.Empty{})
	require.ErrorContains(t, err, "revoked")
}

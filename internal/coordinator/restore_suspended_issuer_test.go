package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestRepeatedRestoreRepeatsNoKeyReplacementOfASuspendedOperator(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	founder, deputy := e.OperatorClient, e.JoinMember("deputy", protocol.RoleOperator)
	e.restoreWithoutNewestArchive(stopFunctions, func() { e.setSuspension("deputy", true) })
	e.OperatorClient = deputy
	e.OperatorClient = e.replaceKey(founder.Identity.Peer)
	coordinatortest.Call(t, e.OperatorClient, protocol.GetStatus, protocol.Empty{})
	e.repeatRestore(nil)
	// An auditor is served only after the replay of the newer archive.
	coordinatortest.Call(t, e.auditor, protocol.GetStatus, protocol.Empty{})

	_, err := rpc.CallLeader(t.Context(), founder, protocol.GetStatus, protocol.Empty{})
	require.NoError(t, err, "an operator that the archive suspends has revoked the last operator's key")
}

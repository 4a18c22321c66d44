package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// See journal/bugs/keys/unrelated-suspension-undoes-a-key-replacement.md.
func TestSuspensionOfAnIdleOperatorUndoesNoKeyReplacement(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	founder := e.OperatorClient.Identity.Peer
	replaceFounderKey := func(deputyName string) {
		e.OperatorClient = e.JoinMember(deputyName, protocol.RoleOperator)
		e.OperatorClient = e.replaceKey(founder)
		coordinatortest.Call(t, e.OperatorClient, protocol.GetStatus, protocol.Empty{})
	}
	replaceFounderKey("first-deputy")
	e.restoreWithoutNewestArchive(stopFunctions, func() { e.setSuspension("first-deputy", true) })
	replaceFounderKey("second-deputy")
	e.repeatRestore(nil)
	// An auditor is served only after the replay of the newer archive.
	coordinatortest.Call(t, e.auditor, protocol.GetStatus, protocol.Empty{})

	_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.GetStatus, protocol.Empty{})
	require.NoError(t, err, "the last operator's current key must stay valid")
}

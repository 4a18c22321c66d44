package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// See journal/bugs/recovery/repeated-restore-admits-only-a-revoked-operator-key.md.
func TestRepeatedRestoreAdmitsTheCurrentKeyOfTheLastOperator(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 3)
	founder := e.OperatorClient.Identity.Peer
	replaceFounderKey := func(deputyName string) {
		e.OperatorClient = e.JoinMember(deputyName, protocol.RoleOperator)
		e.OperatorClient = e.replaceKey(founder)
	}
	replaceFounderKey("first-deputy")
	e.setSuspension("first-deputy", true)
	e.restoreWithoutNewestArchive(stopFunctions, func() { e.JoinMember("later", protocol.RoleReader) })
	replaceFounderKey("second-deputy")
	coordinatortest.Call(t, e.OperatorClient, protocol.GetStatus, protocol.Empty{})
	e.repeatRestore(nil)
	// Before the replay of the newer archive, the ledger still admits the current key.
	coordinatortest.Call(t, e.auditor, protocol.GetStatus, protocol.Empty{})

	_, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.Resume, protocol.ResumeRequest{})
	require.NoError(t, err)
}

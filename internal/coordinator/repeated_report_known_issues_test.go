package coordinator_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

// joinWithNewKey revokes the keys of peer, and returns the client of its new key.
func (e *exchange) joinWithNewKey(peer protocol.Peer, profileName string) *rpc.Client {
	invitation := e.OperatorClient.Identity.NewInvitation(peer, e.OperatorClient.GetCoordinators())
	invitation.IsRenewal, invitation.ReplacesKey = true, true
	coordinatortest.Call(e.t, e.OperatorClient, protocol.ReplaceKey, invitation.NewRequest(budget.Budget{}))
	return e.redeemInvitation(invitation, profileName)
}

// copyDirectoryToStorageNode runs the first storage node until it has the leader's directory, and returns its report.
func (e *exchange) copyDirectoryToStorageNode() []protocol.LostDecision {
	stopStorageNode := e.runStorageNode()
	defer stopStorageNode()
	coordinatortest.Call(e.t, e.OperatorClient, protocol.ListMembers, protocol.Empty{})
	client := e.OpenClient(e.Coordinators[0].Name)
	decisions, err := rpc.RetryTransient(e.t.Context(), func(ctx context.Context) ([]protocol.LostDecision, error) {
		return rpc.Call(ctx, client, e.StorageNodes[0].Address, protocol.ListLostDecisions, protocol.Empty{})
	})
	require.NoError(e.t, err)
	return decisions
}

// See journal/bugs/recovery/stopped-node-repeats-an-earlier-report.md. Neither restore loses a command.
func TestSecondRestoreKeepsAKeyAfterAnEarlierReport(t *testing.T) {
	e := startExchange(t, 1, 7)
	peer := e.JoinMember("reader", protocol.RoleReader).Identity.Peer
	e.joinWithNewKey(peer, "first")
	e.copyDirectoryToStorageNode()
	e.joinWithNewKey(peer, "second")
	e.loseAndRestore(e.downloadBackup())
	require.NotEmpty(t, e.copyDirectoryToStorageNode())
	reader := e.joinWithNewKey(peer, "third")
	e.loseAndRestore(e.downloadBackup())
	e.runStorageNode()
	e.resumeUnderSamePoolID()

	code := getRefusal(t, reader, protocol.GetLatest, protocol.LatestRequest{})
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, code) })
}

// See journal/bugs/recovery/stopped-node-repeats-an-earlier-report.md.
func TestResumeKeepsALiftThatAStoppedNodeMissed(t *testing.T) {
	e := startExchange(t, 1, 7)
	reader := e.JoinMember("reader", protocol.RoleReader)
	backup := e.downloadBackup()
	e.setSuspension("reader", true)
	e.copyDirectoryToStorageNode()
	e.deleteArchive()
	e.loseAndRestore(backup)
	require.NotEmpty(t, e.copyDirectoryToStorageNode())
	e.setSuspension("reader", true)
	e.setSuspension("reader", false)
	e.runStorageNode()
	e.resumeUnderSamePoolID()

	code := getRefusal(t, reader, protocol.GetLatest, protocol.LatestRequest{})
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, code) })
}

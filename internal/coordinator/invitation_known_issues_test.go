package coordinator_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/knownissue"
)

func TestInvitationOutlivesItsCoordinators(t *testing.T) {
	e := startExchange(t, 1, 7)
	e.runStorageNode()
	invitation := e.InviteMember("late", protocol.RoleReader)
	e.replaceFounder("replacement")
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	err := rpc.JoinAlliance(ctx, e.GetProfileDirectory("late"), invitation, nil)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

func TestJoinWithANewKeyCanBeRepeated(t *testing.T) {
	e := startExchange(t, 1, 7)
	reader := e.JoinMember("rekeyed", protocol.RoleReader).Identity
	invitation := e.OperatorClient.Identity.NewInvitation(reader.Peer, e.OperatorClient.GetCoordinators())
	invitation.IsRenewal, invitation.ReplacesKey = true, true
	coordinatortest.Call(t, e.OperatorClient, protocol.ReplaceKey, invitation.NewRequest(budget.Budget{}))
	// The caller is interrupted after this call has saved the certificate.
	require.NoError(t, rpc.JoinAlliance(t.Context(), reader.Directory, invitation, nil))
	err := rpc.JoinAlliance(t.Context(), reader.Directory, invitation, nil)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

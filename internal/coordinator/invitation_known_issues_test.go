package coordinator_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

package health

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

func newObstacle(message string, isConclusive bool, answerCount int) *protocol.Error {
	return &protocol.Error{
		Code: protocol.CodeNotLeader, Message: message,
		IsRecoveryBlocked: true, IsConclusive: isConclusive, AnswerCount: answerCount,
	}
}

// probeRefusingCoordinators starts and probes one coordinator for each of refusals.
func probeRefusingCoordinators(t *testing.T, hasLeader bool, refusals ...*protocol.Error) []Node {
	alliance := rpctest.StartAlliance(t, len(refusals))
	nodes := make([]Node, len(refusals))
	for index, server := range alliance.Coordinators {
		rpc.Handle(server.Router, protocol.GetStatus,
			func(context.Context, protocol.Peer, protocol.Empty) (protocol.Status, error) {
				return protocol.Status{}, refusals[index]
			})
		nodes[index].Address = server.Address
		nodes[index].probeCoordinator(t.Context(), alliance.Operator, hasLeader)
	}
	return nodes
}

func TestBestInformedCoordinatorExplainsTheMissingLeader(t *testing.T) {
	// Each is better informed than the next.
	nodes := probeRefusingCoordinators(t, false,
		newObstacle("declare a lost", true, 5),
		newObstacle("declare a,b lost", true, 4),
		newObstacle("no answer from a,b", false, 6),
		newObstacle("no answer from a,b,c", false, 3),
		protocol.NewError(protocol.CodeNotLeader, "this coordinator is not the leader"))
	for index, expected := range nodes {
		o := &observation{leaderError: errors.New("refused"), nodes: slices.Clone(nodes[index:])}
		for range 2 {
			require.Equal(t, "no leader answers: "+expected.Detail, o.describeMissingLeader())
			slices.Reverse(o.nodes)
		}
	}
}

func TestCoordinatorThatCannotFollowTheLeaderGivesItsReason(t *testing.T) {
	report := Report{Status: new(protocol.Status), Nodes: probeRefusingCoordinators(t, true,
		newObstacle("move the data directory", true, 0), newObstacle("run restore", false, 1))}
	require.ErrorContains(t, report.CheckNodes(), "move the data directory")
	require.NotContains(t, report.CheckNodes().Error(), "run restore")
	require.Equal(t, stateUnavailable, report.Nodes[1].State)
}

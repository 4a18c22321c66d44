package health

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

func TestRefusalOfTheLeaderIsReported(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 3)
	o := &observation{leaderError: errors.New("refused")}
	for index, server := range alliance.Coordinators {
		refusal := protocol.NewError(protocol.CodeNotLeader, "this follower is not the leading coordinator")
		if index == 1 {
			refusal = protocol.NewError(protocol.CodeNotReady, "run restore")
		}
		rpc.Handle(server.Router, protocol.GetStatus,
			func(context.Context, protocol.Peer, protocol.Empty) (protocol.Status, error) {
				return protocol.Status{}, refusal
			})
		var node Node
		node.Address = server.Address
		node.probeCoordinator(t.Context(), alliance.Operator, false)
		o.nodes = append(o.nodes, node)
	}
	require.Equal(t, stateRefusing, o.nodes[1].State)
	require.Contains(t, o.describeMissingLeader(), "run restore")
}

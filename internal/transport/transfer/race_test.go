package transfer

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

// A cache forwards a call over the link that its downloads share, and sends nothing meanwhile.
func TestStalledCallDemotesACacheOnlyForCalls(t *testing.T) {
	client := rpctest.StartAlliance(t, 1).Operator
	client.Identity.Cache = "cache.invalid:1"
	for _, isCall := range []bool{true, false} {
		nodes := NewNodes(client)
		defer nodes.Close()
		nodes.SetAddresses([]string{"storage.invalid:1"})
		fileRoute, callRoute := nodes.routeRead(nodes.clientKey), nodes.routeRead(nodes.clientKey)
		callRoute.isCall = true
		route := fileRoute
		if isCall {
			route = callRoute
		}
		_, err := runWithFailover(t.Context(), nodes, route, func(ctx context.Context, current *attempt) (any, error) {
			if current.address != client.Identity.Cache {
				return nil, nil
			}
			current.stallTimer.Reset(time.Millisecond)
			<-ctx.Done()
			return nil, protocol.NewError(protocol.CodeUnavailable, "%v", context.Cause(ctx))
		})
		require.NoError(t, err)
		require.NotEqual(t, client.Identity.Cache, nodes.rankAddresses(callRoute)[0])
		require.Equal(t, isCall, nodes.rankAddresses(fileRoute)[0] == client.Identity.Cache)
	}
}

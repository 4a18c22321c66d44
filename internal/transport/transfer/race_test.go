package transfer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
	"cirrus.example/cirrus/test/knownissue"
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

func TestSlowDownloadIsHedgedAtAnotherNode(t *testing.T) {
	client := rpctest.StartAlliance(t, 1).Operator
	synctest.Test(t, func(t *testing.T) {
		const slowAddress, fastAddress, chunkCount = "slow.invalid:1", "fast.invalid:1", 100
		chunkTimes := map[string]time.Duration{slowAddress: time.Second, fastAddress: time.Millisecond}
		readChunks := func(ctx context.Context, current *attempt) (any, error) {
			err := current.start()
			for index := 0; index < chunkCount && err == nil; index++ {
				current.reportDownloadProgress()
				err = rpc.Sleep(ctx, chunkTimes[current.address])
			}
			return nil, err
		}
		nodes := NewNodes(client)
		measureDownload := func(addresses ...string) time.Duration {
			r, startTime := newRace(nodes, nodes.routeRead(nodes.clientKey)), time.Now()
			r.remaining = addresses
			_, err := runAttempts(t.Context(), r, readChunks)
			require.NoError(t, err)
			return time.Since(startTime)
		}
		for range latencyWindowSize {
			measureDownload(fastAddress, slowAddress)
		}
		duration := measureDownload(slowAddress, fastAddress)
		knownissue.ExpectFailure(t, func(t require.TestingT) {
			require.Less(t, duration, chunkCount*chunkTimes[slowAddress]/2)
		})
	})
}

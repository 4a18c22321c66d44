package transfer

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
	"cirrus.example/cirrus/test/slowtest"
)

// startScriptedNode returns the client of a node that answers its requests with handlers, in order.
func startScriptedNode(t *testing.T, method string, route protocol.Route, handlers ...rpc.RouteHandler) *Nodes {
	alliance := rpctest.StartAlliance(t, 1)
	var requestCount atomic.Int64
	alliance.StorageNodes[0].Router.HandleRoute(
		method,
		route,
		func(writer http.ResponseWriter, request *http.Request, peer protocol.Peer) error {
			return handlers[min(int(requestCount.Add(1)), len(handlers))-1](writer, request, peer)
		},
	)
	nodes := NewNodes(alliance.Operator)
	nodes.SetAddresses([]string{alliance.StorageNodes[0].Address})
	return nodes
}

func newFailingHandler(code protocol.Code) rpc.RouteHandler {
	return func(_ http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
		_, err := io.Copy(io.Discard, request.Body)
		return errors.Join(err, protocol.NewError(code, "scripted failure"))
	}
}

func TestRefusalAfterALostAcknowledgementLeavesTheOutcomeUnknown(t *testing.T) {
	route := protocol.Route{Path: protocol.UploadRoute.Path, Roles: []protocol.Role{protocol.RoleOperator}}
	for _, codes := range []struct{ first, second, expected protocol.Code }{
		{protocol.CodeOutcomeUnknown, protocol.CodeForbidden, protocol.CodeOutcomeUnknown},
		{protocol.CodeOutcomeUnknown, protocol.CodeNotReady, protocol.CodeOutcomeUnknown},
		{protocol.CodeOutcomeUnknown, protocol.CodeOverQuota, protocol.CodeOutcomeUnknown},
		{protocol.CodeOutcomeUnknown, protocol.CodeConflict, protocol.CodeConflict},
		{protocol.CodeUnavailable, protocol.CodeForbidden, protocol.CodeForbidden},
	} {
		nodes := startScriptedNode(
			t,
			http.MethodPost,
			route,
			newFailingHandler(codes.first),
			newFailingHandler(codes.second),
		)
		_, err := nodes.UploadBatch(t.Context(), protocol.Signed[protocol.Manifest]{}, []byte("content"))
		require.Equal(t, codes.expected, protocol.GetCode(err), "%+v: %v", codes, err)
	}
}

func TestQueuedUploadTakesTheFirstPermitOfThreeNodes(t *testing.T) {
	alliance := rpctest.StartAlliance(t, 5)
	route := protocol.Route{Path: protocol.UploadRoute.Path, Roles: []protocol.Role{protocol.RoleOperator}}
	var requestCount, permitCount, receiptCount atomic.Int64
	handleUpload := func(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
		assert.Equal(t, "2.500", request.Header.Get(protocol.RateHeader))
		isGranted := requestCount.Add(1) == maxQueuedAttemptCount
		for index := 0; !isGranted || index < 10; index++ {
			writer.WriteHeader(http.StatusProcessing)
			if err := rpc.Sleep(request.Context(), 10*time.Millisecond); err != nil {
				return err
			}
		}
		_, err := io.Copy(io.Discard, request.Body)
		writer.WriteHeader(protocol.StatusUploadReceived)
		writer.Header().Set(protocol.OverShareHeader, "1")
		rpc.WriteResponse(writer, request, protocol.Release{Sequence: 1})
		return err
	}
	nodes := NewNodes(alliance.Operator)
	var addresses []string
	for _, server := range alliance.StorageNodes {
		addresses = append(addresses, server.Address)
		server.Router.HandleRoute(http.MethodPost, route, handleUpload)
	}
	nodes.SetAddresses(addresses)
	nodes.uploadStarts.minDelay = time.Minute
	flow := &UploadFlow{Rate: 2.5, OnPermit: func() { permitCount.Add(1) }, OnReceipt: func() { receiptCount.Add(1) }}
	_, err := nodes.UploadBatch(
		WithUploadFlow(t.Context(), flow),
		protocol.Signed[protocol.Manifest]{},
		[]byte("content"),
	)
	require.NoError(t, err)
	require.Equal(
		t,
		[]int64{maxQueuedAttemptCount, 1, 1},
		[]int64{requestCount.Load(), permitCount.Load(), receiptCount.Load()},
	)
	require.True(t, flow.IsOverShare.Load())
	require.False(t, flow.IsQueued.Load())
	require.Empty(t, nodes.demotedUntil, "a busy node has not failed")
}

// startStallingNodes returns a client of five nodes. The first two in the order of the test's upload
// never answer, after they have read readSize bytes of the body. stalledNodes holds the addresses
// of those that have come that far.
func startStallingNodes(t *testing.T, readSize int64) (nodes *Nodes, stalledNodes *sync.Map, bodyCount *atomic.Int64) {
	alliance := rpctest.StartAlliance(t, 5)
	nodes = NewNodes(alliance.Operator)
	var addresses []string
	for _, server := range alliance.StorageNodes {
		addresses = append(addresses, server.Address)
	}
	nodes.SetAddresses(addresses)
	stalledNodes = new(sync.Map)
	order := nodes.rankAddresses(routing{key: computeReleaseKey("", "")})
	route := protocol.Route{Path: protocol.UploadRoute.Path, Roles: []protocol.Role{protocol.RoleOperator}}
	bodyCount = new(atomic.Int64)
	for _, server := range alliance.StorageNodes {
		server.Router.HandleRoute(
			http.MethodPost,
			route,
			func(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
				if slices.Index(order, server.Address) < 2 {
					if _, err := io.CopyN(io.Discard, request.Body, readSize); err == nil {
						stalledNodes.Store(server.Address, nil)
					}
					<-t.Context().Done()
					return nil
				}
				if _, err := io.Copy(io.Discard, request.Body); err != nil {
					return err
				}
				bodyCount.Add(1)
				rpc.WriteResponse(writer, request, protocol.Release{Sequence: 1})
				return nil
			},
		)
	}
	return nodes, stalledNodes, bodyCount
}

func TestUploadDoesNotWaitForNodesThatAreCutOff(t *testing.T) {
	slowtest.SkipIfShort(t)
	content := make([]byte, 16<<20)
	for name, readSize := range map[string]int{"before the body": 0, "during the body": 1, "after the body": len(content)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes, stalledNodes, bodyCount := startStallingNodes(t, int64(readSize))
			// Without a hedge, an attempt that has begun to send would outlast this timeout.
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			release, err := nodes.UploadBatch(ctx, protocol.Signed[protocol.Manifest]{}, content)
			require.NoError(t, err)
			require.EqualValues(t, 1, release.Sequence)
			require.Positive(t, bodyCount.Load())
			// On a slow machine, the first node may cancel the hedge to the second before that stalls.
			require.NotEmpty(t, nodes.demotedUntil)
			for address := range stalledNodes.Range {
				require.Contains(t, nodes.demotedUntil, address)
			}
		})
	}
}

// The first node has the batch, and may register it, when the second one refuses.
func TestRefusalOfAHedgeDoesNotHideTheFirstAcknowledgement(t *testing.T) {
	client := rpctest.StartAlliance(t, 1).Operator
	synctest.Test(t, func(t *testing.T) {
		nodes := NewNodes(client)
		nodes.SetAddresses([]string{"first.invalid:1", "second.invalid:1"})
		u := &upload{flow: &UploadFlow{OnPermit: func() {}, OnReceipt: func() {}}}
		var requestCount atomic.Int64
		refused := make(chan struct{})
		send := func(ctx context.Context, current *attempt) (protocol.Release, error) {
			if requestCount.Add(1) == 2 {
				close(refused)
				return protocol.Release{}, protocol.NewError(protocol.CodeOverQuota, "scripted failure")
			}
			u.newTrace(current).Got100Continue()
			<-refused
			return protocol.Release{Sequence: 1}, rpc.Sleep(ctx, 100*time.Millisecond)
		}
		release, err := runWithFailover(t.Context(), nodes, nodes.routeUpload(nodes.clientKey, 1), send)
		require.NoError(t, err)
		require.EqualValues(t, 1, release.Sequence)
	})
}

func TestHedgeDelayFollowsTheMedianAndIgnoresOutliers(t *testing.T) {
	window := latencyWindow{minDelay: time.Second}
	for _, latency := range []time.Duration{time.Millisecond, time.Minute, time.Millisecond} {
		window.addSample(latency)
	}
	require.Equal(t, time.Second, window.getHedgeDelay())
	for range latencyWindowSize {
		window.addSample(time.Second)
	}
	require.Equal(t, hedgeFactor*time.Second, window.getHedgeDelay())
}

func TestBodyIsSentAgainOnlyOnceItsNodeStopsReportingThatItIsBusy(t *testing.T) {
	client := rpctest.StartAlliance(t, 1).Operator
	synctest.Test(t, func(t *testing.T) {
		const reportCount, reportInterval = 60, 20 * time.Millisecond
		nodes := NewNodes(client)
		nodes.SetAddresses([]string{"first.invalid:1", "second.invalid:1"})
		u := &upload{flow: &UploadFlow{OnPermit: func() {}, OnReceipt: func() {}}}
		var requestCount atomic.Int64
		startTime := time.Now()
		send := func(ctx context.Context, current *attempt) (time.Duration, error) {
			trace := u.newTrace(current)
			trace.Got100Continue()
			if requestCount.Add(1) > 1 {
				return time.Since(startTime), nil
			}
			for range reportCount {
				time.Sleep(reportInterval)
				assert.NoError(t, trace.Got1xxResponse(http.StatusProcessing, nil))
			}
			<-ctx.Done()
			return 0, ctx.Err()
		}
		hedgeDelay, err := runWithFailover(t.Context(), nodes, nodes.routeUpload(nodes.clientKey, 1), send)
		require.NoError(t, err)
		require.Equal(t, reportCount*reportInterval+protocol.UploadProgressValidity, hedgeDelay)
		require.EqualValues(t, 2, requestCount.Load())
	})
}

func TestTheWaitOfAnOutageDoesNotDelayLaterHedges(t *testing.T) {
	route := protocol.Route{Path: protocol.UploadRoute.Path, Roles: []protocol.Role{protocol.RoleOperator}}
	stall := func(http.ResponseWriter, *http.Request, protocol.Peer) error {
		time.Sleep(initialStallTimeout + initialStallTimeout/2)
		return protocol.NewError(protocol.CodeUnavailable, "scripted stall")
	}
	acknowledge := func(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
		_, err := io.Copy(io.Discard, request.Body)
		rpc.WriteResponse(writer, request, protocol.Release{Sequence: 1})
		return err
	}
	nodes := startScriptedNode(t, http.MethodPost, route, stall, acknowledge)
	for expectedSampleCount := range 2 {
		_, err := nodes.UploadBatch(t.Context(), protocol.Signed[protocol.Manifest]{}, []byte("content"))
		require.NoError(t, err)
		require.Len(t, nodes.uploadStarts.samples, expectedSampleCount)
	}
}

func TestUploadIsInvalidOnlyIfMostNodesSaySo(t *testing.T) {
	route := protocol.Route{Path: protocol.UploadRoute.Path, Roles: []protocol.Role{protocol.RoleOperator}}
	for refusalCount, expected := range map[int64]protocol.Code{2: "", 3: protocol.CodeInvalid} {
		alliance := rpctest.StartAlliance(t, 5)
		var requestCount atomic.Int64
		var addresses []string
		for _, server := range alliance.StorageNodes {
			addresses = append(addresses, server.Address)
			server.Router.HandleRoute(http.MethodPost, route,
				func(writer http.ResponseWriter, request *http.Request, peer protocol.Peer) error {
					if requestCount.Add(1) <= refusalCount {
						return newFailingHandler(protocol.CodeInvalid)(writer, request, peer)
					}
					rpc.WriteResponse(writer, request, protocol.Release{Sequence: 1})
					return nil
				})
		}
		nodes := NewNodes(alliance.Operator)
		nodes.SetAddresses(addresses)
		nodes.routeUpload(nodes.clientKey, len("content")).finishLatencies.minDelay = time.Minute
		nodes.uploadStarts.minDelay = time.Minute
		_, err := nodes.UploadBatch(t.Context(), protocol.Signed[protocol.Manifest]{}, []byte("content"))
		require.Equal(t, expected, protocol.GetCode(err))
		require.EqualValues(t, 3, requestCount.Load())
	}
}

package transfer

import (
	"context"
	"io"
	"net/http"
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
)

func newLimitedFlow(limit *LateUploadLimit, requestTime time.Time) *UploadFlow {
	return &UploadFlow{
		OnPermit: func() {}, OnReceipt: func() {}, OnDeferral: func() {}, LateLimit: limit, RequestTime: requestTime,
	}
}

// runLimitedUploads starts uploadCount uploads to one node, and returns the function that waits for their errors.
func runLimitedUploads(
	ctx context.Context, client *rpc.Client, uploadCount int,
	send func(context.Context, *attempt) (protocol.Release, error),
) (waitForErrors func() []error) {
	nodes, limit := NewNodes(client), new(LateUploadLimit)
	nodes.SetAddresses([]string{"node.invalid:1"})
	var uploads sync.WaitGroup
	failures := make([]error, uploadCount)
	for index := range uploadCount {
		uploads.Go(func() {
			u := &upload{flow: newLimitedFlow(limit, time.Now())}
			_, failures[index] = u.runWithinLateLimit(ctx, newRace(nodes, nodes.routeUpload(nodes.clientKey, 1)), send)
		})
	}
	return func() []error {
		uploads.Wait()
		return failures
	}
}

func TestBacklogOfAPartitionStartsWithOneUploadAndDoubles(t *testing.T) {
	client := rpctest.StartAlliance(t, 1).Operator
	synctest.Test(t, func(t *testing.T) {
		const latency = 100 * time.Millisecond
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		healed := make(chan struct{})
		var activeCount atomic.Int64
		waitForErrors := runLimitedUploads(
			ctx,
			client,
			32,
			func(ctx context.Context, _ *attempt) (protocol.Release, error) {
				activeCount.Add(1)
				defer activeCount.Add(-1)
				select {
				case <-healed:
					return protocol.Release{}, rpc.Sleep(ctx, latency)
				case <-ctx.Done():
					return protocol.Release{}, protocol.NewError(protocol.CodeUnavailable, "scripted silence")
				}
			},
		)
		time.Sleep(40 * time.Second)
		close(healed)
		time.Sleep(latency / 2)
		for _, expected := range []int{1, 2, 4, maxLateUploadCount, maxLateUploadCount} {
			assert.EqualValues(t, expected, activeCount.Load())
			time.Sleep(latency)
		}
		require.Equal(t, make([]error, 32), waitForErrors())
	})
}

func TestLateUploadsOutlastASlowNodeAndReportASilentOne(t *testing.T) {
	client := rpctest.StartAlliance(t, 1).Operator
	for latency, isAcknowledged := range map[time.Duration]bool{10 * time.Second: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			send := func(ctx context.Context, _ *attempt) (protocol.Release, error) {
				if rpc.Sleep(ctx, latency) != nil {
					return protocol.Release{}, protocol.NewError(protocol.CodeUnavailable, "scripted silence")
				}
				return protocol.Release{}, nil
			}
			for _, err := range runLimitedUploads(ctx, client, 8, send)() {
				if isAcknowledged {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, "scripted silence")
				}
			}
		})
	}
}

func acknowledgeUpload(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
	_, err := io.Copy(io.Discard, request.Body)
	rpc.WriteResponse(writer, request, protocol.Release{Sequence: 1})
	return err
}

var operatorUploadRoute = protocol.Route{Path: protocol.UploadRoute.Path, Roles: []protocol.Role{protocol.RoleOperator}}

func TestOnlyALateUploadIsMarked(t *testing.T) {
	for age, expected := range map[time.Duration]string{-time.Hour: "", protocol.LateUploadAge: "1"} {
		nodes := startScriptedNode(t, http.MethodPost, operatorUploadRoute,
			func(writer http.ResponseWriter, request *http.Request, peer protocol.Peer) error {
				assert.Equal(t, expected, request.Header.Get(protocol.LateHeader))
				return acknowledgeUpload(writer, request, peer)
			})
		ctx := WithUploadFlow(t.Context(), newLimitedFlow(new(LateUploadLimit), time.Now().Add(-age)))
		_, err := nodes.UploadBatch(ctx, protocol.Signed[protocol.Manifest]{}, []byte("content"))
		require.NoError(t, err)
	}
}

func TestOnlyAFailureWithTheBodySentPausesEarlyBodies(t *testing.T) {
	refuseHead := func(http.ResponseWriter, *http.Request, protocol.Peer) error {
		return protocol.NewError(protocol.CodeUnavailable, "scripted failure")
	}
	for isBodySent, first := range map[bool]rpc.RouteHandler{
		false: refuseHead, true: newFailingHandler(protocol.CodeUnavailable),
	} {
		nodes := startScriptedNode(t, http.MethodPost, operatorUploadRoute, first, acknowledgeUpload)
		// A recent pause keeps the body back, whatever round trip a loaded machine measures.
		pauseTime := new(time.Now().Add(time.Hour))
		nodes.uploadDelayTime.Store(pauseTime)
		_, err := nodes.UploadBatch(t.Context(), protocol.Signed[protocol.Manifest]{}, []byte("content"))
		require.NoError(t, err)
		require.Equal(t, isBodySent, nodes.uploadDelayTime.Load() != pauseTime)
	}
}

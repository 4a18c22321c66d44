package rpc_test

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

func TestIdleTimeoutEndsACallWithoutProgress(t *testing.T) {
	for name, handler := range map[string]http.HandlerFunc{
		"no response": func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
		"stalled response": func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.WriteString(writer, "prefix")
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
		},
		"repeated errors": func(writer http.ResponseWriter, _ *http.Request) {
			rpc.WriteError(writer, protocol.NewError(protocol.CodeNotLeader, "no leader"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			alliance := rpctest.StartAlliance(t, 1)
			alliance.Coordinators[0].Router.Handle(protocol.GetLatest.Path, handler)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			defer time.AfterFunc(rpc.RetryTimeout/2, cancel).Stop()
			_, err := rpc.CallLeaderWithIdleTimeout(
				ctx, alliance.Operator, protocol.GetLatest, protocol.LatestRequest{}, 500*time.Millisecond)
			require.True(t, protocol.IsTransient(err), err)
			require.NoError(t, ctx.Err())
		})
	}
}

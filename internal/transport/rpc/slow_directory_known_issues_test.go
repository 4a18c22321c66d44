package rpc_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

// See journal/bugs/keys/member-directory-over-a-slow-link.md.
func TestMemberGetsTheDirectoryOverASlowLink(t *testing.T) {
	if testing.Short() {
		t.Skip("the response takes 8 s")
	}
	t.Parallel()
	alliance := rpctest.StartAlliance(t, 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var requestCount atomic.Int64
	alliance.Coordinators[0].Router.HandleFunc(protocol.GetDirectory.Path,
		func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) > 1 {
				cancel() // The client has abandoned a response that was still arriving.
				return
			}
			rpctest.WriteSlowResponse(writer, request, protocol.Directory{Revision: 1}, 4*protocol.PollTimeout)
		})
	_, err := alliance.Operator.GetDirectory(ctx, 0)
	require.NoError(t, err)
}

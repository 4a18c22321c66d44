package coordinator_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestRestoreNamesADeadNodeWhileAnArchiveReadStalls(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startCoordinatorsWithArchives(t, 1, 3)
	end := e.getArchiveEnd(2)
	require.False(t, end.IsZero())
	stopFunctions[1]()
	stopFunctions[2]()

	// A node with a stalled disk still reports its archive's end, which is in memory.
	router := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	rpc.Handle(router, protocol.GetArchivePosition,
		func(context.Context, protocol.Peer, protocol.Empty) (protocol.ArchivePosition, error) {
			return end, nil
		})
	router.Handle(protocol.ArchiveRoute.Path, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		<-request.Context().Done()
	}))
	listener, tlsConfig := e.TakeStorageListener(2), e.OpenClient("storage-3").Identity.NewServerTLSConfig()
	serveError := make(chan error, 1)
	go func() { serveError <- rpc.Serve(t.Context(), listener, tlsConfig, router) }()
	t.Cleanup(func() { require.NoError(t, <-serveError) })

	e.loseAndRestore(nil)
	status, err := rpc.CallLeader(t.Context(), e.OperatorClient, protocol.CatchUp, protocol.CatchUpRequest{})
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(status.Problems), "storage-2")
}

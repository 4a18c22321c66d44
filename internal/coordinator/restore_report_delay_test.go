package coordinator_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// See journal/bugs/recovery/removed-nodes-form-a-restore-quorum.md. The delay has only a lower bound, which a slow machine meets too.
func TestRestoreGivesUnlistedStorageNodesASecondToCall(t *testing.T) {
	t.Parallel()
	e, stopFunctions := startWithArchives(t, 1)
	stopFunctions[0]()
	e.StopCoordinator(0)
	require.NoError(t, coordinator.RestoreLedger(t.Context(), e.GetProfileDirectory(e.Coordinators[0].Name), nil))

	// The only listed node answers every call at once, so nothing else delays the comparison of its archive.
	var comparisonTime atomic.Pointer[time.Time]
	router := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	rpc.Handle(router, protocol.GetArchivePosition,
		func(context.Context, protocol.Peer, protocol.Empty) (protocol.ArchivePosition, error) {
			comparisonTime.CompareAndSwap(nil, new(time.Now()))
			return protocol.ArchivePosition{}, nil
		})
	listener, tlsConfig := e.TakeStorageListener(0), e.OpenClient(e.StorageNodes[0].Name).Identity.NewServerTLSConfig()
	serveError := make(chan error, 1)
	go func() { serveError <- rpc.Serve(t.Context(), listener, tlsConfig, router) }()
	t.Cleanup(func() { require.NoError(t, <-serveError) })

	startTime := time.Now()
	e.RestartCoordinator(0)
	require.Eventually(t, func() bool { return comparisonTime.Load() != nil }, time.Minute, 10*time.Millisecond)
	require.GreaterOrEqual(t, comparisonTime.Load().Sub(startTime), time.Second)
}

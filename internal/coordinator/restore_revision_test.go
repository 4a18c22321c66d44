package coordinator_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// serveNodeDirectory scripts the first storage node. It has no archive, and fails the first two calls for
// directory: that of fetchMemberships, and the first of raiseRevisionAboveNodes.
func (e *exchange) serveNodeDirectory(directory *protocol.Directory) {
	router := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	rpc.Handle(router, protocol.GetArchivePosition,
		func(context.Context, protocol.Peer, protocol.Empty) (protocol.ArchivePosition, error) {
			return protocol.ArchivePosition{}, nil
		})
	rpc.Handle(router, protocol.GetCatalogChanges,
		func(context.Context, protocol.Peer, protocol.CatalogRequest) (protocol.CatalogChanges, error) {
			return protocol.CatalogChanges{}, nil
		})
	var callCount atomic.Int64
	rpc.Handle(router, protocol.GetNodeDirectory,
		func(_ context.Context, _ protocol.Peer, request protocol.DirectoryRequest) (protocol.Directory, error) {
			if callCount.Add(1) <= 2 {
				return protocol.Directory{}, protocol.NewError(protocol.CodeUnavailable, "scripted failure")
			}
			return directory.CopyIfNewer(request), nil
		})
	config := e.OpenClient(e.StorageNodes[0].Name).Identity.NewServerTLSConfig()
	listener := e.TakeStorageListener(0)
	serveError := make(chan error, 1)
	go func() { serveError <- rpc.Serve(e.t.Context(), listener, config, router) }()
	e.t.Cleanup(func() { require.NoError(e.t, <-serveError) })
}

// See journal/bugs/recovery/restore-on-another-host-lowers-directory-revision.md.
func TestRestoreContinuesAboveTheSignedDirectoryOfAStorageNode(t *testing.T) {
	for name, isSigned := range map[string]bool{"signed": true, "invalid signature": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, stopFunctions := startWithArchives(t, 1)
			client := e.OpenClient(e.Coordinators[0].Name)
			address := e.StorageNodes[0].Address
			directory, err := rpc.Call(
				t.Context(),
				client,
				address,
				protocol.GetNodeDirectory,
				protocol.DirectoryRequest{},
			)
			require.NoError(t, err)
			require.NoError(t, client.Identity.VerifyDirectory(&directory))
			directory.Revision = uint64(time.Now().Add(time.Hour).UnixMilli())
			if isSigned {
				directory.Signatures, err = client.Identity.SignDirectory(directory.ComputeDigest())
				require.NoError(t, err)
			}
			backup := e.downloadBackup()
			stopFunctions[0]()
			e.serveNodeDirectory(&directory)
			e.loseAndRestore(backup)
			// The coordinator refuses this call until the roll forward has finished.
			require.Eventually(t, func() bool {
				_, err := rpc.CallLeader(t.Context(), e.auditor, protocol.GetDirectory, protocol.DirectoryRequest{})
				return err == nil
			}, time.Minute, 10*time.Millisecond)

			require.Equal(t, isSigned, e.GetDirectory().Revision > directory.Revision)
		})
	}
}

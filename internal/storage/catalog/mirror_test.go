package catalog

import (
	"context"
	"io"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/membership"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
	"cirrus.example/cirrus/test/slowtest"
)

// openTestCatalog returns an empty catalog, whose leader and peers do not serve changes yet.
func openTestCatalog(t *testing.T) (*Catalog, rpctest.Alliance) {
	t.Parallel()
	alliance := rpctest.StartAlliance(t, 2)
	directory := protocol.Directory{Revision: 1}
	for _, peer := range alliance.StorageNodes {
		directory.StorageNodes = append(directory.StorageNodes, protocol.Node{Address: peer.Address})
	}
	for _, server := range alliance.Coordinators {
		rpc.Handle(server.Router, protocol.GetDirectory,
			func(context.Context, protocol.Peer, protocol.DirectoryRequest) (protocol.Directory, error) {
				return directory, nil
			})
	}
	members := membership.NewTracker(alliance.Operator, filepath.Join(t.TempDir(), "directory"))
	require.Eventually(t, func() bool { return members.Refresh(t.Context()) == nil }, time.Minute, time.Millisecond)
	catalog, err := Open(t.TempDir(), alliance.Operator, members, func(protocol.Attempt) {})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, catalog.Close()) })
	return catalog, alliance
}

func runCatalog(t *testing.T, catalog *Catalog) {
	var follower sync.WaitGroup
	follower.Go(func() { catalog.Run(t.Context()) })
	t.Cleanup(follower.Wait)
}

// serveSlowPage sends layoutCount layouts to an empty catalog, which takes duration.
func serveSlowPage(server rpctest.Server, layoutCount uint64, duration time.Duration) {
	var page protocol.CatalogChanges
	for index := range layoutCount {
		page.Layouts = append(page.Layouts, protocol.Layout{Revision: index + 1, DataShardCount: 1})
	}
	server.Router.HandleFunc(protocol.GetCatalogChanges.Path, func(writer http.ResponseWriter, request *http.Request) {
		var position protocol.CatalogRequest
		if body, err := io.ReadAll(request.Body); err != nil || codec.Unmarshal(body, &position) != nil {
			return
		}
		if position.LayoutRevision == 0 {
			rpctest.WriteSlowResponse(writer, request, page, duration)
		} else {
			rpc.WriteResponse(writer, request, protocol.CatalogChanges{})
		}
	})
}

func hasLayouts(catalog *Catalog) bool {
	position, err := catalog.GetPosition()
	return err == nil && position.LayoutRevision > 0
}

func TestCatalogCopiesASlowPageFromTheLeader(t *testing.T) {
	slowtest.SkipIfShort(t)
	catalog, alliance := openTestCatalog(t)
	for _, server := range alliance.Coordinators {
		serveSlowPage(server, 1, 2*followTimeout)
	}
	runCatalog(t, catalog)
	require.Eventually(t, func() bool { return catalog.IsLagging() && !hasLayouts(catalog) }, time.Minute, pollInterval)
	require.Eventually(t, func() bool { return hasLayouts(catalog) && !catalog.IsLagging() }, time.Minute, pollInterval)
}

func TestCatalogCopiesASlowPageFromAPeer(t *testing.T) {
	slowtest.SkipIfShort(t)
	catalog, alliance := openTestCatalog(t)
	serveSlowPage(alliance.StorageNodes[0], 1, 3*syncTimeout)
	runCatalog(t, catalog)
	require.Eventually(t, func() bool { return hasLayouts(catalog) }, time.Minute, pollInterval)
}

func TestCatalogAbandonsASlowPeerOnceAnotherSourceAdvancesIt(t *testing.T) {
	catalog, alliance := openTestCatalog(t)
	serveSlowPage(alliance.StorageNodes[0], 1000, time.Hour)
	changes := protocol.CatalogChanges{Layouts: []protocol.Layout{{Revision: 1, DataShardCount: 1}}}
	require.NoError(t, catalog.applyChanges(protocol.CatalogRequest{}, &changes))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := catalog.fetchFromPeer(ctx, alliance.StorageNodes[0].Address, protocol.CatalogRequest{})
	require.Error(t, err)
	require.NoError(t, ctx.Err())
}

func TestCatalogCopiesFromAFollowerWhileTheLeaderIsBusy(t *testing.T) {
	catalog, alliance := openTestCatalog(t)
	client, err := rpc.OpenClient(filepath.Join(filepath.Dir(alliance.Operator.Identity.Directory), "storage-1"))
	require.NoError(t, err)
	defer client.Close()
	catalog.client = client
	leader, follower := alliance.Coordinators[0], alliance.Coordinators[1]
	for _, server := range alliance.Coordinators {
		rpc.Handle(
			server.Router,
			protocol.WatchLeader,
			func(context.Context, protocol.Peer, protocol.Leader) (protocol.Leader, error) {
				return protocol.Leader{Address: leader.Address}, nil
			},
		)
	}
	rpc.Handle(follower.Router, protocol.GetRelayedChanges,
		func(_ context.Context, _ protocol.Peer, request protocol.CatalogRequest) (protocol.CatalogChanges, error) {
			if request.LayoutRevision > 0 {
				return protocol.CatalogChanges{}, protocol.NewError(protocol.CodeUnavailable, "no change")
			}
			return protocol.CatalogChanges{Layouts: []protocol.Layout{{Revision: 1, DataShardCount: 1}}}, nil
		})
	require.False(t, catalog.copyFromRelay(t.Context()))
	busy := protocol.RelayAdvice{IsBusy: true}
	require.Eventually(t, func() bool {
		catalog.client.ProbeRelays()
		return catalog.client.SelectRelay(leader.Address, busy) == follower.Address
	}, time.Minute, time.Millisecond)
	require.True(t, catalog.copyFromRelay(t.Context()))
	require.True(t, hasLayouts(catalog))
	require.False(t, catalog.copyFromRelay(t.Context()))
	require.Empty(t, catalog.client.GetBusyRelay(), "the next poll goes to the leader")
}

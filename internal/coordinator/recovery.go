package coordinator

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const removalPollInterval = 120 * time.Millisecond

// replicationPaths are served whatever the ledger holds.
var replicationPaths = []string{
	protocol.ReplicationStream.Path,
	protocol.Promise.Path,
	protocol.DeclareLost.Path,
	protocol.AnnounceStorageNode.Path,
	protocol.PollArchive.Path,
	protocol.ArchiveSnapshotRoute.Path,
	protocol.ArchiveRoute.Path,
	protocol.GetReplicaReport.Path,
	protocol.WatchLeader.Path,
	protocol.GetCoordinators.Path,
	protocol.ExchangeKeyHistory.Path,
}

// serveGuarded refuses requests at a leader whose ledger lacks history, or is too old for this release's clients.
func (s *Server) serveGuarded(writer http.ResponseWriter, request *http.Request) {
	switch status, _ := s.replica.GetStatus(); {
	case !status.IsLeader || slices.Contains(replicationPaths, request.URL.Path):
		s.router.ServeHTTP(writer, request)
	case status.Witness != "":
		rpc.WriteError(writer, protocol.NewError(protocol.CodeNotReady, "%s", recovery.DescribeLoss(status.Witness)))
	case !s.loadDirectory().HasClusterVersion(protocol.MinClusterVersion):
		rpc.WriteError(writer, protocol.NewError(protocol.CodeUnavailable, "the ledger is being upgraded"))
	case s.loadDirectory().IsRestoring:
		rpc.WriteError(writer, ledger.ErrRestoring)
	default:
		s.router.ServeHTTP(writer, request)
	}
}

// pollArchive also compares the node's catalog, which holds only acknowledged changes. After a restore, a catalog
// may be ahead for good, under the pool's earlier ID.
func (s *Server) pollArchive(
	ctx context.Context, node protocol.Peer, request protocol.ArchiveRequest,
) (response protocol.ArchiveResponse, _ error) {
	isCatalogAhead := func(store kv.Reader) bool {
		position := layoutlog.GetPosition(store)
		return position.Version < request.Catalog.Version || position.LayoutRevision < request.Catalog.LayoutRevision
	}
	hasLostChange := s.loadDirectory().RestoreID == 0 && readLocal(s, isCatalogAhead)
	if hasLostChange {
		// Only a current leader can tell a loss from its own lag.
		if err := s.replica.WaitForReadIndex(ctx); err != nil {
			return response, err
		}
		hasLostChange = readLocal(s, isCatalogAhead)
	}
	// Data from epoch 0 may be another alliance's, so it does not stop the leader. It counts for nothing either.
	if hasLostChange && recovery.GetEpoch(request.Archive.Term) == 0 {
		return response, protocol.NewError(protocol.CodeNotReady, "the catalog of %s, at pool version %d, is ahead of "+
			"the ledger; erase that node, or see 'cirrus alliance restore --help'", node.Name, request.Catalog.Version)
	}
	return s.replica.PollArchive(ctx, node.Name, request, hasLostChange)
}

// serveDeclareLost replaces the router's authorization, which needs a leader, by one against the newest log.
func (s *Server) serveDeclareLost(writer http.ResponseWriter, request *http.Request, peer protocol.Peer) error {
	return rpc.NewCallHandler(
		func(ctx context.Context, _ protocol.Peer, declaration protocol.Declaration) (protocol.Declaration, error) {
			return s.replica.DeclareLost(ctx, declaration, func(store kv.Reader) error {
				return ledger.GetMember(store, peer.Name).CheckCaller(rpc.NewCaller(request, peer))
			})
		},
	)(writer, request, peer)
}

// finishRemovals ends each drain once the drained nodes have lost their votes, until ctx ends.
func (s *Server) finishRemovals(ctx context.Context) {
	for tick.Wait(ctx, removalPollInterval) == nil {
		directory := s.loadDirectory()
		if len(directory.NextStorageNodes) == 0 {
			continue
		}
		drainedNames := protocol.ListNames(readLocal(s, ledger.ListDrainedNodes))
		status, _ := s.replica.GetStatus()
		isDrained := func(node protocol.Node) bool { return slices.Contains(drainedNames, node.Name) }
		// Epoch 0 has no voters, and acknowledges the drain only with a majority of the remaining nodes.
		if len(drainedNames) > 0 && !slices.ContainsFunc(status.ArchiveVoters, isDrained) &&
			s.waitForAgreement(ctx) == nil {
			command := ledger.FinishRemoval{StorageEpoch: directory.StorageEpoch}
			_, err := proposeCommand(ctx, s, s.client.Identity.Peer, command)
			slog.Info("proposed the end of a removal", "storage_epoch", command.StorageEpoch, "error", err)
		}
	}
}

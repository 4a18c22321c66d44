package coordinator

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/replication"
	"cirrus.example/cirrus/internal/format/layoutlog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// historyGuard compares the ledger with the storage nodes' copies of it. Raft cannot notice that
// a majority of its disks were rolled back, or were replaced by profiles that never ran.
type historyGuard struct {
	// consistentNodes maps the name of a storage node to the last term in which the ledger was seen to
	// extend its copy.
	consistentNodes sync.Map
	isFounded       atomic.Bool
	// hasFollowed reports that this process has known another coordinator as the leader.
	hasFollowed atomic.Bool
	// loss is the refusal of a ledger that lacks committed commands. It lasts until a restart.
	loss atomic.Pointer[protocol.Error]
	// hasReplayed reports that a restore has replayed the newest archive among the nodes that answer.
	hasReplayed atomic.Bool
	// hasArchiveQuorum reports that the restored state contains the archives of a majority of its storage nodes.
	// Until then, its directory may list revoked keys and removed nodes.
	hasArchiveQuorum atomic.Bool
	// comparedNodeNames is the ledger.RestoreOutcome.ComparedNodeNames of the last round of the roll forward.
	comparedNodeNames atomic.Pointer[[]string]
	// reportedMemberships are the newest storage memberships that another node has shown to this process.
	reportedMemberships atomic.Pointer[protocol.StorageMemberships]
	// uncomparedNodes maps the name of a storage node to the RestoreID for which recordUncomparedNode recorded it.
	uncomparedNodes sync.Map
	// restoreReport describes what this process changed or could not recover in a restore.
	restoreReport restoreReport
}

var (
	// historyIndependentPaths answer nothing from the ledger.
	historyIndependentPaths = []string{
		protocol.ReplicationStream.Path, protocol.WatchLeader.Path, protocol.GetCoordinators.Path,
		protocol.ExchangeKeyHistory.Path,
	}
	// restorePaths let an operator finish a restore, also without a storage node that is lost.
	restorePaths = []string{
		protocol.CatchUp.Path, protocol.Resume.Path, protocol.GetDirectory.Path, protocol.ChangeStorageNodes.Path,
	}
	// confirmationPaths lead to the confirmation of a ledger that may come from old disks.
	confirmationPaths = []string{protocol.PollArchive.Path, protocol.DeclareLost.Path, protocol.GetReplicaReport.Path}
)

// serveGuarded refuses a request whose answer could come from a ledger that lacks history.
func (s *Server) serveGuarded(writer http.ResponseWriter, request *http.Request) {
	peer := pki.GetPeer(request.TLS)
	if request.URL.Path == protocol.PollArchive.Path && s.isUnknownStorageNode(peer) {
		s.refuseUnknownNodePoll(writer, request)
		return
	}
	if request.URL.Path == protocol.WatchLeader.Path && s.isUnknownStorageNode(peer) {
		s.fetchCallerMemberships(request, request.Header.Get(protocol.NodeAddressHeader))
		rpc.NewCallHandler(s.watchLeader).ServeHTTP(writer, request) // It also answers anonymous callers.
		return
	}
	if err := s.checkHistory(request.URL.Path, peer); err != nil {
		rpc.WriteError(writer, err)
		return
	}
	s.router.ServeHTTP(writer, request)
}

func (s *Server) checkHistory(path string, peer protocol.Peer) error {
	status, _ := s.replica.GetStatus()
	loss := s.history.loss.Load()
	switch {
	case slices.Contains(historyIndependentPaths, path):
		return nil
	case loss != nil:
		return loss
	case path == protocol.ReissueCertificate.Path:
		return nil // Its handler calls checkReissue, because the caller has no valid certificate.
	case status.Origin != nil && (peer.Role != protocol.RoleOperator || !slices.Contains(restorePaths, path)):
		return protocol.NewError(
			protocol.CodeUnavailable,
			"the exchange was restored, and serves no member until it has "+
				"copied the later changes from every storage node; 'cirrus alliance resume' names those that do not answer",
		)
	case status.Origin != nil && !s.history.hasArchiveQuorum.Load() && !s.canDecideWithoutArchives(peer):
		return protocol.NewError(protocol.CodeUnavailable, "the exchange was restored, and serves only the founding "+
			"operator until a majority of the storage nodes have answered, because other keys may be revoked")
	case slices.Contains(confirmationPaths, path):
		return nil
	case path == protocol.SetSuspension.Path && readLocal(s, canSuspensionReverseVerdict):
		return protocol.NewError(protocol.CodeNotReady, "a suspension could now reject a release that was accepted "+
			"before the restore; run 'cirrus alliance resume' first")
	}
	return cmp.Or(s.checkConfirmation(), s.checkLateMemberships(path, peer))
}

// canDecideWithoutArchives admits the founding operator, who holds the authority's key and so needs no
// membership. Other operators take its place if the restored ledger admits no key of it.
func (s *Server) canDecideWithoutArchives(operator protocol.Peer) bool {
	return operator.Name == pki.OperatorName || s.loadDirectory().members[pki.OperatorName].IsSuspended ||
		readLocal(s, func(store kv.Reader) bool { return ledger.HasUnassignedKey(store, pki.OperatorName) })
}

// canSuspensionReverseVerdict describes the rule of the cluster versions before 4.
func canSuspensionReverseVerdict(store kv.Reader) bool {
	return ledger.IsRestoring(store) && !ledger.HasClusterVersion(store, protocol.ClusterVersion4) &&
		len(ledger.ListPanels(store)) > 0
}

// checkReissue lets a storage node replace a retired certificate while the ledger waits for its archive.
// A stolen node is removed before a rotation, so a ledger that lacks the rotation may still list that node.
func (s *Server) checkReissue(peer protocol.Peer) error {
	if peer.Role == protocol.RoleStorage {
		status, _ := s.replica.GetStatus()
		hasEveryRotation := len(s.loadDirectory().KeyHistory) >= len(s.client.Identity.GetKeyHistory())
		if status.Origin == nil || s.history.hasArchiveQuorum.Load() ||
			(s.history.hasReplayed.Load() && hasEveryRotation) {
			return nil
		}
	}
	return s.checkHistory("", peer)
}

// checkFounding tells a new alliance from one whose coordinators were all rebuilt, before anything
// is signed. A ledger with a release needs no confirmation: a majority of the nodes took its shards.
func (s *Server) checkFounding() error {
	if s.history.isFounded.Load() {
		return nil
	}
	nodes := s.loadDirectory().GetTargetNodes()
	confirmedCount := 0
	for _, node := range nodes {
		if _, isConsistent := s.history.consistentNodes.Load(node.Name); isConsistent {
			confirmedCount++
		}
	}
	if 2*confirmedCount <= len(nodes) && readLocal(s, ledger.GetLastSequence) == 0 {
		return protocol.NewError(
			protocol.CodeUnavailable,
			"the pool is empty on these coordinators, and a majority of "+
				"the storage nodes must confirm that before it is signed; start the storage nodes",
		)
	}
	s.history.isFounded.Store(true)
	return nil
}

func (s *Server) pollArchive(
	ctx context.Context, node protocol.Peer, request protocol.ArchiveRequest,
) (protocol.ArchiveResponse, error) {
	response := protocol.ArchiveResponse{Address: s.GetAddress()}
	driver, err := s.getDriver()
	if err != nil {
		return response, err
	}
	frame, applied, err := s.continueArchive(node.Name, request)
	if errors.Is(err, replication.ErrArchiveAhead) {
		// Only a current leader can tell a loss from its own lag.
		if err := s.replica.WaitForReadIndex(ctx); err != nil {
			return response, err
		}
		frame, applied, err = s.continueArchive(node.Name, request)
	}
	if errors.Is(err, replication.ErrArchiveAhead) {
		return response, s.recordLoss(node.Name, request.Catalog.Version)
	}
	s.history.consistentNodes.Store(node.Name, driver.term)
	if err := s.waitForConfirmation(ctx, driver.term); err != nil {
		return response, err
	}
	canSync := err == nil && request.SyncedIndex > 0
	if err == nil && s.isPollWithoutSyncReport(request) {
		// Such a node syncs by itself, at the latest with its next poll after 1 s.
		written := request
		written.SyncedIndex = request.Archive.Index
		driver.recordArchivePoll(node.Name, written, true)
	} else {
		driver.recordArchivePoll(node.Name, request, canSync)
	}
	// isUnsynced means that this node has entries which neither it nor a majority has synced.
	isUnsynced := canSync && request.Archive.Index > max(
		request.SyncedIndex, s.replica.RecordArchiveSync(node.Name, request.SyncedIndex, s.loadDirectory().Directory))
	if frame == nil && err == nil && !request.IsImmediate {
		timeout := protocol.PollTimeout
		if isUnsynced {
			timeout = replication.SyncRequestTimeout
		}
		waitContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		for frame == nil && err == nil && waitContext.Err() == nil {
			select {
			case <-applied:
				frame, applied, err = s.replica.ReadArchiveFrame(request.Archive)
			case <-waitContext.Done():
			}
		}
		if canSync && ctx.Err() == nil {
			s.replica.ExtendArchiveDeadline(node.Name)
		}
	}
	response.Frame, response.HasMore = frame, replication.IsFrameFull(frame)
	response.NeedsSync = canSync && (frame != nil || isUnsynced) && s.replica.RequestArchiveSync(node.Name)
	response.NeedsSnapshot = errors.Is(err, replication.ErrNeedsSnapshot)
	return response, nil
}

// continueArchive also compares the catalog, for a node that has no archive yet. After a restore
// a catalog may be ahead for good, under the pool's earlier ID.
func (s *Server) continueArchive(nodeName string, request protocol.ArchiveRequest) ([]byte, <-chan struct{}, error) {
	isCatalogAhead := s.loadDirectory().RestoreID == 0 && readLocal(s, func(store kv.Reader) bool {
		position := layoutlog.GetPosition(store)
		return position.Version < request.Catalog.Version || position.LayoutRevision < request.Catalog.LayoutRevision
	})
	if isCatalogAhead || s.isAheadOfRestore(nodeName, request.Archive) {
		return nil, nil, replication.ErrArchiveAhead
	}
	return s.replica.ReadArchiveFrame(request.Archive)
}

// isAheadOfRestore reports that an archive has grown since an unfinished restore compared it, so that
// other coordinators have continued the earlier epoch.
func (s *Server) isAheadOfRestore(nodeName string, end protocol.ArchivePosition) bool {
	status, _ := s.replica.GetStatus()
	if end.Epoch >= status.Epoch || !readLocal(s, ledger.IsRestoring) {
		return false
	}
	base := status.Base // Only the restored coordinator has this one, which also has the checksums.
	if base == nil && !readLocal(s, ledger.GetRestoreOutcome).HasWaivedArchives {
		base = readLocal(s, loadRestoreBase)
	}
	return base != nil && base.Lacks(end) && s.loadDirectory().HasStorageNode(nodeName)
}

func loadRestoreBase(store kv.Reader) *replication.Base {
	return replication.DecodeBase(ledger.LoadRestoreBase(store))
}

func (s *Server) recordLoss(nodeName string, version int64) error {
	loss := protocol.NewError(
		protocol.CodeNotReady,
		"storage node %s, at pool version %d, holds committed changes that "+
			"the coordinators lack, so a majority of their disks is old or new; stop every coordinator and run "+
			"'cirrus alliance restore'",
		nodeName,
		version,
	)
	if s.history.loss.CompareAndSwap(nil, loss) {
		slog.Error("refusing all requests", "error", loss)
	}
	return loss
}

func (s *Server) getArchiveFrame(
	_ context.Context, _ protocol.Peer, end protocol.ArchivePosition,
) (protocol.ArchiveResponse, error) {
	frame, _, err := s.replica.ReadArchiveFrame(end)
	if err != nil {
		return protocol.ArchiveResponse{}, protocol.NewError(protocol.CodeConflict, "%v", err)
	}
	return protocol.ArchiveResponse{Frame: frame, HasMore: replication.IsFrameFull(frame)}, nil
}

func (s *Server) serveArchiveSnapshot(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
	if err := s.replica.WaitForReadIndex(request.Context()); err != nil {
		return err
	}
	if err := s.replica.WriteArchiveSnapshot(rpc.NewStreamWriter(writer)); err != nil {
		slog.Warn("a snapshot for a storage node was interrupted", "error", err)
	}
	return nil
}

package coordinator

import (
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
	// consistentNodes holds the names of the storage nodes whose copies the ledger was seen to extend.
	consistentNodes sync.Map
	isFounded       atomic.Bool
	// loss is the refusal of a ledger that lacks committed commands. It lasts until a restart.
	loss atomic.Pointer[protocol.Error]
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
)

// serveGuarded refuses a request whose answer could come from a ledger that lacks history.
func (s *Server) serveGuarded(writer http.ResponseWriter, request *http.Request) {
	if err := s.checkHistory(request.URL.Path, pki.GetPeer(request.TLS).Role); err != nil {
		rpc.WriteError(writer, err)
		return
	}
	s.router.ServeHTTP(writer, request)
}

func (s *Server) checkHistory(path string, role protocol.Role) error {
	status, _ := s.replica.GetStatus()
	loss := s.history.loss.Load()
	switch {
	case slices.Contains(historyIndependentPaths, path):
		return nil
	case loss != nil:
		return loss
	case status.Origin != nil && (role != protocol.RoleOperator || !slices.Contains(restorePaths, path)):
		return protocol.NewError(
			protocol.CodeUnavailable,
			"the exchange was restored, and serves no member until it has "+
				"copied the later changes from every storage node; 'cirrus alliance resume' names those that do not answer",
		)
	}
	return nil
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
	if _, err := s.getDriver(); err != nil {
		return response, err
	}
	frame, applied, err := s.continueArchive(request)
	if errors.Is(err, replication.ErrArchiveAhead) {
		// Only a current leader can tell a loss from its own lag.
		if err := s.replica.WaitForReadIndex(ctx); err != nil {
			return response, err
		}
		frame, applied, err = s.continueArchive(request)
	}
	if errors.Is(err, replication.ErrArchiveAhead) {
		return response, s.recordLoss(node.Name, request.Catalog.Version)
	}
	s.history.consistentNodes.Store(node.Name, true)
	if frame == nil && err == nil {
		waitContext, cancel := context.WithTimeout(ctx, protocol.PollTimeout)
		defer cancel()
		select {
		case <-applied:
			frame, _, err = s.replica.ReadArchiveFrame(request.Archive)
		case <-waitContext.Done():
		}
	}
	response.Frame = frame
	response.NeedsSnapshot = errors.Is(err, replication.ErrNeedsSnapshot)
	return response, nil
}

// continueArchive also compares the catalog, for a node that has no archive yet. After a restore
// a catalog may be ahead for good, under the pool's earlier ID.
func (s *Server) continueArchive(request protocol.ArchiveRequest) ([]byte, <-chan struct{}, error) {
	isCatalogAhead := s.loadDirectory().RestoreID == 0 && readLocal(s, func(store kv.Reader) bool {
		position := layoutlog.GetPosition(store)
		return position.Version < request.Catalog.Version || position.LayoutRevision < request.Catalog.LayoutRevision
	})
	if isCatalogAhead {
		return nil, nil, replication.ErrArchiveAhead
	}
	return s.replica.ReadArchiveFrame(request.Archive)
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

func (s *Server) serveArchiveSnapshot(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
	if err := s.replica.WaitForReadIndex(request.Context()); err != nil {
		return err
	}
	if err := s.replica.WriteArchiveSnapshot(rpc.NewStreamWriter(writer)); err != nil {
		slog.Warn("a snapshot for a storage node was interrupted", "error", err)
	}
	return nil
}

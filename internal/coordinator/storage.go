package coordinator

import (
	"context"
	"math"
	"time"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/tiles"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

// relayedChangeTimeout is several blocks of a leader that is busy enough for relays.
const relayedChangeTimeout = 300 * time.Millisecond

func (s *Server) getCatalogChanges(
	ctx context.Context,
	peer protocol.Peer,
	request protocol.CatalogRequest,
) (changes layoutlog.Changes, err error) {
	readChanges := s.newChangeReader(ctx, request)
	if request.WaitForChange {
		// A poll claims nothing about freshness, so it needs no read index.
		err = s.finishPoll(ctx, peer, s.waitForCatalogChange(ctx, request.CatalogPosition))
		if err == nil {
			changes, err = readEarliest(ctx, s, isBeyond(request.CatalogPosition), readChanges)
		}
		if protocol.GetCode(err) != protocol.CodeConflict {
			return changes, err
		}
	}
	if err := s.replica.WaitForReadIndex(ctx); err != nil {
		return layoutlog.Changes{}, err
	}
	return readEarliest(
		ctx,
		s,
		func(store kv.Reader) bool { return hasReached(store, request.CatalogPosition) },
		readChanges,
	)
}

// getRelayedChanges discloses only what the leader has announced as acknowledged.
func (s *Server) getRelayedChanges(
	ctx context.Context, _ protocol.Peer, request protocol.CatalogRequest,
) (layoutlog.Changes, error) {
	ctx, cancel := context.WithTimeout(ctx, relayedChangeTimeout)
	defer cancel()
	waiter := s.changes.addWaiter(topicVersion)
	defer s.changes.removeWaiter(topicVersion, waiter)
	hasChange := isBeyond(request.CatalogPosition)
	for !readLocal(s, hasChange) {
		select {
		case <-waiter:
		case <-ctx.Done():
			return layoutlog.Changes{}, protocol.NewError(protocol.CodeUnavailable,
				"%s has no change after %+v", s.client.Identity.Name, request.CatalogPosition)
		}
	}
	return readEarliest(ctx, s, hasChange, s.newChangeReader(ctx, request))
}

func hasReached(store kv.Reader, known protocol.CatalogPosition) bool {
	position := layoutlog.GetPosition(store)
	return position.Version >= known.Version && position.LayoutRevision >= known.LayoutRevision
}

func isBeyond(known protocol.CatalogPosition) func(kv.Reader) bool {
	return func(store kv.Reader) bool { return layoutlog.GetPosition(store) != known && hasReached(store, known) }
}

// newChangeReader returns a query whose result may be sent only once its store is acknowledged.
func (s *Server) newChangeReader(
	ctx context.Context, request protocol.CatalogRequest,
) func(kv.Reader) (layoutlog.Changes, error) {
	return withHistory(ctx, s, func(store kv.Reader) (layoutlog.Changes, error) {
		if err := request.CheckLineage(ledger.GetLineage(store)); err != nil {
			return layoutlog.Changes{}, err
		}
		changes, err := readCatalogChanges(store, request.CatalogPosition)
		if err == nil && len(changes.Leaves) > 0 && !changes.HasMore {
			// Without a note, as during a rotation that this coordinator lacks the keys of, the node asks for one.
			checkpoint, _ := poollog.GetCheckpoint(
				store,
				s.exchangeKey,
				protocol.CheckpointRequest{Version: changes.Tree.N},
			)
			changes.Note, changes.DirectoryRevision = checkpoint.Note, ledger.GetRevision(store)
		}
		return changes, err
	})
}

// waitForCatalogChange wakes for new versions only. Layouts alone are not urgent, because a node
// asks for one that it needs.
func (s *Server) waitForCatalogChange(ctx context.Context, known protocol.CatalogPosition) error {
	current, err := s.getLeadership()
	if err != nil {
		return err
	}
	return s.waitUntil(
		ctx,
		current,
		topicVersion,
		func() bool { return readLocal(s, layoutlog.GetPosition) != known },
	)
}

func readCatalogChanges(store kv.Reader, known protocol.CatalogPosition) (layoutlog.Changes, error) {
	position := layoutlog.GetPosition(store)
	if position.Version < known.Version || position.LayoutRevision < known.LayoutRevision {
		return layoutlog.Changes{}, protocol.NewError(
			protocol.CodeConflict,
			"the ledger is at %+v, behind the caller's %+v",
			position,
			known,
		)
	}
	return layoutlog.GetLimitedChanges(store, known,
		getPageRecordLimit(store, protocol.TileLayouts, known.LayoutRevision),
		getPageRecordLimit(store, protocol.TileLeaves, uint64(known.Version)))
}

// getPageRecordLimit returns the number of records from start on that lie in tiles.MaxPageTileCount tiles.
func getPageRecordLimit(store kv.Reader, kind protocol.TileKind, start uint64) int {
	if start >= ledger.GetSealedEnd(store, kind) {
		return math.MaxInt
	}
	descriptors := ledger.ListTiles(store, protocol.TileRequest{Kind: kind, Start: start}, tiles.MaxPageTileCount)
	return int(descriptors[len(descriptors)-1].End - start)
}

func (s *Server) listPendingBatches(
	ctx context.Context, _ protocol.Peer, _ protocol.Empty,
) ([]protocol.LostBatch, error) {
	return readLinearizable(ctx, s, func(store kv.Reader) ([]protocol.LostBatch, error) {
		return ledger.ListPendingBatches(store), nil
	})
}

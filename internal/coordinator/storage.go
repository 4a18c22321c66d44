package coordinator

import (
	"context"
	"math"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/tiles"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
)

func (s *Server) getCatalogChanges(
	ctx context.Context,
	peer protocol.Peer,
	request protocol.CatalogRequest,
) (changes layoutlog.Changes, err error) {
	readChanges := withHistory(ctx, s, func(store kv.Reader) (layoutlog.Changes, error) {
		if err := request.CheckLineage(ledger.GetLineage(store)); err != nil {
			return layoutlog.Changes{}, err
		}
		return readCatalogChanges(store, request.CatalogPosition)
	})
	isReached := func(store kv.Reader) bool {
		position := layoutlog.GetPosition(store)
		return position.Version >= request.Version && position.LayoutRevision >= request.LayoutRevision
	}
	if request.WaitForChange {
		// A poll claims nothing about freshness, so it needs no read index.
		err = s.finishPoll(ctx, peer, s.waitForCatalogChange(ctx, request.CatalogPosition))
		if err == nil {
			changes, err = readEarliest(ctx, s, func(store kv.Reader) bool {
				return layoutlog.GetPosition(store) != request.CatalogPosition && isReached(store)
			}, readChanges)
		}
		if protocol.GetCode(err) != protocol.CodeConflict {
			return changes, err
		}
	}
	if err := s.replica.WaitForReadIndex(ctx); err != nil {
		return layoutlog.Changes{}, err
	}
	return readEarliest(ctx, s, isReached, readChanges)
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

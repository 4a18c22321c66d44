package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/protocol/tile"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// A new pool keeps the versions and layouts that catalogs hold beyond the staged log. See journal/catalog-recovery.md.

// catalogCallTimeout is for one page or one tile.
const catalogCallTimeout = time.Minute

var errMissingTile = errors.New("a tile is missing; name its directory with --tiles, or use --allow-missing-tiles")

// addLaterStorageNodes lets the survey reach the nodes that were added after the staged log.
func (r *restorer) addLaterStorageNodes(answers survey) {
	epoch := ledger.GetDirectory(r.staged.State).StorageEpoch
	for _, directory := range answers.directories {
		if continuesLineage(directory.PoolOrigin, r.staged.State) && directory.StorageEpoch > epoch {
			r.addNodes(slices.Concat(directory.StorageNodes, directory.NextStorageNodes))
		}
	}
}

// continuesLineage reports that the pool of origin is that of state, or a later one that started at or after its end.
func continuesLineage(origin *protocol.PoolOrigin, state kv.Reader) bool {
	lineage, end := ledger.GetLineage(state), layoutlog.GetPosition(state)
	return origin.GetLineage() == lineage || origin.GetLineage() > lineage && origin.PreviousLineage >= lineage &&
		origin.Start.Version >= end.Version && origin.Start.LayoutRevision >= end.LayoutRevision
}

// getCatalogLineage returns zero for a node that has supplied no directory.
func (s survey) getCatalogLineage(node protocol.Node) uint64 {
	if directory := s.directories[node.Address]; directory != nil {
		return directory.PoolOrigin.GetLineage()
	}
	return 0
}

// findUnrecoveredCatalog names a node whose catalog is longer than what the staged, unused restore has recovered, or
// returns "". No catalog can extend that log, because the restore has appended its own entries.
func (r *restorer) findUnrecoveredCatalog(answers survey) string {
	unused := r.staged.source.unusedRestore
	if unused == nil || !r.AllowsNewPoolID {
		return ""
	}
	state := r.staged.State
	version := poollog.GetVersion(state)
	for ; version > int64(ledger.GetSealedEnd(state, protocol.TileLeaves)); version-- {
		entry, err := poollog.GetEntry(state, version-1)
		if err != nil || entry.Kind != protocol.EntryPool && !entry.IsWithdrawal() {
			break
		}
	}
	for _, name := range slices.Sorted(maps.Keys(answers.reports)) {
		node := answers.reports[name].Node
		tree := answers.trees[node.Address]
		if answers.getCatalogLineage(node) >= unused.Base.Lineage && tree.N > version && lacksTree(state, tree) {
			return name
		}
	}
	return ""
}

// extendStagedLog sets p.recoveredChanges, and returns a copy of r whose staged state has them.
func (r *restorer) extendStagedLog(ctx context.Context, p *plan, answers survey) (*restorer, error) {
	state := kv.NewOverlay(r.staged.State)
	if err := p.prepareState(state); err != nil {
		return nil, err
	}
	if err := r.recoverCatalogs(ctx, p, state, answers); err != nil {
		return nil, err
	}
	p.recoveredChanges = state.ListChanges(func(string) bool { return false })
	extended, log := *r, *r.staged.StagedLog
	log.State = state
	extended.staged = &candidateLog{&log, r.staged.source}
	return &extended, nil
}

// recoverCatalogs extends state by each catalog that continues it, the latest pool and then the longest first.
func (r *restorer) recoverCatalogs(ctx context.Context, p *plan, state kv.ReadWriter, answers survey) error {
	var nodes []protocol.Node
	// A node that was removed after the staged log may be a stolen one.
	formerNames := r.node.ListFormerArchives(r.staged.StagedLog)
	for _, name := range excludeNames(slices.Sorted(maps.Keys(answers.reports)), formerNames) {
		// An empty pool log cannot be compared with the ledger, and has no batch.
		if node := answers.reports[name].Node; answers.trees[node.Address].N > 0 {
			nodes = append(nodes, node)
		}
	}
	slices.SortStableFunc(nodes, func(first, second protocol.Node) int {
		return cmp.Or(
			cmp.Compare(answers.getCatalogLineage(second), answers.getCatalogLineage(first)),
			cmp.Compare(answers.trees[second.Address].N, answers.trees[first.Address].N),
		)
	})
	for _, node := range nodes {
		switch err := r.recoverCatalog(ctx, p, state, node, answers); {
		case err == nil:
		case protocol.GetCode(err) == protocol.CodeConflict, r.AllowsMissingTiles && errors.Is(err, errMissingTile):
			slog.Warn("skipping a catalog", "node", node.Name, "error", err)
		default:
			return fmt.Errorf("recover the catalog of %s: %w; repeat the restore once every storage node runs this "+
				"release, or move its data/catalog elsewhere to give up what only that holds", node.Name, err)
		}
	}
	return nil
}

// recoverCatalog returns protocol.CodeConflict for a catalog of another history.
func (r *restorer) recoverCatalog(
	ctx context.Context, p *plan, state kv.ReadWriter, node protocol.Node, answers survey,
) error {
	request := protocol.CatalogRequest{CatalogPosition: layoutlog.GetPosition(state), Lineage: ledger.GetLineage(state)}
	directory, tree := answers.directories[node.Address], answers.trees[node.Address]
	if directory != nil && !continuesLineage(directory.PoolOrigin, state) ||
		tree.N <= request.Version && lacksTree(state, tree) {
		return protocol.NewError(protocol.CodeConflict, "it holds another history than the ledger")
	}
	request.Lineage = max(request.Lineage, answers.getCatalogLineage(node))
	recovery := ledger.CatalogRecovery{NodeName: node.Name, Directory: cmp.Or(directory, new(protocol.Directory))}
	for hasMore := true; hasMore; {
		callContext, cancel := context.WithTimeout(ctx, catalogCallTimeout)
		page, err := rpc.CallNode(callContext, r.client, node, protocol.GetCatalogChanges, request)
		cancel()
		if err != nil {
			return err
		}
		if len(page.Layouts)+len(page.Leaves) == 0 {
			break
		}
		if len(page.Layouts) > 0 {
			request.LayoutRevision = page.Layouts[len(page.Layouts)-1].Revision
		}
		request.Version += int64(len(page.Leaves))
		recovery.Pages, hasMore = append(recovery.Pages, page), page.HasMore
	}
	if len(recovery.Pages) == 0 {
		return nil
	}
	loadedTiles, lacksTile := map[digest.Digest]*tile.Tile{}, false
	recovery.LoadTile = func(descriptor protocol.TileDescriptor, layout *protocol.Layout) (_ *tile.Tile, err error) {
		if loadedTiles[descriptor.Digest] == nil {
			loadedTiles[descriptor.Digest], err = r.loadTile(ctx, node, descriptor, layout)
			lacksTile = err != nil
		}
		return loadedTiles[descriptor.Digest], err
	}
	err := recovery.Apply(state, p.actor, p.timeMs)
	if lacksTile {
		return fmt.Errorf("%w (%w)", errMissingTile, err)
	}
	return err
}

// loadTile prefers the backup's copy to the shards.
func (r *restorer) loadTile(
	ctx context.Context, node protocol.Node, descriptor protocol.TileDescriptor, layout *protocol.Layout,
) (*tile.Tile, error) {
	file, err := os.ReadFile(filepath.Join(r.TileDirectory, descriptor.Digest.String()))
	if err != nil || digest.Sum(file) != descriptor.Digest {
		ctx, cancel := context.WithTimeout(ctx, catalogCallTimeout)
		defer cancel()
		if file, err = rpc.CallNode(ctx, r.client, node, protocol.ReadTile, *layout); err != nil {
			return nil, err
		}
	}
	if digest.Sum(file) != descriptor.Digest {
		return nil, fmt.Errorf("tile %s was assembled with digest %s", descriptor.Digest, digest.Sum(file))
	}
	return tile.Decode(file)
}

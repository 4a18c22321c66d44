package tiles

import (
	"context"
	"errors"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
	"cirrus.example/cirrus/internal/protocol/tile"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// The code in this file matters only after more failures than the storage tolerates.

// NewCommandLoader is NewLoader, but takes the layouts of an unreadable tile from a node's catalog, so
// that a migration can finish without the tile. A catalog omits replaced layouts, which no command reads.
// A command that needs any other omitted one is refused.
func (t *Store) NewCommandLoader(ctx context.Context) ledger.TileLoader {
	loadTile := t.NewLoader(ctx)
	// One command may read a tile once for each of its layouts.
	substitutes := map[digest.Digest]*tile.Tile{}
	return func(descriptor protocol.TileDescriptor, layout *protocol.Layout) (*tile.Tile, error) {
		if substitute := substitutes[descriptor.Digest]; substitute != nil {
			return substitute, nil
		}
		loaded, loadError := loadTile(descriptor, layout)
		if loadError == nil || descriptor.Kind != protocol.TileLayouts {
			return loaded, loadError
		}
		err := t.callAnyNode(ctx, func(ctx context.Context, address string) (err error) {
			substitutes[descriptor.Digest], err = t.copyLayouts(ctx, address, descriptor)
			return err
		})
		if err != nil {
			return nil, loadError
		}
		return substitutes[descriptor.Digest], nil
	}
}

// replaceAbandonedTiles looks for tiles only if some file was abandoned after checkedRevision, which it advances.
func (s *Sealer) replaceAbandonedTiles(ctx context.Context, checkedRevision *uint64) error {
	var revision uint64
	var abandoned []protocol.TileDescriptor
	s.ViewLedger(func(store kv.Reader) {
		if revision = layoutlog.GetTotals(store).Revision; layoutlog.HasAbandoned(store, *checkedRevision) {
			abandoned = ledger.ListAbandonedLayoutTiles(store)
		}
	})
	for _, descriptor := range abandoned {
		var copied *tile.Tile
		err := s.Store.callAnyNode(ctx, func(ctx context.Context, address string) (err error) {
			copied, err = s.Store.copyLayouts(ctx, address, descriptor)
			return err
		})
		command := ledger.ReplaceLayoutTile{Abandoned: descriptor}
		if err == nil {
			command.Layout, err = s.Store.WriteFile(ctx, copied.Encode())
		}
		if err == nil {
			err = s.ProposeReplacement(ctx, command)
		}
		if err != nil {
			return err
		}
	}
	*checkedRevision = revision
	return nil
}

func (t *Store) copyLayouts(
	ctx context.Context, address string, descriptor protocol.TileDescriptor,
) (*tile.Tile, error) {
	copied := &tile.Tile{Kind: descriptor.Kind, Start: descriptor.Start, End: descriptor.End}
	// A negative version asks for no leaves.
	position := protocol.CatalogPosition{LayoutRevision: max(descriptor.Start, 1) - 1, Version: -1}
	for {
		request := protocol.CatalogRequest{CatalogPosition: position, Lineage: t.getLineage()}
		changes, err := rpc.Call(ctx, t.client, address, protocol.GetCatalogChanges, request)
		if err != nil {
			return nil, err
		}
		if len(changes.Layouts) == 0 {
			return nil, errors.New("the catalog ends before the tile does")
		}
		for _, layout := range changes.Layouts {
			if layout.Revision >= descriptor.End {
				return copied, nil
			}
			copied.Records = append(copied.Records, tile.Record{Index: layout.Revision, Value: codec.Marshal(layout)})
			position.LayoutRevision = layout.Revision
		}
	}
}

package coordinator

import (
	"context"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

const tilePageSize = 4096

// withHistory extends query, which is passed to a read of the replica, to the sealed records.
func withHistory[Value any](
	ctx context.Context, s *Server, query func(kv.Reader) (Value, error),
) func(kv.Reader) (Value, error) {
	return func(store kv.Reader) (Value, error) { return ledger.ReadHistory(store, s.tiles.NewLoader(ctx), query) }
}

// withStatuses is withHistory for a query of releases.
func withStatuses[Value any](
	ctx context.Context, s *Server, query func(kv.Reader) (Value, error),
) func(kv.Reader) (Value, error) {
	return func(store kv.Reader) (Value, error) {
		return ledger.ReadHistory(store, s.tiles.NewStatusLoader(ctx), query)
	}
}

// readLocalHistory is readLocal with the sealed records.
func readLocalHistory[Value any](
	ctx context.Context, s *Server, query func(kv.Reader) (Value, error),
) (value Value, err error) {
	s.replica.View(func(store kv.Reader) { value, err = withHistory(ctx, s, query)(store) })
	return value, err
}

func (s *Server) listTiles(
	ctx context.Context, _ protocol.Peer, request protocol.TileRequest,
) ([]protocol.TileDescriptor, error) {
	return readLinearizable(ctx, s, func(store kv.Reader) ([]protocol.TileDescriptor, error) {
		return ledger.ListTiles(store, request, tilePageSize), nil
	})
}

func (s *Server) findTileLayout(ctx context.Context, fileDigest digest.Digest) (*protocol.Layout, error) {
	return readLinearizable(ctx, s, func(store kv.Reader) (*protocol.Layout, error) {
		return ledger.FindTileLayout(store, fileDigest)
	})
}

func (s *Server) getTile(ctx context.Context, _ protocol.Peer, fileDigest digest.Digest) ([]byte, error) {
	layout, err := s.findTileLayout(ctx, fileDigest)
	if err != nil {
		return nil, err
	}
	return s.tiles.ReadFile(ctx, layout)
}

func (s *Server) restoreTile(ctx context.Context, operator protocol.Peer, file []byte) (isRestored bool, _ error) {
	previous, err := s.findTileLayout(ctx, digest.Sum(file))
	if err != nil {
		return false, err
	}
	if s.tiles.IsReadable(ctx, previous) {
		return false, nil
	}
	layout, err := s.tiles.WriteFile(ctx, file)
	if err != nil {
		return false, err
	}
	_, err = proposeCommand(ctx, s, operator, ledger.RestoreTile{PreviousAttemptID: previous.AttemptID, Layout: layout})
	return err == nil, err
}

func (s *Server) countTiles(ctx context.Context, _ protocol.Peer, fileDigests []digest.Digest) (int, error) {
	return readLinearizable(ctx, s, func(store kv.Reader) (count int, _ error) {
		for _, fileDigest := range fileDigests {
			if ledger.IsTile(store, fileDigest) {
				count++
			}
		}
		return count, nil
	})
}

func (s *Server) proposeSeal(ctx context.Context, command ledger.SealTile) error {
	_, err := proposeCommand(ctx, s, s.client.Identity.Peer, command)
	return err
}

func (s *Server) proposeTileReplacement(ctx context.Context, command ledger.ReplaceLayoutTile) error {
	_, err := proposeCommand(ctx, s, s.client.Identity.Peer, command)
	return err
}

package filestore

import (
	"bytes"
	"context"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/filecache"
)

// A tile of sealed history is an ordinary file outside the pool log. It is repaired, scrubbed and
// moved like a batch, and its shards are garbage only if the leader never commits their layout.

// storeTile serves protocol.StoreTile.
func (s *Store) storeTile(ctx context.Context, _ protocol.Peer, content []byte) (layout protocol.Layout, err error) {
	file := filecache.NewFile(content)
	defer file.Release()
	err = s.StoreFile(ctx, file, func(_ context.Context, written protocol.Layout) error {
		layout = written
		return nil
	})
	return layout, err
}

// readTile serves protocol.ReadTile. An empty catalog is copied from tiles, so the caller's layout
// comes first. The catalog may have a newer one than a ledger that is being restored.
func (s *Store) readTile(ctx context.Context, _ protocol.Peer, layout protocol.Layout) ([]byte, error) {
	stored, err := s.AssembleFile(ctx, &layout)
	if err != nil {
		if known, _ := s.catalog.GetLocalLayout(layout.FileDigest); known != nil && known.Revision > layout.Revision {
			stored, err = s.AssembleFile(ctx, known)
		}
	}
	if err != nil {
		return nil, err
	}
	file, err := stored.Decompress()
	if err != nil {
		return nil, err
	}
	defer file.Release()
	return bytes.Clone(file.Content), nil
}

package storage

import (
	"bytes"
	"context"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/filecache"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// A tile of sealed history is an ordinary file outside the pool log. It is repaired, scrubbed and
// moved like a batch, and its shards are garbage only if the leader never commits their layout.

// maxCountedFileCount fits in one request.
const maxCountedFileCount = 50_000

// storeTile serves protocol.StoreTile.
func (n *Node) storeTile(ctx context.Context, _ protocol.Peer, content []byte) (layout protocol.Layout, err error) {
	file := filecache.NewFile(content)
	defer file.Release()
	err = n.StoreFile(ctx, file, func(_ context.Context, written protocol.Layout) error {
		layout = written
		return nil
	})
	return layout, err
}

// readTile serves protocol.ReadTile. An empty catalog is copied from tiles, so the caller's layout
// comes first. The catalog may have a newer one than a ledger that is being restored.
func (n *Node) readTile(ctx context.Context, _ protocol.Peer, layout protocol.Layout) ([]byte, error) {
	stored, err := n.assembleFile(ctx, &layout)
	if err != nil {
		if known, _ := n.catalog.GetLocalLayout(layout.FileDigest); known != nil && known.Revision > layout.Revision {
			stored, err = n.assembleFile(ctx, known)
		}
	}
	if err != nil {
		return nil, err
	}
	file, err := stored.decompress()
	if err != nil {
		return nil, err
	}
	defer file.Release()
	return bytes.Clone(file.Content), nil
}

// countLostTiles asks the ledger which of the lost files are tiles, which a catalog cannot tell.
func (n *Node) countLostTiles(ctx context.Context) int {
	var fileDigests []digest.Digest
	for _, file := range n.lostFiles.listFiles() {
		if file.isDispensable() && len(fileDigests) < maxCountedFileCount {
			fileDigests = append(fileDigests, file.layout.FileDigest)
		}
	}
	if len(fileDigests) == 0 || !n.members.GetSnapshot().HasClusterVersion(protocol.ClusterVersion3) {
		return 0
	}
	// Without a leader, the node does not report full redundancy either.
	count, _ := rpc.CallLeader(ctx, n.client, protocol.CountTiles, fileDigests)
	return count
}

package poolbackup

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/bits"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/replication"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/protocol/tile"
	"cirrus.example/cirrus/internal/storage/index"
)

// stream is an append-only sequence of the ledger whose records name files. Unlike the layouts, none changes when
// files are re-encoded, so an increment is one range of each. Only an abandoned tile of layouts is ever replaced.
type stream string

const (
	// streamPool has the batches and the models, by pool log index. Pinned versions need the recalled ones too.
	streamPool stream = "pool"
	// streamUnpooled has the rejected and the pending batches, by sequence. They would otherwise be lost files.
	streamUnpooled stream = "unpooled"
	// tileStreamPrefix and a protocol.TileKind name the tiles, by the index of their first record.
	tileStreamPrefix = "tiles-"
)

// streams starts with the three from which a storage node copies its catalog.
var streams = []stream{
	getTileStream(protocol.TileLayouts), getTileStream(protocol.TileLeaves), getTileStream(protocol.TileHashes),
	getTileStream(protocol.TileReleases), getTileStream(protocol.TileEvents), streamPool, streamUnpooled,
}

const (
	catalogStreamCount = 3
	// scanPageSize is the number of leaves or tile descriptors that are in memory at once.
	scanPageSize = 1024
)

func getTileStream(kind protocol.TileKind) stream { return stream(tileStreamPrefix + kind) }

func (s stream) getTileKind() (_ protocol.TileKind, hasTiles bool) {
	kind, hasTiles := strings.CutPrefix(string(s), tileStreamPrefix)
	return protocol.TileKind(kind), hasTiles
}

func (s stream) getDirectory() string { return packDirectory + "/" + string(s) }

// listedFile is a file that a backup must hold.
type listedFile struct {
	index  uint64
	digest digest.Digest
	size   int64
	label  string
	// tile is nil for a batch or a model.
	tile *protocol.TileDescriptor
}

func (f listedFile) describe() string { return fmt.Sprintf("%s (file %s)", f.label, f.digest) }

func (f listedFile) isCatalogTile() bool {
	return f.tile != nil && slices.Contains(streams[:catalogStreamCount], getTileStream(f.tile.Kind))
}

var errAbandonedTile = errors.New("the tile was abandoned")

// inventory lists the files of one snapshot of the ledger. It is on disk, and not safe for concurrent use.
type inventory struct {
	index    *index.Index
	readTile func(protocol.TileDescriptor) ([]byte, error)
	// lastTiles has one tile of each kind, because every scan runs forward.
	lastTiles map[protocol.TileKind]*tile.Tile
	// abandonedTile is the last tile for which readTile returned errAbandonedTile.
	abandonedTile protocol.TileDescriptor
	// ends has the index after the last record of each stream.
	ends map[stream]uint64
}

// loadInventory verifies the ledger backup in input, and indexes it in directory. The caller must close the index.
func loadInventory(
	input io.Reader, directory string, readTile func(protocol.TileDescriptor) ([]byte, error),
) (*inventory, error) {
	store, err := index.Open(directory, "cirrus backup inventory")
	if err != nil {
		return nil, err
	}
	loaded := &inventory{index: store, readTile: readTile, lastTiles: map[protocol.TileKind]*tile.Tile{}}
	err = replication.VisitBackup(input, func(pairs []core.Pair) error {
		return store.Update(func(state kv.ReadWriter) error {
			for _, pair := range pairs {
				if ledger.IsInventoryKey(pair.Key) {
					state.Set(pair.Key, pair.Value)
				}
			}
			return nil
		})
	})
	if err == nil {
		loaded.ends, err = index.Read(store, readStreamEnds)
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return loaded, nil
}

func readStreamEnds(state kv.Reader) (map[stream]uint64, error) {
	ends := map[stream]uint64{
		streamPool: uint64(poollog.GetVersion(state)), streamUnpooled: ledger.GetLastSequence(state) + 1,
	}
	for _, kind := range protocol.TileKinds {
		ends[getTileStream(kind)] = ledger.GetSealedEnd(state, kind)
	}
	return ends, nil
}

func (i *inventory) loadTile(descriptor protocol.TileDescriptor, _ *protocol.Layout) (*tile.Tile, error) {
	if last := i.lastTiles[descriptor.Kind]; last != nil && last.Start == descriptor.Start {
		return last, nil
	}
	if descriptor == i.abandonedTile {
		return nil, errAbandonedTile
	}
	file, err := i.readTile(descriptor)
	if errors.Is(err, errAbandonedTile) {
		i.abandonedTile = descriptor
	}
	if err != nil {
		return nil, err
	}
	loaded, err := tile.Decode(file)
	if err == nil {
		i.lastTiles[descriptor.Kind] = loaded
	}
	return loaded, err
}

func (i *inventory) readHistory(read func(kv.Reader) error) error {
	_, err := index.Read(i.index, func(state kv.Reader) (struct{}, error) {
		return ledger.ReadHistory(state, i.loadTile, func(history kv.Reader) (struct{}, error) {
			return struct{}{}, read(history)
		})
	})
	return err
}

func (i *inventory) visitLeaves(start, end int64, visit func(index int64, leaf string) error) error {
	return i.readHistory(func(history kv.Reader) error {
		for ; start < end; start += scanPageSize {
			pageEnd := min(end, start+scanPageSize)
			leaves := poollog.ListLeaves(history, start, pageEnd)
			if int64(len(leaves)) != pageEnd-start {
				return fmt.Errorf("the pool log has %d entries from %d to %d", len(leaves), start, pageEnd)
			}
			for offset, leaf := range leaves {
				if err := visit(start+int64(offset), leaf); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// visitFiles passes the files of s with start <= index < end to visit, in order.
func (i *inventory) visitFiles(s stream, start, end uint64, visit func(listedFile) error) error {
	if s == streamPool {
		return i.visitLeaves(int64(start), int64(end), func(index int64, leaf string) error {
			entry, err := poollog.ParseLeaf(leaf, index)
			if err != nil || entry.FileDigest.IsZero() {
				return err
			}
			label := fmt.Sprintf("batch %s/%s of version %d", entry.Site, entry.ReleaseID, index+1)
			if entry.Kind != protocol.EntryBatch {
				label = fmt.Sprintf("%s of table %s of version %d", entry.Kind, entry.Table, index+1)
			}
			return visit(listedFile{uint64(index), entry.FileDigest, entry.FileSize, label, nil})
		})
	}
	_, err := index.Read(i.index, func(state kv.Reader) (empty struct{}, _ error) {
		if kind, hasTiles := s.getTileKind(); hasTiles {
			return empty, visitTiles(state, kind, start, end, visit)
		}
		return empty, i.visitUnpooledFiles(state, start, end, visit)
	})
	return err
}

// visitUnpooledFiles omits each release whose record or registration event is in an abandoned tile.
func (i *inventory) visitUnpooledFiles(state kv.Reader, start, end uint64, visit func(listedFile) error) error {
	isAbandoned := false
	loadTile := func(descriptor protocol.TileDescriptor, layout *protocol.Layout) (*tile.Tile, error) {
		loaded, err := i.loadTile(descriptor, layout)
		if isAbandoned = errors.Is(err, errAbandonedTile); isAbandoned && descriptor.Kind == protocol.TileReleases {
			return &tile.Tile{Kind: descriptor.Kind, Start: descriptor.Start, End: descriptor.End}, nil
		}
		return loaded, err
	}
	_, err := ledger.ReadHistory(state, loadTile, func(history kv.Reader) (empty struct{}, _ error) {
		for sequence := range ledger.ScanUnpooledSequences(history, start, end) {
			release, err := ledger.ReadHistory(state, loadTile, func(history kv.Reader) (protocol.Release, error) {
				return ledger.GetRelease(history, sequence), nil
			})
			if err != nil && isAbandoned {
				continue
			}
			if err == nil {
				label := fmt.Sprintf("%s batch %s/%s", release.State, release.Site, release.ReleaseID)
				err = visit(listedFile{sequence, release.FileDigest, release.FileSize, label, nil})
			}
			if err != nil {
				return empty, err
			}
		}
		return empty, nil
	})
	return err
}

func visitTiles(state kv.Reader, kind protocol.TileKind, start, end uint64, visit func(listedFile) error) error {
	for {
		page := ledger.ListTiles(state, protocol.TileRequest{Kind: kind, Start: start}, scanPageSize)
		if len(page) == 0 {
			return nil
		}
		for _, descriptor := range page {
			if descriptor.Start >= end {
				return nil
			}
			if err := visit(describeTile(descriptor)); err != nil {
				return err
			}
			start = descriptor.End
		}
	}
}

func describeTile(descriptor protocol.TileDescriptor) listedFile {
	label := fmt.Sprintf("tile of the %s from %d to %d", descriptor.Kind, descriptor.Start, descriptor.End)
	return listedFile{descriptor.Start, descriptor.Digest, descriptor.Size, label, &descriptor}
}

var errOtherLog = errors.New("the pool log does not have the root hash of its signed checkpoint")

// extendLog appends the entries after known to it, and returns errOtherLog unless that yields signed.
func (i *inventory) extendLog(known logFrontier, signed tlog.Tree) (logFrontier, error) {
	extended := logFrontier{Version: int64(i.ends[streamPool]), Hashes: map[int64]tlog.Hash{}}
	if extended.Version != signed.N || known.Version > signed.N {
		return extended, errOtherLog
	}
	maps.Copy(extended.Hashes, known.Hashes)
	readHashes := tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, _ error) {
		for _, hashIndex := range indexes {
			hashes = append(hashes, extended.Hashes[hashIndex])
		}
		return hashes, nil
	})
	err := i.visitLeaves(known.Version, signed.N, func(index int64, leaf string) error {
		// The leaf completes one subtree at each of these levels, and the largest replaces their left halves.
		topLevel := bits.TrailingZeros64(^uint64(index))
		hashes, err := tlog.StoredHashes(index, []byte(leaf), readHashes)
		if err != nil {
			return err
		}
		for level := range topLevel {
			delete(extended.Hashes, tlog.StoredHashIndex(level, index>>level-1))
		}
		extended.Hashes[tlog.StoredHashIndex(topLevel, index>>topLevel)] = hashes[topLevel]
		return nil
	})
	if err != nil {
		return extended, err
	}
	if root, err := tlog.TreeHash(signed.N, readHashes); err != nil || root != signed.Hash {
		return extended, errOtherLog
	}
	return extended, nil
}

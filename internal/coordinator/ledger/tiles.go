package ledger

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

// Five sequences of records grow with the history. A prefix of each is sealed: its records are in
// tiles on the storage nodes, and the ledger keeps only those that later commands need. The indexes
// by release ID, content and file are never sealed. See journal/sealed-history.md.

var (
	// tiles is grouped by kind and keyed by End.
	tiles = newCollection[protocol.TileDescriptor]("tile")
	// tileFiles is keyed by file digest. The layouts of these files are never deleted by a seal.
	tileFiles = newCollection[bool]("tile-file")
	// sealedEnds is keyed by kind.
	sealedEnds = newCollection[uint64]("sealed")
)

// sequence describes records whose keys are a prefix and an 8-byte index.
type sequence struct {
	kind   protocol.TileKind
	prefix string
	// getEnd returns the index after the newest record.
	getEnd func(kv.Reader) uint64
}

var sequences = []sequence{
	{protocol.TileEvents, events.prefix, func(store kv.Reader) uint64 { return GetTrailHead(store).EventCount }},
	{protocol.TileReleases, releases.prefix, func(store kv.Reader) uint64 { return GetLastSequence(store) + 1 }},
	{protocol.TileLeaves, poollog.LeafPrefix, func(store kv.Reader) uint64 {
		return uint64(poollog.GetVersion(store))
	}},
	{protocol.TileHashes, poollog.HashPrefix, poollog.CountHashes},
	{protocol.TileLayouts, layoutlog.LayoutPrefix, func(store kv.Reader) uint64 {
		return layoutlog.GetTotals(store).Revision + 1
	}},
}

// findSequence returns nil for an unknown kind.
func findSequence(kind protocol.TileKind) *sequence {
	for index := range sequences {
		if sequences[index].kind == kind {
			return &sequences[index]
		}
	}
	return nil
}

func (s *sequence) makeKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(s.prefix), index)
}

func (s *sequence) parseKey(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(s.prefix):]) }

// findSealedRecord returns the sequence and index of key if a tile covers it, and otherwise nil.
func findSealedRecord(store kv.Reader, key []byte) (*sequence, uint64) {
	const indexSize = 8
	for position := range sequences {
		s := &sequences[position]
		if len(key) != len(s.prefix)+indexSize || string(key[:len(s.prefix)]) != s.prefix {
			continue
		}
		if index := s.parseKey(key); index < GetSealedEnd(store, s.kind) {
			return s, index
		}
	}
	return nil, 0
}

// GetSealedEnd returns the first index of kind that no tile covers.
func GetSealedEnd(store kv.Reader, kind protocol.TileKind) uint64 {
	end, _ := sealedEnds.get(store, string(kind))
	return end
}

// GetSealableEnd returns the highest End of a tile of kind. Commands read the newest event and
// layout, so the newest record is never sealed.
func GetSealableEnd(store kv.Reader, kind protocol.TileKind) uint64 {
	return max(findSequence(kind).getEnd(store), 1) - 1
}

// ListTiles returns up to maxCount of the tiles that request selects.
func ListTiles(store kv.Reader, request protocol.TileRequest, maxCount int) []protocol.TileDescriptor {
	list := []protocol.TileDescriptor{}
	for _, descriptor := range tiles.selectGroup(string(request.Kind)).scan(store, encodeAscending(request.Start+1)) {
		list = append(list, descriptor)
		if len(list) == maxCount {
			break
		}
	}
	return list
}

// FindTileLayout returns the committed layout of the tile with fileDigest.
func FindTileLayout(store kv.Reader, fileDigest digest.Digest) (*protocol.Layout, error) {
	if !IsTile(store, fileDigest) {
		return nil, protocol.NewError(protocol.CodeNotFound, "the ledger has no tile %s", fileDigest)
	}
	return layoutlog.FindLayout(store, fileDigest), nil
}

// IsTile reports whether a seal has committed the file.
func IsTile(store kv.Reader, fileDigest digest.Digest) bool {
	_, isFound := tileFiles.get(store, string(fileDigest[:]))
	return isFound
}

// addChecksum returns checksum after one more record. It detects faults, not attacks.
func addChecksum(checksum, index uint64, value []byte) uint64 {
	var input [24]byte
	binary.BigEndian.PutUint64(input[:], checksum)
	binary.BigEndian.PutUint64(input[8:], index)
	binary.BigEndian.PutUint64(input[16:], xxhash.Sum64(value))
	return xxhash.Sum64(input[:])
}

// SealTile commits a durable tile, and deletes the records that it covers. PlanSeal fills in every
// field but Layout.
type SealTile struct {
	Kind       protocol.TileKind
	Start, End uint64
	// Checksum covers the tile's records. Each replica compares it with the records that it deletes.
	Checksum uint64
	// RetainedIndexes lists, in order, the records that also stay in the ledger.
	RetainedIndexes []uint64
	// Batches accompanies a tile of leaves.
	Batches batchSummaries
	Layout  protocol.Layout
}

func (c SealTile) apply(tx *transaction) (empty protocol.Empty, _ error) {
	s := findSequence(c.Kind)
	if s == nil || c.Start != GetSealedEnd(tx, c.Kind) || c.End <= c.Start || c.End > GetSealableEnd(tx, c.Kind) {
		return empty, protocol.NewError(protocol.CodeConflict,
			"the %s from %d to %d do not continue the sealed ones", c.Kind, c.Start, c.End)
	}
	var checksum uint64
	var deletions []kv.Change
	followsDeletion := false
	for key, value := range tx.Scan(s.makeKey(c.Start), s.makeKey(c.End)) {
		index := s.parseKey(key)
		checksum = addChecksum(checksum, index, value)
		_, isRetained := slices.BinarySearch(c.RetainedIndexes, index)
		if !isRetained {
			deletions = append(
				deletions,
				kv.Change{Key: string(key), OldValue: bytes.Clone(value), IsAdjacent: followsDeletion},
			)
		}
		followsDeletion = !isRetained
	}
	// A release may have been decided, or a layout replaced, since the tile was built.
	if checksum != c.Checksum {
		return empty, protocol.NewError(protocol.CodeConflict,
			"the %s from %d to %d differ from those of the tile", c.Kind, c.Start, c.End)
	}
	if err := tx.commitLayout(c.Layout); err != nil {
		return empty, err
	}
	tx.ReadWriter.(sealGuard).DeleteScanned(deletions)
	tx.saveBatchSummaries(c.Start, &c.Batches)
	tiles.selectGroup(string(c.Kind)).set(tx, encodeAscending(c.End), protocol.TileDescriptor{
		Kind: c.Kind, Start: c.Start, End: c.End, Digest: c.Layout.FileDigest, Size: c.Layout.FileSize,
	})
	tileFiles.set(tx, string(c.Layout.FileDigest[:]), true)
	sealedEnds.set(tx, string(c.Kind), c.End)
	return empty, nil
}

// RestoreTile replaces the layout of a tile that was stored again from a backup.
type RestoreTile protocol.LayoutReplacement

func (c RestoreTile) apply(tx *transaction) (empty protocol.Empty, _ error) {
	previous, err := FindTileLayout(tx, c.Layout.FileDigest)
	if err != nil || previous.AttemptID != c.PreviousAttemptID {
		return empty, err
	}
	if err := tx.commitLayout(c.Layout); err != nil {
		return empty, err
	}
	tx.recordAction(protocol.Event{}, "restored the tile %s from a backup", c.Layout.FileDigest)
	return empty, nil
}

package ledger

import (
	"bytes"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/protocol/tile"
)

// A tile ends at either limit, so that its seal delays the commands after it by a few milliseconds, and
// its file fits in one request.
const (
	MaxTileRecordCount = tile.MaxRecordCount
	maxTileSize        = 3 << 19
)

// SealLimits bound the next tile.
type SealLimits struct {
	// MinStart is the End of a tile that is planned but not yet sealed, or zero.
	MinStart uint64
	// End is the highest End of the tile.
	End uint64
	// MinRecordCount is the fewest records of a tile that has not reached the size limit.
	MinRecordCount int
	// The tile ends before a pending release that was registered at or after MinPendingTimeMs. The
	// records of an earlier one stay in the ledger for good, so that it cannot stop all sealing.
	MinPendingTimeMs int64
}

// retention is what a seal does with a record.
type retention int

const (
	recordDeleted retention = iota
	recordRetained
	// recordPostponed ends the tile before the record.
	recordPostponed
)

// sealPlanner chooses the records that stay in the ledger. A record that no command needs in its
// snapshot is needed in no later state, so the choice holds until the seal is applied.
type sealPlanner struct {
	store  kv.Reader
	limits SealLimits
	// recentRejections holds the sequences that GetStatus lists.
	recentRejections map[uint64]bool
	version          int64
	batches          batchSummaryBuilder
}

// PlanSeal returns the next tile of kind and the command that seals it, or nil if none is due.
func PlanSeal(store kv.Reader, kind protocol.TileKind, limits SealLimits) (*tile.Tile, SealTile) {
	s := findSequence(kind)
	planned := &tile.Tile{Kind: kind, Start: max(limits.MinStart, GetSealedEnd(store, kind))}
	command := SealTile{Kind: kind, Start: planned.Start}
	end := min(limits.End, GetSealableEnd(store, kind))
	if end < planned.Start+uint64(limits.MinRecordCount) {
		return nil, command
	}
	planner := newSealPlanner(store, limits)
	size := 0
	for key, value := range store.Scan(s.makeKey(planned.Start), s.makeKey(end)) {
		// Only a first record may exceed the limit.
		size += len(value)
		if size > maxTileSize && len(planned.Records) > 0 {
			break
		}
		index := s.parseKey(key)
		choice := planner.chooseRetention(kind, index, value)
		if choice == recordPostponed {
			break
		}
		if choice == recordRetained {
			command.RetainedIndexes = append(command.RetainedIndexes, index)
		}
		planned.Records = append(planned.Records, tile.Record{Index: index, Value: bytes.Clone(value)})
		planned.End = index + 1
		command.Checksum = addChecksum(command.Checksum, index, value)
		if len(planned.Records) == MaxTileRecordCount {
			break
		}
	}
	if size <= maxTileSize && len(planned.Records) < min(limits.MinRecordCount, MaxTileRecordCount) {
		return nil, command
	}
	command.End = planned.End
	command.Batches = planner.batches.batchSummaries
	return planned, command
}

func newSealPlanner(store kv.Reader, limits SealLimits) *sealPlanner {
	planner := &sealPlanner{
		store: store, limits: limits, recentRejections: map[uint64]bool{}, version: poollog.GetVersion(store),
	}
	for _, sequence := range rejectedReleases.scan(store, "") {
		planner.recentRejections[sequence] = true
		if len(planner.recentRejections) == recentRejectionCount {
			break
		}
	}
	return planner
}

func (p *sealPlanner) chooseRetention(kind protocol.TileKind, index uint64, value []byte) retention {
	switch kind {
	case protocol.TileEvents:
		return p.chooseForEvent(value)
	case protocol.TileReleases:
		return p.chooseForRelease(index)
	case protocol.TileLeaves:
		return p.chooseForLeaf(index, value)
	case protocol.TileHashes:
		return retainIf(poollog.IsHashNeeded(index, p.version))
	default:
		return retainIf(IsTile(p.store, mustDecode[protocol.Layout](value).FileDigest))
	}
}

func retainIf(isNeeded bool) retention {
	if isNeeded {
		return recordRetained
	}
	return recordDeleted
}

func mustDecode[Record any](value []byte) (record Record) {
	if err := codec.Unmarshal(value, &record); err != nil {
		panic(fmt.Sprintf("decode a %T to seal it: %v", record, err))
	}
	return record
}

// eventOutline has the keys of protocol.Event, and skips the scores.
type eventOutline struct {
	Policy     cbor.RawMessage      `cbor:"11,keyasint"`
	Submission *protocol.Submission `cbor:"12,keyasint"`
}

func (p *sealPlanner) chooseForEvent(value []byte) retention {
	event := mustDecode[eventOutline](value)
	if event.Submission != nil {
		return p.chooseForRelease(event.Submission.Sequence)
	}
	return retainIf(event.Policy != nil)
}

// chooseForRelease decides for the record of a release and for its registration event.
func (p *sealPlanner) chooseForRelease(sequence uint64) retention {
	record, _ := releases.get(p.store, encodeAscending(sequence))
	if record.Verdict.State != protocol.StatePending {
		return retainIf(p.recentRejections[sequence])
	}
	if getEvent(p.store, record.EventIndex).TimeMs >= p.limits.MinPendingTimeMs {
		return recordPostponed
	}
	return recordRetained
}

// chooseForLeaf retains recalls, changes of the pool ID, and the last model of each table.
func (p *sealPlanner) chooseForLeaf(index uint64, value []byte) retention {
	entry, err := poollog.ParseLeaf(string(value), int64(index))
	if err != nil {
		panic(err)
	}
	p.batches.addEntry(entry)
	if entry.Kind == protocol.EntryModel {
		return retainIf(poollog.FindLastModelIndex(p.store, entry.Table) == entry.Index)
	}
	return retainIf(entry.Kind != protocol.EntryBatch)
}

// dropSealedModel precedes a new model of table, and deletes the previous one if a tile holds it.
func (tx *transaction) dropSealedModel(table string) {
	index := poollog.FindLastModelIndex(tx, table)
	if index >= 0 && uint64(index) < GetSealedEnd(tx, protocol.TileLeaves) {
		tx.Delete(findSequence(protocol.TileLeaves).makeKey(uint64(index)))
	}
}

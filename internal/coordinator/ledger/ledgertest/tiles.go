package ledgertest

import (
	"fmt"
	"math"
	"math/rand/v2"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/tile"
)

// Tiles stands in for the storage nodes. It is keyed by file digest.
type Tiles map[digest.Digest]*tile.Tile

// LoadTile is a ledger.TileLoader.
func (t Tiles) LoadTile(_ protocol.TileDescriptor, layout *protocol.Layout) (*tile.Tile, error) {
	if loaded := t[layout.FileDigest]; loaded != nil {
		return loaded, nil
	}
	return nil, fmt.Errorf("tile %s was not stored", layout.FileDigest)
}

// PlanSeal stores the next tile of kind, of up to maxCount indexes, and returns the command that seals
// it, or nil. It retains pending releases.
func (t Tiles) PlanSeal(store kv.Reader, kind protocol.TileKind, maxCount int) *ledger.SealTile {
	planned, command := ledger.PlanSeal(store, kind, ledger.SealLimits{
		End: ledger.GetSealedEnd(store, kind) + uint64(maxCount), MinRecordCount: 2, MinPendingTimeMs: math.MaxInt64,
	})
	if planned == nil {
		return nil
	}
	file := planned.Encode()
	decoded, err := tile.Decode(file)
	if err != nil {
		panic(err)
	}
	command.Layout = NewLayout(ledger.GetDirectory(store), digest.Sum(file), digest.Sum(file))
	t[command.Layout.FileDigest] = decoded
	return &command
}

// NewLayout returns a layout of a file on the target nodes of directory. No shard exists.
func NewLayout(directory *protocol.Directory, fileDigest, attempt digest.Digest) protocol.Layout {
	targets := protocol.Directory{StorageNodes: directory.GetTargetNodes(), StorageEpoch: directory.StorageEpoch}
	layout := NewRegistration(&targets, protocol.Signed[protocol.Manifest]{}).Layout
	layout.Attempt = protocol.Attempt{FileDigest: fileDigest, AttemptID: protocol.AttemptID(attempt[:])}
	return layout
}

// LineageKey is the key that a test changes in the store when it simulates a restore.
const LineageKey = "\xff\xfelineage"

// EnableSealing mixes seals of small tiles into the commands, and attaches sealed records to some others.
// It returns the store of those tiles.
func (w *Workload) EnableSealing(seed uint64) Tiles {
	w.tiles = Tiles{}
	w.sealRandom = rand.New(rand.NewPCG(seed, 2))
	return w.tiles
}

// NextCommand returns a command that a leader with the given store might propose.
func (w *Workload) NextCommand(store kv.Reader) []byte {
	w.lineage = string(store.Get([]byte(LineageKey)))
	if w.tiles == nil || !ledger.HasClusterVersion(store, protocol.ClusterVersion3) {
		return w.drawCommand(store)
	}
	if w.sealRandom.IntN(4) == 0 {
		kind := protocol.TileKinds[w.sealRandom.IntN(len(protocol.TileKinds))]
		if seal := w.tiles.PlanSeal(store, kind, 2+w.sealRandom.IntN(60)); seal != nil {
			// Through the history, the seal is also repeated in later states.
			encode := bindCommand(w, Coordinator, *seal)
			// No process outlives a restore, so another lineage gets only an invalid copy.
			lineage, stale := w.lineage, *seal
			stale.Checksum ^= 1
			w.history = append(w.history, func() []byte {
				if w.lineage != lineage {
					return bindCommand(w, Coordinator, stale)()
				}
				return encode()
			})
			return encode()
		}
	}
	command := w.drawCommand(store)
	if w.sealRandom.IntN(4) == 0 {
		if attached, err := ledger.AttachSealedRecords(store, w.tiles.LoadTile, Coordinator, command); err == nil {
			return attached
		}
	}
	return command
}

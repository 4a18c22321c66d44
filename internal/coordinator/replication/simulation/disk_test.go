package simulation

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
)

// writeFailure is the panic with which a failed write ends the simulated process.
type writeFailure struct{}

// disk is a core.Store that can fail a write and lose unsynced updates.
type disk struct {
	*kv.Memory
	// undoRecords holds, for each update since the last sync, the pairs that it overwrote.
	undoRecords [][]core.Pair
	// writesUntilFailure, if positive, counts down to the update that fails.
	writesUntilFailure int
	openSnapshotCount  int
	// isSyncing holds during a background sync, which covers the first coveredCount elements of undoRecords.
	isSyncing    bool
	coveredCount int
	// blockingSyncCount counts the synced updates.
	blockingSyncCount int
}

func (d *disk) Update(isSynced bool, update func(core.Transaction)) {
	transaction := &transaction{Memory: d.Memory}
	update(transaction)
	d.undoRecords = append(d.undoRecords, transaction.overwritten)
	d.writesUntilFailure--
	if d.writesUntilFailure == 0 {
		panic(writeFailure{})
	}
	if isSynced {
		d.undoRecords, d.coveredCount = nil, 0
		d.blockingSyncCount++
	}
}

func (d *disk) startSync() {
	assertTrue(!d.isSyncing, "a second sync has started")
	d.isSyncing, d.coveredCount = true, len(d.undoRecords)
}

func (d *disk) finishSync() {
	d.undoRecords = d.undoRecords[d.coveredCount:]
	d.isSyncing, d.coveredCount = false, 0
}

// isEntryUnsynced reports that a crash can leave the log without an entry at index.
func (d *disk) isEntryUnsynced(index uint64) bool {
	key := binary.BigEndian.AppendUint64([]byte{'l'}, index)
	return slices.ContainsFunc(d.undoRecords, func(overwritten []core.Pair) bool {
		return slices.ContainsFunc(overwritten, func(pair core.Pair) bool {
			return pair.Value == nil && bytes.Equal(pair.Key, key)
		})
	})
}

func (d *disk) SetPairs(prefix byte, pairs []core.Pair) {
	d.Update(false, func(transaction core.Transaction) {
		for _, pair := range pairs {
			transaction.Set(append([]byte{prefix}, pair.Key...), pair.Value)
		}
	})
}

// loseUnsyncedUpdates keeps a random prefix of the unsynced updates, as the replay of a
// write-ahead log does when it meets a torn record. A failed write may thus have landed.
func (d *disk) loseUnsyncedUpdates(random *rand.Rand) (lostCount int) {
	if random.IntN(3) > 0 {
		lostCount = random.IntN(len(d.undoRecords) + 1)
	}
	for _, pair := range slices.Backward(slices.Concat(d.undoRecords[len(d.undoRecords)-lostCount:]...)) {
		if pair.Value == nil {
			d.Delete(pair.Key)
		} else {
			d.Set(pair.Key, pair.Value)
		}
	}
	*d = disk{Memory: d.Memory}
	return lostCount
}

func (d *disk) NewSnapshot() core.Snapshot {
	d.openSnapshotCount++
	return snapshot{d.Clone(), d}
}

type snapshot struct {
	*kv.Memory
	disk *disk
}

func (s snapshot) Close() { s.disk.openSnapshotCount-- }

type transaction struct {
	*kv.Memory
	overwritten []core.Pair
}

func (t *transaction) recordOverwrite(key []byte) {
	t.overwritten = append(t.overwritten, core.Pair{Key: bytes.Clone(key), Value: t.Get(key)})
}

func (t *transaction) Set(key, value []byte) {
	t.recordOverwrite(key)
	t.Memory.Set(key, value)
}

func (t *transaction) Delete(key []byte) {
	t.recordOverwrite(key)
	t.Memory.Delete(key)
}

func (t *transaction) DeleteRange(start, end []byte) {
	for key := range t.Clone().Scan(start, end) {
		t.Delete(key)
	}
}

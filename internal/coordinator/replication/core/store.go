package core

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/codec"
)

// Store is a replica's disk. A method that fails does not return.
type Store interface {
	kv.Reader
	// Update commits the writes of update atomically. A crash may lose a suffix of the updates
	// that followed the last one with isSynced.
	Update(isSynced bool, update func(Transaction))
	// SetPairs is a faster Update without a sync, which sets each key after prefix.
	SetPairs(prefix byte, pairs []Pair)
	NewSnapshot() Snapshot
}

// Transaction is one atomic update of a Store.
type Transaction interface {
	kv.ReadWriter
	DeleteRange(start, end []byte)
}

// Snapshot is an immutable view of a Store.
type Snapshot interface {
	kv.Reader
	Close()
}

// The key space of a Store. The state machine's keys are in one of two generations, so that a
// copy is staged in the inactive one and installed by a single write of generationKey.
var (
	metadataKey   = []byte("m")
	membershipKey = []byte("c")
	generationKey = []byte("g")
)

const (
	entryPrefix = 'l'
	statePrefix = 's' // Generation 1 uses the next byte value.
)

// metadataFormat also versions the key space and the encoding of log entries.
var metadataFormat = codec.Format{Name: "replica", Version: 1}

// metadata describes the log and the state of a Store.
type metadata struct {
	_ struct{} `cbor:",toarray"`
	// Lineage is that of protocol.ArchivePosition.
	Lineage uint64
	// HasRecovered is false until the first recovery on this Store has finished.
	HasRecovered       bool
	Term, Vote, Commit uint64
	// The log holds the entries after Compacted, through Last.
	Compacted, Applied, Last Position
}

func readMetadata(store kv.Reader) (stored metadata, err error) {
	if encoded := store.Get(metadataKey); encoded != nil {
		err = metadataFormat.Unmarshal(encoded, &stored)
	}
	return stored, err
}

// readRecord returns the zero value if key is absent.
func readRecord[Record any](store kv.Reader, key []byte) (record Record) {
	if encoded := store.Get(key); encoded != nil {
		assertNoError(codec.Unmarshal(encoded, &record))
	}
	return record
}

func makeEntryKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), entryPrefix), index)
}

// IsEntryKey reports that key holds a log entry.
func IsEntryKey(key []byte) bool { return len(key) > 0 && key[0] == entryPrefix }

func getGeneration(store kv.Reader) byte {
	if value := store.Get(generationKey); value != nil {
		return value[0]
	}
	return 0
}

func deleteGeneration(transaction Transaction, generation byte) {
	transaction.DeleteRange([]byte{statePrefix + generation}, []byte{statePrefix + generation + 1})
}

// activateStagedState replaces the state machine's keys with the staged ones.
func activateStagedState(transaction Transaction) {
	generation := getGeneration(transaction)
	deleteGeneration(transaction, generation)
	transaction.Set(generationKey, []byte{1 - generation})
}

// stagePairs writes pairs to the inactive generation, after emptying it if isFirst.
func stagePairs(store Store, pairs []Pair, isFirst bool) {
	generation := 1 - getGeneration(store)
	if isFirst {
		store.Update(false, func(transaction Transaction) { deleteGeneration(transaction, generation) })
	}
	if len(pairs) > 0 {
		store.SetPairs(statePrefix+generation, pairs)
	}
}

// NewStateReader returns the state machine's keys in a view of a Store. Its Scan treats a nil
// end as unbounded.
func NewStateReader(store kv.Reader) kv.Reader {
	return stateReader{store, statePrefix + getGeneration(store)}
}

// NewStateWriter is NewStateReader for a transaction on a stopped replica's Store. Every replica
// must receive the same writes.
func NewStateWriter(transaction Transaction) kv.ReadWriter {
	return newStateWriter(transaction, getGeneration(transaction))
}

type stateReader struct {
	store  kv.Reader
	prefix byte
}

func (r stateReader) addPrefix(key []byte) []byte { return slices.Concat([]byte{r.prefix}, key) }

func (r stateReader) Get(key []byte) []byte { return r.store.Get(r.addPrefix(key)) }

func (r stateReader) Scan(start, end []byte) iter.Seq2[[]byte, []byte] {
	limit := []byte{r.prefix + 1}
	if end != nil {
		limit = r.addPrefix(end)
	}
	return func(yield func(key, value []byte) bool) {
		for key, value := range r.store.Scan(r.addPrefix(start), limit) {
			if !yield(key[1:], value) {
				return
			}
		}
	}
}

type stateWriter struct {
	stateReader
	transaction Transaction
}

func newStateWriter(transaction Transaction, generation byte) kv.ReadWriter {
	return stateWriter{stateReader{transaction, statePrefix + generation}, transaction}
}

func (w stateWriter) Set(key, value []byte) { w.transaction.Set(w.addPrefix(key), value) }

func (w stateWriter) Delete(key []byte) { w.transaction.Delete(w.addPrefix(key)) }

// DeleteRun implements kv.RunDeleter.
func (w stateWriter) DeleteRun(keys [][]byte) {
	prefixed := make([][]byte, len(keys))
	for index, key := range keys {
		prefixed[index] = w.addPrefix(key)
	}
	kv.DeleteRun(w.transaction, prefixed)
}

// assertNoError stops the replica on an error that only a programming error can cause.
func assertNoError(err error) {
	if err != nil {
		panic(fmt.Errorf("replication invariant violated: %w", err))
	}
}

package kv

import (
	"bytes"
	"iter"

	"github.com/google/btree"
)

// Memory is a ReadWriter in memory, for replaying a ledger offline and for simulation.
// It is not safe for concurrent writes.
type Memory struct{ tree *btree.BTreeG[pair] }

type pair struct{ key, value []byte }

// NewMemory returns an empty store.
func NewMemory() *Memory {
	const degree = 16
	return &Memory{btree.NewG(degree, func(a, b pair) bool { return bytes.Compare(a.key, b.key) < 0 })}
}

// Clone returns an independent copy in constant time.
func (m *Memory) Clone() *Memory { return &Memory{m.tree.Clone()} }

// Get implements Reader.
func (m *Memory) Get(key []byte) []byte {
	found, _ := m.tree.Get(pair{key: key})
	return found.value
}

// Scan implements Reader.
func (m *Memory) Scan(start, end []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		m.tree.AscendRange(pair{key: start}, pair{key: end}, func(p pair) bool { return yield(p.key, p.value) })
	}
}

// Set implements ReadWriter.
func (m *Memory) Set(key, value []byte) {
	m.tree.ReplaceOrInsert(pair{bytes.Clone(key), append([]byte{}, value...)})
}

// Delete implements ReadWriter.
func (m *Memory) Delete(key []byte) { m.tree.Delete(pair{key: key}) }

// DeleteRun implements RunDeleter. It deletes the whole range, as a replica's disk does.
func (m *Memory) DeleteRun(keys [][]byte) {
	var inRange [][]byte
	for key := range m.Scan(keys[0], append(bytes.Clone(keys[len(keys)-1]), 0)) {
		inRange = append(inRange, key)
	}
	for _, key := range inRange {
		m.Delete(key)
	}
}

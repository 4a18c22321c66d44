package audit

import (
	"encoding/json"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// merkleRange computes the root hash of the pool log in logarithmic memory.
type merkleRange struct {
	Version int64
	// Roots holds the hash of each maximal complete subtree, largest first.
	Roots []tlog.Hash
}

func (m *merkleRange) appendEntry(entry protocol.Entry) error {
	entry.Index = m.Version
	leaf, err := json.Marshal(entry)
	hash := tlog.RecordHash(leaf)
	for carry := m.Version; carry&1 == 1; carry >>= 1 {
		last := len(m.Roots) - 1
		hash = tlog.NodeHash(m.Roots[last], hash)
		m.Roots = m.Roots[:last]
	}
	m.Roots = append(m.Roots, hash)
	m.Version++
	return err
}

func (m *merkleRange) computeRoot() tlog.Hash {
	if m.Version == 0 {
		return tlog.Hash(digest.Sum(nil))
	}
	root := m.Roots[len(m.Roots)-1]
	for _, left := range slices.Backward(m.Roots[:len(m.Roots)-1]) {
		root = tlog.NodeHash(left, root)
	}
	return root
}

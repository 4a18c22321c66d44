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
	version int64
	// roots holds the hash of each maximal complete subtree, largest first.
	roots []tlog.Hash
}

func (m *merkleRange) appendEntry(entry protocol.Entry) error {
	entry.Index = m.version
	leaf, err := json.Marshal(entry)
	hash := tlog.RecordHash(leaf)
	for carry := m.version; carry&1 == 1; carry >>= 1 {
		last := len(m.roots) - 1
		hash, m.roots = tlog.NodeHash(m.roots[last], hash), m.roots[:last]
	}
	m.roots = append(m.roots, hash)
	m.version++
	return err
}

func (m *merkleRange) computeRoot() tlog.Hash {
	if m.version == 0 {
		return tlog.Hash(digest.Sum(nil))
	}
	root := m.roots[len(m.roots)-1]
	for _, left := range slices.Backward(m.roots[:len(m.roots)-1]) {
		root = tlog.NodeHash(left, root)
	}
	return root
}

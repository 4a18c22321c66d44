package poollog

import (
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

// maxLeafBytes ends a response early, because a model's entry lists thousands of sources.
const maxLeafBytes = 1 << 20

// ProveEntries answers protocol.GetEntries.
func ProveEntries(store kv.Reader, request protocol.EntriesRequest) ([]protocol.ProvenEntry, error) {
	if len(request.Indexes) > protocol.MaxLookupCount {
		return nil, protocol.NewError(protocol.CodeInvalid,
			"indexes has %d elements; expected at most %d", len(request.Indexes), protocol.MaxLookupCount)
	}
	if err := requireVersion(store, request.Version); err != nil {
		return nil, err
	}
	entries := []protocol.ProvenEntry{}
	leafBytes := 0
	for _, index := range request.Indexes {
		if index < 0 || index >= request.Version {
			return nil, protocol.NewError(
				protocol.CodeInvalid,
				"index %d is outside version %d",
				index,
				request.Version,
			)
		}
		proof, err := tlog.ProveRecord(request.Version, index, newHashReader(store))
		if err != nil {
			return nil, err
		}
		leaf := store.Get(makeKey(LeafPrefix, index))
		entries = append(entries, protocol.ProvenEntry{Leaf: string(leaf), Proof: proof})
		leafBytes += len(leaf)
		if leafBytes > maxLeafBytes {
			break
		}
	}
	return entries, nil
}

// VerifyEntry checks that proven is the entry at index of tree, and decodes it.
func VerifyEntry(tree tlog.Tree, index int64, proven protocol.ProvenEntry) (*protocol.Entry, error) {
	if err := tlog.CheckRecord(
		proven.Proof,
		tree.N,
		tree.Hash,
		index,
		tlog.RecordHash([]byte(proven.Leaf)),
	); err != nil {
		return nil, fmt.Errorf("entry %d is not part of version %d: %w", index, tree.N, err)
	}
	return ParseLeaf(proven.Leaf, index)
}

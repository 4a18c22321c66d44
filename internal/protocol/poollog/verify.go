package poollog

import (
	"fmt"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/protocol"
)

// VerifyConsistency checks that the smaller of two trees is a prefix of the larger.
func VerifyConsistency(older, newer tlog.Tree, proof tlog.TreeProof) error {
	if older.N > newer.N {
		older, newer = newer, older
	}
	if older.N == 0 {
		return nil
	}
	if err := tlog.CheckTree(proof, newer.N, newer.Hash, older.N, older.Hash); err != nil {
		return fmt.Errorf("version %d does not extend version %d: %w", newer.N, older.N, err)
	}
	return nil
}

// VerifyPage checks that leafHashes are the whole page at pageIndex of tree.
func VerifyPage(tree tlog.Tree, pageIndex int64, leafHashes []tlog.Hash, proof tlog.RecordProof) error {
	expectedCount := min(protocol.PageSize, tree.N-pageIndex*protocol.PageSize)
	if expectedCount < 1 || int64(len(leafHashes)) != expectedCount {
		return fmt.Errorf(
			"page %d of version %d has %d entries; expected %d",
			pageIndex,
			tree.N,
			len(leafHashes),
			expectedCount,
		)
	}
	pageCount := (tree.N + protocol.PageSize - 1) / protocol.PageSize
	if err := tlog.CheckRecord(proof, pageCount, tree.Hash, pageIndex, computeRoot(leafHashes)); err != nil {
		return fmt.Errorf("page %d is not part of version %d: %w", pageIndex, tree.N, err)
	}
	return nil
}

func computeRoot(hashes []tlog.Hash) tlog.Hash {
	if len(hashes) == 1 {
		return hashes[0]
	}
	split := 1 << (bits.Len(uint(len(hashes)-1)) - 1)
	return tlog.NodeHash(computeRoot(hashes[:split]), computeRoot(hashes[split:]))
}

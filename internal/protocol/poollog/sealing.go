package poollog

import (
	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/base/kv"
)

// minRetainedLevel is that of a page's root, so a proof needs few tiles.
const minRetainedLevel = 7

// CountHashes returns the number of stored hashes.
func CountHashes(store kv.Reader) uint64 { return uint64(tlog.StoredHashCount(GetVersion(store))) }

// IsHashNeeded reports whether a ledger at version must keep a stored hash. Appends and the roots of
// later versions read only the hashes of subtrees whose right sibling is incomplete.
func IsHashNeeded(index uint64, version int64) bool {
	level, position := tlog.SplitStoredHashIndex(int64(index))
	return level >= minRetainedLevel || (position%2 == 0 && (position+2)<<level > version)
}

// FindLastModelIndex returns the index of FindLastModel without reading the entry.
func FindLastModelIndex(store kv.Reader, table string) int64 {
	return findModelIndex(store, table, GetVersion(store))
}

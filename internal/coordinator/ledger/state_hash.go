package ledger

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

// changeSum adds up, over all commands since cluster version 2, the hashes of the pairs that they
// wrote minus those of the pairs that they replaced. It depends on the commands' effects only, not
// on how a release orders or merges its writes. It detects faults, not attacks.
var changeSum = newSingleton[uint64]("change-sum")

// GetStateHash returns the hash that replicas compare, or zero in cluster version 1, whose releases
// compute none. Through the audit trail it also covers a divergence from before version 2.
func GetStateHash(store kv.Reader) uint64 {
	if !HasClusterVersion(store, protocol.ClusterVersion2) {
		return 0
	}
	trailHash := trailHead.get(store).Hash
	return max(1, xxhash.Sum64(binary.BigEndian.AppendUint64(trailHash[:], changeSum.get(store))))
}

func hashPair(key string, value []byte) uint64 {
	if value == nil {
		return 0
	}
	var hashes [16]byte
	binary.BigEndian.PutUint64(hashes[:], xxhash.Sum64String(key))
	binary.BigEndian.PutUint64(hashes[8:], xxhash.Sum64(value))
	return xxhash.Sum64(hashes[:])
}

// commitChanges writes the changes of one command to store.
func commitChanges(store kv.ReadWriter, changes []kv.Change) {
	var difference uint64
	for _, change := range changes {
		difference += hashPair(change.Key, change.NewValue) - hashPair(change.Key, change.OldValue)
	}
	kv.WriteChanges(store, changes)
	if len(changes) > 0 && HasClusterVersion(store, protocol.ClusterVersion2) {
		changeSum.set(store, changeSum.get(store)+difference)
	}
}

// appendOnlyPrefixes start the keys that are new unless the command has read them: events, pool log leaves
// and hashes, layouts, and what a release adds under its sequence. Looking up their old values would take
// more time than any other step of a registration.
var appendOnlyPrefixes = []string{"e/", "p/l", "p/h", "l/r", "r/", "rr/", "pending/"}

func isAppendOnly(key string) bool {
	return slices.ContainsFunc(appendOnlyPrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

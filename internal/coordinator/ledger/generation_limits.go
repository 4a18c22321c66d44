package ledger

import (
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

// generationLimits holds, for each storage node that was leaving when a pool began, the newest generation of keys that
// the restored ledger knew. The lost commands may have removed the node as stolen, and then rotated the keys.
var generationLimits = newCollection[int]("generation-limit")

// limitLeavingNodes follows a restore with a new pool ID.
func (tx *transaction) limitLeavingNodes() {
	tx.setGenerationLimits(keyHistory.get(tx).GetNewestGeneration())
}

// limitEarlierLeavingNodes follows a raise from previousVersion. Below cluster version 6, a restore records no limit.
func (tx *transaction) limitEarlierLeavingNodes(previousVersion protocol.ClusterVersion) {
	if previousVersion < protocol.ClusterVersion6 && GetLineage(tx) != 0 {
		tx.setGenerationLimits(protocol.FoundingGeneration)
	}
}

func (tx *transaction) setGenerationLimits(generation int) {
	if !HasClusterVersion(tx, protocol.ClusterVersion6) {
		return
	}
	for _, name := range listLeavingNames(tx) {
		if _, hasLimit := generationLimits.get(tx, name); !hasLimit {
			generationLimits.set(tx, name, generation)
		}
	}
}

func listLeavingNames(store kv.Reader) []string {
	current, targets := ListStorageNodes(store)
	targetNames := protocol.ListNames(targets)
	return slices.DeleteFunc(protocol.ListNames(current), func(name string) bool {
		return slices.Contains(targetNames, name)
	})
}

// CheckGenerationLimit refuses to move the named storage node to generation.
func CheckGenerationLimit(store kv.Reader, name string, generation int) error {
	limit, hasLimit := generationLimits.get(store, name)
	if !HasClusterVersion(store, protocol.ClusterVersion6) {
		limit = protocol.FoundingGeneration
		hasLimit = GetLineage(store) != 0 && slices.Contains(listLeavingNames(store), name)
	}
	if hasLimit && generation > limit {
		return protocol.NewError(
			protocol.CodeForbidden,
			"%s is leaving since a restore, and may have been removed before the keys of generation %d were introduced; "+
				"replace the node",
			name,
			generation,
		)
	}
	return nil
}

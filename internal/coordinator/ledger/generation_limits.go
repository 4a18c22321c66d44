package ledger

import (
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

// generationLimits holds, for each storage node that was leaving when a pool began, the newest generation of keys that
// the restored ledger knew. The lost commands may have removed the node as stolen, and then rotated the keys.
// The node may as well be honest, and hold the only shards of a file, so the operator's next rotation ends the limits.
var generationLimits = newCollection[int]("generation-limit")

// limitLeavingNodes follows a restore with a new pool ID.
func (tx *transaction) limitLeavingNodes() {
	tx.setGenerationLimits(keyHistory.get(tx).GetNewestGeneration())
}

// limitEarlierLeavingNodes follows a raise from previousVersion. Below cluster version 6, a restore records no limit.
func (tx *transaction) limitEarlierLeavingNodes(previousVersion protocol.ClusterVersion) {
	if previousVersion < protocol.ClusterVersion6 && GetLineage(tx) != 0 && len(listLeavingNames(tx)) > 0 {
		tx.setGenerationLimits(inferGenerationLimit(tx))
	}
}

// inferGenerationLimit replaces the record that cluster version 5 lacks. It excludes the newest generation only if the
// unsealed events show that RecoverKeyChange introduced it.
func inferGenerationLimit(store kv.Reader) int {
	generation := keyHistory.get(store).GetNewestGeneration()
	if generation == protocol.FoundingGeneration {
		return generation
	}
	// A raise must not need a tile, which may be lost.
	sealedEnd := GetSealedEnd(store, protocol.TileEvents)
	for count := GetTrailHead(store).EventCount; count > sealedEnd; count-- {
		if event := getEvent(store, count-1); strings.HasPrefix(event.Action, introductionAction) {
			if event.Actor == "" {
				return generation - 1
			}
			break
		}
	}
	return generation
}

// clearGenerationLimits follows the operator's introduction of a generation.
func (tx *transaction) clearGenerationLimits() {
	for _, name := range generationLimits.listKeys(tx) {
		generationLimits.delete(tx, name)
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
	if !HasClusterVersion(store, protocol.ClusterVersion6) &&
		GetLineage(store) != 0 && slices.Contains(listLeavingNames(store), name) {
		limit, hasLimit = inferGenerationLimit(store), true
	}
	if hasLimit && generation > limit {
		return protocol.NewError(
			protocol.CodeForbidden,
			"%s is leaving since a restore, and may have been removed before the keys of generation %d were introduced; "+
				"if it was not stolen, run 'cirrus alliance rotate-keys' (after 'retire-keys --force', "+
				"if a rotation is unfinished); the node follows within a minute",
			name,
			generation,
		)
	}
	return nil
}

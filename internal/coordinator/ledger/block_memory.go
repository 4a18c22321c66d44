package ledger

import (
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

// blockMemory is what one Block leaves for the next, so that no entry reads a record of every site. It changes no
// outcome. A Block keeps it current, and changes no member, validator, member set or model except by a withdrawal.
type blockMemory struct {
	panels panelCache
	// rosters and calibrationSets are keyed by makeRevisionKey.
	rosters         map[string]roster
	calibrationSets map[string]*protocol.CalibrationSet
	// publisherMargins holds, by table, a number of new publishers that cannot withdraw its view.
	publisherMargins map[string]int
}

func newBlockMemory() *blockMemory {
	return &blockMemory{
		rosters: map[string]roster{}, calibrationSets: map[string]*protocol.CalibrationSet{},
		publisherMargins: map[string]int{},
	}
}

// findBlockMemory returns nil unless store is the transaction of a Block that a Prefetcher applies.
func findBlockMemory(store kv.Reader) *blockMemory {
	if tx, isCommand := store.(*transaction); isCommand {
		return tx.memory
	}
	return nil
}

// clearSummaries keeps the panels, which are compared with the store at each use.
func (m *blockMemory) clearSummaries() {
	clear(m.rosters)
	clear(m.calibrationSets)
	clear(m.publisherMargins)
}

// invalidateSummaries follows a command other than a Block.
func (m *blockMemory) invalidateSummaries(result *Result, changes []kv.Change) {
	hasChanged := func(prefixes ...string) bool {
		return slices.ContainsFunc(changes, func(change kv.Change) bool { return hasKeyPrefix(change, prefixes...) })
	}
	if hasChanged(tables.prefix, members.prefix, validators.prefix) {
		clear(m.rosters)
	}
	if hasChanged(tables.prefix, calibrations.prefix) {
		clear(m.calibrationSets)
	}
	if result.HasNewDirectory || result.HasNewVersion ||
		hasChanged(viewPublishers.prefix, isRestoring.records.prefix) {
		clear(m.publisherMargins)
	}
}

// memoize returns the value of key in cache, which it sets to the result of compute if there is none.
func memoize[Key comparable, Value any](cache map[Key]Value, key Key, compute func() Value) Value {
	value, isCached := cache[key]
	if !isCached {
		value = compute()
		cache[key] = value
	}
	return value
}

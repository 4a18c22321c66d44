package pebblekv

import (
	"encoding/binary"
	"fmt"

	"cirrus.example/cirrus/internal/base/kv"
)

// Continuity owns every key that starts with "#".
const (
	labelKey     = "#l"
	markerPrefix = "#m"
	markerEnd    = "#n"
)

// Continuity checks that a database holds a prefix of its updates. Pebble can mistake a corrupt
// manifest or log for a truncated one, and then opens with later updates but without earlier ones.
// The first update writes Label, and each update replaces its predecessor's marker key, so a gap
// leaves a second marker or no label.
type Continuity struct {
	Label       string
	updateCount uint64
}

// VerifyStore must be called after the database is opened and before RecordUpdate.
func (c *Continuity) VerifyStore(store kv.Reader) error {
	markerCount := 0
	c.updateCount = 0
	for key := range store.Scan([]byte(markerPrefix), []byte(markerEnd)) {
		c.updateCount = binary.BigEndian.Uint64(key[len(markerPrefix):])
		markerCount++
	}
	label := store.Get([]byte(labelKey))
	if (markerCount == 0 && label == nil) || (markerCount == 1 && string(label) == c.Label) {
		return nil
	}
	return fmt.Errorf("found %d update markers and label %q; expected 1 and %q", markerCount, label, c.Label)
}

// RecordUpdate must be called once in every transaction, in the order of their commits.
func (c *Continuity) RecordUpdate(transaction kv.ReadWriter) {
	if c.updateCount == 0 {
		transaction.Set([]byte(labelKey), []byte(c.Label))
	}
	transaction.Delete(binary.BigEndian.AppendUint64([]byte(markerPrefix), c.updateCount))
	c.updateCount++
	transaction.Set(binary.BigEndian.AppendUint64([]byte(markerPrefix), c.updateCount), nil)
}

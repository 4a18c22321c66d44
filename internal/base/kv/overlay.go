package kv

import (
	"bytes"
	"iter"
	"slices"
	"strings"
)

// Overlay is a ReadWriter that buffers its writes over a Reader, and reads each key of it once.
// It is not safe for concurrent use.
type Overlay struct {
	base Reader
	// In both maps, a nil value is an absent key.
	baseValues, writes map[string][]byte
}

// Change is the net effect of the writes to one key. A nil value is an absent key.
type Change struct {
	Key                string
	OldValue, NewValue []byte
}

// NewOverlay returns an Overlay without writes. base must not change while it is in use.
func NewOverlay(base Reader) *Overlay {
	return &Overlay{base: base, baseValues: map[string][]byte{}, writes: map[string][]byte{}}
}

// Get implements Reader.
func (o *Overlay) Get(key []byte) []byte {
	if value, isWritten := o.writes[string(key)]; isWritten {
		return value
	}
	return o.getBaseValue(key)
}

func (o *Overlay) getBaseValue(key []byte) []byte {
	value, isCached := o.baseValues[string(key)]
	if !isCached {
		value = o.base.Get(key)
		o.baseValues[string(key)] = value
	}
	return value
}

// Set implements ReadWriter.
func (o *Overlay) Set(key, value []byte) { o.writes[string(key)] = append([]byte{}, value...) }

// Delete implements ReadWriter.
func (o *Overlay) Delete(key []byte) { o.writes[string(key)] = nil }

// Scan implements Reader.
func (o *Overlay) Scan(start, end []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		var writtenKeys []string
		for key, value := range o.writes {
			if value != nil && key >= string(start) && key < string(end) {
				writtenKeys = append(writtenKeys, key)
			}
		}
		slices.Sort(writtenKeys)
		yieldWritesBefore := func(limit []byte) bool {
			for len(writtenKeys) > 0 && writtenKeys[0] < string(limit) {
				if !yield([]byte(writtenKeys[0]), o.writes[writtenKeys[0]]) {
					return false
				}
				writtenKeys = writtenKeys[1:]
			}
			return true
		}
		for key, value := range o.base.Scan(start, end) {
			if _, isWritten := o.writes[string(key)]; isWritten {
				continue
			}
			if !yieldWritesBefore(key) || !yield(key, value) {
				return
			}
		}
		yieldWritesBefore(end)
	}
}

// ListChanges returns the keys whose values differ from those of the base, in key order.
func (o *Overlay) ListChanges() []Change {
	changes := make([]Change, 0, len(o.writes))
	for key, value := range o.writes {
		oldValue := o.getBaseValue([]byte(key))
		if (oldValue == nil) != (value == nil) || !bytes.Equal(oldValue, value) {
			changes = append(changes, Change{key, oldValue, value})
		}
	}
	slices.SortFunc(changes, func(a, b Change) int { return strings.Compare(a.Key, b.Key) })
	return changes
}

package kv

import (
	"bytes"
	"iter"
	"slices"
)

// Overlay is a ReadWriter that buffers its writes over a Reader, and reads each key of it once.
// It is not safe for concurrent use.
type Overlay struct {
	base    Reader
	entries map[string]*overlayEntry
	// written holds the entries with isWritten.
	written []*overlayEntry
	unused  []overlayEntry
}

// overlayEntry has OldValue if isRead, and NewValue if isWritten.
type overlayEntry struct {
	Change
	isRead, isWritten bool
}

// Change is the net effect of the writes to one key. A nil value is an absent key.
type Change struct {
	Key                string
	OldValue, NewValue []byte
	// IsAdjacent means that this change and the previous one are deletions, and no key lies between theirs.
	IsAdjacent bool
}

// NewOverlay returns an Overlay without writes. base must not change while it is in use.
func NewOverlay(base Reader) *Overlay {
	return &Overlay{base: base, entries: map[string]*overlayEntry{}}
}

// Reserve allocates room for keyCount keys. It must precede any read or write.
func (o *Overlay) Reserve(keyCount int) {
	o.entries, o.unused = make(map[string]*overlayEntry, keyCount), make([]overlayEntry, keyCount)
	o.written = make([]*overlayEntry, 0, keyCount)
}

func (o *Overlay) getEntry(key []byte) *overlayEntry {
	entry := o.entries[string(key)]
	if entry != nil {
		return entry
	}
	if len(o.unused) == 0 {
		o.unused = make([]overlayEntry, 16)
	}
	entry, o.unused = &o.unused[0], o.unused[1:]
	entry.Key = string(key)
	o.entries[entry.Key] = entry
	return entry
}

// Get implements Reader.
func (o *Overlay) Get(key []byte) []byte {
	entry := o.getEntry(key)
	if entry.isWritten {
		return entry.NewValue
	}
	if !entry.isRead {
		entry.OldValue = o.base.Get(key)
		entry.isRead = true
	}
	return entry.OldValue
}

// Set implements ReadWriter.
func (o *Overlay) Set(key, value []byte) { o.writeValue(key, append([]byte{}, value...)) }

// SetImmutable is Set without a copy, for a value that is never modified.
func (o *Overlay) SetImmutable(key, value []byte) {
	if value == nil {
		value = []byte{}
	}
	o.writeValue(key, value)
}

// Delete implements ReadWriter.
func (o *Overlay) Delete(key []byte) { o.writeValue(key, nil) }

func (o *Overlay) writeValue(key, value []byte) {
	entry := o.getEntry(key)
	if !entry.isWritten {
		entry.isWritten = true
		o.written = append(o.written, entry)
	}
	entry.NewValue = value
}

// Scan implements Reader.
func (o *Overlay) Scan(start, end []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		var writtenKeys []string
		for _, entry := range o.written {
			if entry.NewValue != nil && entry.Key >= string(start) && entry.Key < string(end) {
				writtenKeys = append(writtenKeys, entry.Key)
			}
		}
		slices.Sort(writtenKeys)
		yieldWritesBefore := func(limit []byte) bool {
			for len(writtenKeys) > 0 && writtenKeys[0] < string(limit) {
				if !yield([]byte(writtenKeys[0]), o.entries[writtenKeys[0]].NewValue) {
					return false
				}
				writtenKeys = writtenKeys[1:]
			}
			return true
		}
		for key, value := range o.base.Scan(start, end) {
			if entry := o.entries[string(key)]; entry != nil && entry.isWritten {
				continue
			}
			if !yieldWritesBefore(key) || !yield(key, value) {
				return
			}
		}
		yieldWritesBefore(end)
	}
}

// ListChanges returns the keys whose values differ from those of the base, in the order of their first writes. A key
// that was set without being read is taken to be absent from the base if isNew says so.
func (o *Overlay) ListChanges(isNew func(key string) bool) []Change {
	changes := make([]Change, 0, len(o.written))
	followsDeletion := false
	for _, entry := range o.written {
		change := entry.Change
		// A later Set of a scanned key ends its run.
		change.IsAdjacent = change.IsAdjacent && followsDeletion && change.NewValue == nil
		if !entry.isRead && (change.NewValue == nil || !isNew(change.Key)) {
			change.OldValue = o.base.Get([]byte(change.Key))
		}
		if (change.OldValue == nil) != (change.NewValue == nil) || !bytes.Equal(change.OldValue, change.NewValue) {
			changes = append(changes, change)
		}
		followsDeletion = change.NewValue == nil && change.OldValue != nil
	}
	return changes
}

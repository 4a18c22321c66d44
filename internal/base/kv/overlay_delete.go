package kv

// DeleteScanned deletes keys whose OldValue a Scan has just yielded, without reading them again. The caller must not
// add a key between two adjacent ones afterwards.
func (o *Overlay) DeleteScanned(pairs []Change) {
	followsNewWrite := false
	for _, pair := range pairs {
		key := []byte(pair.Key)
		entry := o.getEntry(key)
		if !entry.isWritten {
			entry.OldValue, entry.isRead = pair.OldValue, true
			entry.IsAdjacent = pair.IsAdjacent && followsNewWrite
		}
		followsNewWrite = !entry.isWritten
		o.Delete(key)
	}
}

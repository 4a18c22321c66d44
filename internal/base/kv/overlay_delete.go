package kv

// DeleteScanned deletes keys whose OldValue a Scan has just yielded, without reading them again.
func (o *Overlay) DeleteScanned(pairs []Change) {
	for _, pair := range pairs {
		key := []byte(pair.Key)
		if entry := o.getEntry(key); !entry.isWritten {
			entry.OldValue = pair.OldValue
			entry.isRead = true
		}
		o.Delete(key)
	}
}

package kv

// DeleteScanned deletes keys whose OldValue a Scan has just yielded, without reading them again.
func (o *Overlay) DeleteScanned(pairs []Change) {
	for _, pair := range pairs {
		if _, isWritten := o.writes[pair.Key]; !isWritten {
			o.baseValues[pair.Key] = pair.OldValue
		}
		o.writes[pair.Key] = nil
	}
}

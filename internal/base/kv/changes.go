package kv

// RunDeleter is a store that deletes adjacent keys as one range. Its later scans then skip their values unread.
type RunDeleter interface {
	// DeleteRun deletes keys, which are in order. The store must have no other key between them.
	DeleteRun(keys [][]byte)
}

// DeleteRun is RunDeleter.DeleteRun for any store.
func DeleteRun(store ReadWriter, keys [][]byte) {
	if deleter, isRunDeleter := store.(RunDeleter); isRunDeleter {
		deleter.DeleteRun(keys)
		return
	}
	for _, key := range keys {
		store.Delete(key)
	}
}

// minRunLength keeps a store's ranges few, because each read searches them.
const minRunLength = 16

// WriteChanges applies a result of Overlay.ListChanges to the overlay's base.
func WriteChanges(store ReadWriter, changes []Change) {
	for len(changes) > 0 {
		runLength := 1
		for runLength < len(changes) && changes[runLength].IsAdjacent {
			runLength++
		}
		writeRun(store, changes[:runLength])
		changes = changes[runLength:]
	}
}

func writeRun(store ReadWriter, run []Change) {
	if len(run) >= minRunLength {
		keys := make([][]byte, len(run))
		for index, change := range run {
			keys[index] = []byte(change.Key)
		}
		DeleteRun(store, keys)
		return
	}
	for _, change := range run {
		if change.NewValue == nil {
			store.Delete([]byte(change.Key))
		} else {
			store.Set([]byte(change.Key), change.NewValue)
		}
	}
}

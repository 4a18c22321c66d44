package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

type runRecorder struct {
	*Memory
	runLengths []int
}

func (r *runRecorder) DeleteRun(keys [][]byte) {
	r.runLengths = append(r.runLengths, len(keys))
	r.Memory.DeleteRun(keys)
}

func TestAdjacentDeletionsAreWrittenAsRuns(t *testing.T) {
	const keyCount, retainedIndex, rewrittenIndex = 100, 30, 60
	makeKey := func(index int) []byte { return fmt.Appendf(nil, "key-%03d", index) }
	store := &runRecorder{Memory: NewMemory()}
	for index := range keyCount {
		store.Set(makeKey(index), []byte("old"))
	}
	overlay := NewOverlay(store)
	// This write changes the order of the changes.
	overlay.Set(makeKey(rewrittenIndex), []byte("new"))
	var deletions []Change
	for index := range keyCount - 1 {
		if index != retainedIndex {
			deletions = append(deletions, Change{
				Key: string(makeKey(index)), OldValue: overlay.Get(makeKey(index)),
				IsAdjacent: index > 0 && index != retainedIndex+1,
			})
		}
	}
	overlay.DeleteScanned(deletions)
	WriteChanges(store, overlay.ListChanges(func(string) bool { return false }))

	require.Equal(t, []int{30, 29, 38}, store.runLengths)
	var remainingKeys [][]byte
	for key := range store.Scan(makeKey(0), makeKey(keyCount)) {
		remainingKeys = append(remainingKeys, key)
	}
	require.Equal(t, [][]byte{makeKey(retainedIndex), makeKey(keyCount - 1)}, remainingKeys)
}

func TestRunCoversOnlyKeysThatStayDeleted(t *testing.T) {
	const keyCount = 60
	makeKey := func(index int) []byte { return fmt.Appendf(nil, "key-%03d", index) }
	for _, rewrittenIndex := range []int{10, 30} {
		// Restoring the old value drops the key from the changes.
		for _, value := range []string{"old", "new"} {
			store := NewMemory()
			var deletions []Change
			for index := range keyCount {
				if store.Set(makeKey(index), []byte("old")); index >= 10 {
					deletions = append(
						deletions,
						Change{Key: string(makeKey(index)), OldValue: []byte("old"), IsAdjacent: true},
					)
				}
			}
			overlay := NewOverlay(store)
			overlay.Delete(makeKey(0))
			overlay.DeleteScanned(deletions)
			overlay.Set(makeKey(rewrittenIndex), []byte(value))
			WriteChanges(store, overlay.ListChanges(func(string) bool { return false }))
			for index := range keyCount {
				require.Equal(t, overlay.Get(makeKey(index)), store.Get(makeKey(index)), index)
			}
			require.Equal(t, "old", string(store.Get(makeKey(5))))
		}
	}
}

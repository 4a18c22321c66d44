package pebblestore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
)

func TestRunIsDeletedAsOneRange(t *testing.T) {
	const start, end, rewrittenIndex = 10, 50, 20
	directory := t.TempDir()
	store := openStore(t, directory)
	store.Update(false, func(update core.Transaction) {
		for index := range updateCount {
			core.NewStateWriter(update).Set(makePair(index))
		}
	})
	requirePairs := func(state kv.Reader) {
		scannedCount := 0
		for range state.Scan(nil, nil) {
			scannedCount++
		}
		require.Equal(t, updateCount-(end-start)+1, scannedCount)
		for index := range updateCount {
			key, _ := makePair(index)
			require.Equal(t, index < start || index >= end || index == rewrittenIndex, state.Get(key) != nil, index)
		}
	}
	store.Update(true, func(update core.Transaction) {
		var keys [][]byte
		for index := start; index < end; index++ {
			key, _ := makePair(index)
			keys = append(keys, key)
		}
		state := core.NewStateWriter(update)
		kv.DeleteRun(state, keys)
		require.EqualValues(t, 1, update.(*transaction).batch.Count())
		state.Set(makePair(rewrittenIndex))
		requirePairs(state)
	})
	snapshot := store.NewSnapshot()
	requirePairs(core.NewStateReader(snapshot))
	snapshot.Close()
	require.NoError(t, store.Close())

	store = openStore(t, directory)
	requirePairs(core.NewStateReader(store))
	require.NoError(t, store.Close())
}

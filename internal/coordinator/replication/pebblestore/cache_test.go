package pebblestore

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/replication/core"
)

func TestUpdatesReadWhatTheDatabaseHolds(t *testing.T) {
	store, err := Open(t.TempDir(), func(err error) { panic(err) })
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	random := rand.New(rand.NewPCG(1, 2))
	drawKey := func() []byte { return []byte{'k', byte(random.IntN(8))} }
	for range 2000 {
		store.Update(false, func(transaction core.Transaction) {
			key := drawKey()
			require.Equal(t, store.Get(key), transaction.Get(key))
			switch operation := random.IntN(20); {
			case operation == 0:
				transaction.DeleteRange(drawKey(), []byte("l"))
			case operation < 6:
				transaction.Delete(drawKey())
			default:
				transaction.Set(drawKey(), make([]byte, random.IntN(3)))
			}
		})
	}
}

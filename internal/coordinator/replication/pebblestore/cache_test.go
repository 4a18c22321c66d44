package pebblestore

import (
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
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

func TestSnapshotsReadTheirOwnStateDuringUpdates(t *testing.T) {
	store := openStore(t, t.TempDir())
	defer func() { require.NoError(t, store.Close()) }()
	drawKey := func(random *rand.Rand) []byte { return []byte{'k', byte(random.IntN(8))} }
	var readers sync.WaitGroup
	defer readers.Wait()
	done := make(chan struct{})
	defer close(done)
	for seed := range uint64(3) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 1))
			for isRunning := true; isRunning; {
				snapshot := store.NewSnapshot()
				for range 1 + random.IntN(40) {
					key := drawKey(random)
					expected := snapshot.(cachedSnapshot).Snapshot.Get(key)
					isRunning = isRunning && assert.Equal(t, expected, snapshot.Get(key))
				}
				snapshot.Close()
				select {
				case <-done:
					return
				default:
				}
			}
		})
	}
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 3000 {
		key := drawKey(random)
		before := store.NewSnapshot()
		oldValue := store.Get(key)
		store.Update(false, func(transaction core.Transaction) {
			switch operation := random.IntN(20); {
			case operation == 0:
				transaction.DeleteRange(key, []byte("l"))
			case operation < 6:
				transaction.Delete(key)
			default:
				transaction.Set(key, []byte{byte(index)})
			}
		})
		after := store.NewSnapshot()
		// The older snapshot must neither fill the cache nor read the newer one's entry.
		for range 2 {
			assert.Equal(t, oldValue, before.Get(key))
			assert.Equal(t, store.Get(key), after.Get(key))
		}
		before.Close()
		after.Close()
	}
}

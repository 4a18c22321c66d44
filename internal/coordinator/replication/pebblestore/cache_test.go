package pebblestore

import (
	"bytes"
	"context"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/replication/core"
)

// drawValue returns values on both sides of maxInsertedSize.
func drawValue(random *rand.Rand) []byte {
	return bytes.Repeat([]byte{byte(random.Uint32())}, []int{0, 1, 2, maxInsertedSize + 1}[random.IntN(4)])
}

func TestUpdatesReadTheirOwnWritesDuringPrefetchesAndEvictions(t *testing.T) {
	store := openStore(t, t.TempDir())
	defer func() { require.NoError(t, store.Close()) }()
	store.cache.shards, store.cache.maxGenerationSize = store.cache.shards[:2], 4*entryOverhead
	drawKey := func(random *rand.Rand) []byte { return []byte{'k', byte(random.IntN(24))} }
	var prefetches sync.WaitGroup
	defer prefetches.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	prefetches.Go(func() {
		for random := rand.New(rand.NewPCG(2, 1)); ctx.Err() == nil; {
			store.NewPrefetchReader().Get(drawKey(random))
		}
	})
	random := rand.New(rand.NewPCG(1, 2))
	expected := map[string][]byte{}
	for range 3000 {
		if key, value := drawKey(random), drawValue(random); random.IntN(20) == 0 {
			store.SetPairs(key[0], []core.Pair{{Key: key[1:], Value: value}})
			expected[string(key)] = value
		}
		store.Update(false, func(transaction core.Transaction) {
			for range random.IntN(12) {
				switch key, operation := drawKey(random), random.IntN(60); {
				case operation == 0:
					transaction.DeleteRange(key, []byte("l"))
					maps.DeleteFunc(expected, func(other string, _ []byte) bool { return other >= string(key) })
				case operation == 1:
					actual := map[string][]byte{}
					for key, value := range transaction.Scan([]byte("k"), []byte("l")) {
						actual[string(key)] = append([]byte{}, value...)
					}
					require.Equal(t, expected, actual)
				case operation < 8:
					transaction.Delete(key)
					delete(expected, string(key))
				case operation < 24:
					expected[string(key)] = drawValue(random)
					transaction.Set(key, expected[string(key)])
				default:
					require.Equal(t, expected[string(key)], transaction.Get(key))
				}
			}
		})
	}
}

func TestSnapshotsReadTheirOwnStateDuringUpdates(t *testing.T) {
	store := openStore(t, t.TempDir())
	defer func() { require.NoError(t, store.Close()) }()
	store.cache.shards, store.cache.maxGenerationSize = store.cache.shards[:2], 2*entryOverhead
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
	for range 3000 {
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
				transaction.Set(key, drawValue(random))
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

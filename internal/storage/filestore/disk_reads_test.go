package filestore

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
)

func TestStalledDiskHoldsABoundedNumberOfReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots, resumed := newReadSlots(), make(chan struct{})
		var startedCount, refusedCount atomic.Int64
		read := func(protocol.Attempt) ([]byte, error) {
			startedCount.Add(1)
			<-resumed
			return nil, nil
		}
		for range 1000 {
			go func() {
				if _, err := slots.runRead(t.Context(), read, protocol.Attempt{}); err != nil {
					refusedCount.Add(1)
				}
			}()
		}
		synctest.Wait()
		require.False(t, slots.isStalled())
		time.Sleep(ShardTimeout + time.Second)
		require.True(t, slots.isStalled())
		require.EqualValues(t, maxReadCount, startedCount.Load())
		require.EqualValues(t, 1000-maxReadCount, refusedCount.Load())

		close(resumed)
		synctest.Wait()
		require.False(t, slots.isStalled())
		_, err := slots.runRead(t.Context(), read, protocol.Attempt{})
		require.NoError(t, err)
	})
}

func TestLargestFileIsReadBesideAStalledMinority(t *testing.T) {
	layout := &protocol.Layout{
		FileSize: 78 << 20, DataShardCount: 4, Nodes: []string{"a", "b", "c", "d", "e", "f", "g"},
	}
	shards, _, err := erasure.EncodeShards(layout, make([]byte, layout.FileSize))
	require.NoError(t, err)
	for _, shard := range shards {
		layout.ShardDigests = append(layout.ShardDigests, erasure.ComputeShardDigest(shard))
	}
	for _, isStallReported := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			// Each hedge but the last goes to another stalled node.
			isStalled := func(shardIndex int) bool { return shardIndex >= 3 && shardIndex < 6 }
			store := &Store{name: "a", peers: &peerSet{peers: map[string]*Peer{}}}
			for index, name := range layout.Nodes {
				store.peers.peers[name] = &Peer{name: name}
				health := protocol.StorageHealth{Name: name, IsStalled: isStallReported && isStalled(index)}
				store.peers.peers[name].health.Store(&health)
			}
			store.getShard = func(
				_ *Peer, ctx context.Context, _ *protocol.Layout, index int, _ *Progress,
			) ([]byte, error) {
				if isStalled(index) {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return bytes.Clone(shards[index]), nil
			}
			startTime := time.Now()
			file, err := store.AssembleFile(t.Context(), layout)
			require.NoError(t, err)
			require.Len(t, file.Content, int(layout.FileSize))
			require.Equal(t, isStallReported, time.Since(startTime) == 0)
		})
	}
}

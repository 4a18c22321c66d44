package filestore

import (
	"bytes"
	"context"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
)

func TestShardsLeaveTheSpaceOfTheIndexes(t *testing.T) {
	const capacity = 72 << 20
	disk, err := OpenDisk(t.TempDir(), capacity, func(protocol.Attempt) {})
	require.NoError(t, err)
	defer func() { require.NoError(t, disk.Close()) }()
	writeShard := func(number byte, size int) error {
		shard := make([]byte, size)
		attempt := protocol.Attempt{AttemptID: protocol.AttemptID{number}}
		return disk.writeShard(attempt, shard, erasure.ComputeShardDigest(shard))
	}
	require.ErrorContains(t, writeShard(0, 60<<20), "no space for a shard")

	var writes sync.WaitGroup
	for number := range byte(16) {
		writes.Go(func() { _ = writeShard(number, 6<<20) })
	}
	writes.Wait()
	require.Positive(t, disk.GetStoredBytes())
	require.Less(t, disk.GetStoredBytes(), int64(capacity-32<<20))
}

func TestDiskWithoutReserveTakesOnlySmallerShards(t *testing.T) {
	disk, err := OpenDisk(t.TempDir(), minFreeSpace+1<<20, func(protocol.Attempt) {})
	require.NoError(t, err)
	defer func() { require.NoError(t, disk.Close()) }()
	writeShard := func(fileNumber, attemptNumber byte, size int) error {
		shard := make([]byte, size)
		attempt := protocol.Attempt{FileDigest: digest.Digest{fileNumber}, AttemptID: protocol.AttemptID{attemptNumber}}
		return disk.writeShard(attempt, shard, erasure.ComputeShardDigest(shard))
	}
	require.NoError(t, writeShard(1, 1, 2<<20))
	require.ErrorContains(t, writeShard(2, 2, 1<<10), "no space for a shard")
	require.ErrorContains(t, writeShard(1, 3, 3<<20), "no space for a shard")
	require.NoError(t, writeShard(1, 4, 1<<20))
}

func TestPackedFileIsReadFromItsOwnShardsUnlessOneIsLateOrFails(t *testing.T) {
	// Each data shard has 300 bytes, and holds one file and a half.
	const fileSize, fileCount = 200, 6
	layout := &protocol.Layout{
		FileSize: fileSize * fileCount, DataShardCount: 4, Nodes: []string{"a", "b", "c", "d", "e", "f", "g"},
	}
	layout.Options.PackedFiles = slices.Repeat([]protocol.PackedFile{{FileSize: fileSize}}, fileCount)
	content := make([]byte, layout.FileSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	shards, _, err := erasure.EncodeShards(layout, content)
	require.NoError(t, err)
	for _, shard := range shards {
		layout.ShardDigests = append(layout.ShardDigests, erasure.ComputeShardDigest(shard))
	}
	// readFile returns the sorted indexes of the shards that the node nodeName requests.
	readFile := func(nodeName string, fileIndex int, latency time.Duration, firstShardError error) (indexes []int) {
		synctest.Test(t, func(t *testing.T) {
			store := &Store{name: nodeName, peers: &peerSet{peers: map[string]*Peer{}}}
			store.onUnreadable = func(*protocol.Layout, error) {}
			for _, name := range layout.Nodes {
				store.peers.peers[name] = &Peer{name: name}
			}
			requests := make(chan int, len(shards))
			store.getShard = func(_ *Peer, _ context.Context, _ *protocol.Layout, index int, _ *Progress) ([]byte, error) {
				if requests <- index; index == 0 {
					if time.Sleep(latency); firstShardError != nil {
						return nil, firstShardError
					}
				}
				return bytes.Clone(shards[index]), nil
			}
			file, err := store.AssemblePackedFile(t.Context(), layout, fileIndex)
			require.NoError(t, err)
			require.Equal(t, content[fileIndex*fileSize:][:fileSize], file.Content)
			time.Sleep(ShardTimeout)
			for len(requests) > 0 {
				indexes = append(indexes, <-requests)
			}
		})
		slices.Sort(indexes)
		return indexes
	}
	for _, name := range layout.Nodes {
		for fileIndex, expected := range [][]int{{0}, {0, 1}, {1}, {2}, {2, 3}, {3}} {
			require.Equal(t, expected, readFile(name, fileIndex, minHedgeDelay, nil), "node %s", name)
		}
	}
	// The other shards include the node's own, which is the cheapest.
	require.Equal(t, []int{0, 1, 2, 3, 6}, readFile("g", 0, minHedgeDelay+time.Millisecond, nil))
	require.Equal(t, []int{0, 1, 2, 3, 6}, readFile("g", 0, 0, fs.ErrNotExist))
}

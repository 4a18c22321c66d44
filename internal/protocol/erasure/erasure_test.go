package erasure

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func encodeFile(t testing.TB, file []byte, dataShardCount, nodeCount int) (*protocol.Layout, [][]byte) {
	layout := &protocol.Layout{
		FileSize:       int64(len(file)),
		DataShardCount: dataShardCount,
		Nodes:          make([]string, nodeCount),
	}
	shards, _, err := EncodeShards(layout, file)
	require.NoError(t, err)
	for _, shard := range shards {
		layout.ShardDigests = append(layout.ShardDigests, ComputeShardDigest(shard))
	}
	return layout, shards
}

func TestAnyDataShardCountShardsRestoreTheFile(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	for _, fileSize := range []int{1, 2, 5, 1024, 70_001} {
		file := make([]byte, fileSize)
		_, err := source.Read(file)
		require.NoError(t, err)
		for nodeCount := 1; nodeCount <= 7; nodeCount++ {
			for dataShardCount := 1; dataShardCount <= GetNormalDataShardCount(nodeCount); dataShardCount++ {
				requireEverySubset(t, file, dataShardCount, nodeCount)
			}
		}
	}
}

func requireEverySubset(t *testing.T, file []byte, dataShardCount, nodeCount int) {
	layout, shards := encodeFile(t, slices.Clone(file), dataShardCount, nodeCount)
	for subset := range uint(1) << nodeCount {
		available := make([][]byte, nodeCount)
		for index := range available {
			if subset>>index&1 == 1 {
				available[index] = shards[index]
			}
		}
		restored, err := RestoreFile(layout, available)
		require.Equal(
			t,
			bits.OnesCount(subset) >= dataShardCount,
			err == nil,
			"subset %b of %d nodes: %v",
			subset,
			nodeCount,
			err,
		)
		require.True(t, err != nil || bytes.Equal(file, restored))
	}
}

func TestCorruptionIsDetected(t *testing.T) {
	layout, shards := encodeFile(t, []byte("the content of a file"), 2, 5)
	require.Error(t, VerifyShard(layout, 0, shards[1]))
	shards[4][3] ^= 1
	require.Error(t, VerifyShard(layout, 4, shards[4]))
	_, err := RestoreFile(layout, [][]byte{nil, shards[1], nil, nil, shards[4]})
	require.Error(t, err)
}

func TestEveryRangeNeedsOnlyItsShardsOrAnyDataShardCount(t *testing.T) {
	file := []byte("the content of a stripe")
	layout, shards := encodeFile(t, slices.Clone(file), 4, 9)
	parityShards := slices.Concat(make([][]byte, 5), shards[5:])
	for start := range file {
		for end := start + 1; end <= len(file); end++ {
			selected := Range{start, end}
			indexes := selected.ListShardIndexes(layout)
			require.Len(t, indexes, (end-1)/6-start/6+1)
			ownShards := make([][]byte, len(shards))
			for _, index := range indexes {
				ownShards[index] = shards[index]
			}
			for _, available := range [][][]byte{ownShards, parityShards} {
				restored, err := RestoreRange(layout, available, selected)
				require.NoError(t, err)
				require.Equal(t, file[start:end], restored)
			}
		}
	}
}

package filestore

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/erasure"
	"cirrus.example/cirrus/internal/protocol"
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

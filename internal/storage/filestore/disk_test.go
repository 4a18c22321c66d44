package filestore

import (
	"sync"
	"testing"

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

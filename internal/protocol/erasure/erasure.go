// Package erasure codes files into Reed-Solomon shards, and decides how many must be durable.
package erasure

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/reedsolomon"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/protocol"
)

// MaxNodeCount is the largest supported membership.
const MaxNodeCount = 64

// ErrCorruptShard means that a shard differs from its layout.
var ErrCorruptShard = errors.New("does not match its digest")

// GetFaultCount returns the size of the largest minority of nodeCount nodes.
func GetFaultCount(nodeCount int) int { return (nodeCount - 1) / 2 }

// GetNormalDataShardCount returns the largest data shard count at which a write can be
// acknowledged without its slowest node.
func GetNormalDataShardCount(nodeCount int) int { return max(1, nodeCount-GetFaultCount(nodeCount)-1) }

// GetWideDataShardCount returns the largest data shard count at which a file survives any minority.
func GetWideDataShardCount(nodeCount int) int { return nodeCount - GetFaultCount(nodeCount) }

// IsDegraded reports whether layout takes more space than normal, because nodes were down, and awaits re-encoding.
func IsDegraded(layout *protocol.Layout) bool {
	return !layout.Options.IsAbandoned && layout.DataShardCount < GetNormalDataShardCount(layout.GetWrittenNodeCount())
}

// GetShardSize returns the size of each shard of layout, in bytes.
func GetShardSize(layout *protocol.Layout) int {
	return (int(layout.GetStoredSize()) + layout.DataShardCount - 1) / layout.DataShardCount
}

// ComputeShardDigest returns the digest that a layout records for shard.
func ComputeShardDigest(shard []byte) uint64 { return xxhash.Sum64(shard) }

// VerifyShard checks that shard is the one at shardIndex of layout.
func VerifyShard(layout *protocol.Layout, shardIndex int, shard []byte) error {
	if len(shard) != GetShardSize(layout) || ComputeShardDigest(shard) != layout.ShardDigests[shardIndex] {
		return fmt.Errorf("shard %d of file %s %w", shardIndex, layout.FileDigest, ErrCorruptShard)
	}
	return nil
}

// encoders holds one reedsolomon.Encoder for each pair of data shard count and node count.
var encoders sync.Map

func getEncoder(layout *protocol.Layout) (reedsolomon.Encoder, error) {
	key := [2]int{layout.DataShardCount, len(layout.Nodes)}
	if cached, isCached := encoders.Load(key); isCached {
		return cached.(reedsolomon.Encoder), nil
	}
	// Concurrent files already occupy the cores.
	encoder, err := reedsolomon.New(key[0], key[1]-key[0], reedsolomon.WithMaxGoroutines(1))
	if err == nil {
		encoders.Store(key, encoder)
	}
	return encoder, err
}

// EncodeShards returns one shard for each node of layout. Shards may alias file, which is only
// read. release recycles the other shards.
func EncodeShards(layout *protocol.Layout, file []byte) (shards [][]byte, release func(), err error) {
	shardSize := GetShardSize(layout)
	shards = make([][]byte, len(layout.Nodes))
	var allocated [][]byte
	release = func() {
		for _, shard := range allocated {
			bufferpool.Put(shard)
		}
	}
	for index := range shards {
		switch remainder := file[min(index*shardSize, len(file)):]; {
		case layout.DataShardCount == 1:
			shards[index] = file
		case len(remainder) >= shardSize:
			shards[index] = remainder[:shardSize]
		default:
			shards[index] = bufferpool.Get(shardSize)
			allocated = append(allocated, shards[index])
			if index < layout.DataShardCount {
				clear(shards[index][copy(shards[index], remainder):])
			}
		}
	}
	encoder, err := getEncoder(layout)
	if err != nil || layout.DataShardCount == 1 {
		return shards, release, err
	}
	return shards, release, encoder.Encode(shards)
}

// RestoreFile assembles a file from verified shards, of which absent ones are nil. It verifies
// each shard that it reconstructs. The result is a buffer from package bufferpool.
func RestoreFile(layout *protocol.Layout, shards [][]byte) ([]byte, error) {
	encoder, err := getEncoder(layout)
	if err != nil {
		return nil, err
	}
	shardSize := GetShardSize(layout)
	file := bufferpool.Get(layout.DataShardCount * shardSize)
	shards = slices.Clone(shards)
	var absentIndexes []int
	for index, shard := range shards[:layout.DataShardCount] {
		if copy(file[index*shardSize:], shard) == 0 {
			// The library reconstructs into the capacity of an empty shard.
			shards[index] = file[index*shardSize:][:0]
			absentIndexes = append(absentIndexes, index)
		}
	}
	if err := encoder.ReconstructData(shards); err != nil {
		return nil, fmt.Errorf("restore file %s: %w", layout.FileDigest, err)
	}
	for _, index := range absentIndexes {
		if err := VerifyShard(layout, index, file[index*shardSize:][:shardSize]); err != nil {
			return nil, err
		}
	}
	return file[:layout.GetStoredSize()], nil
}

// Range selects the stored bytes of a layout from Start to before End.
type Range struct{ Start, End int }

// ListShardIndexes returns the data shards that hold r.
func (r Range) ListShardIndexes(layout *protocol.Layout) (indexes []int) {
	shardSize := GetShardSize(layout)
	for index := r.Start / shardSize; index*shardSize < r.End; index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

// RestoreRange is RestoreFile for a part of the file. The shards of ListShardIndexes are enough.
func RestoreRange(layout *protocol.Layout, shards [][]byte, selected Range) ([]byte, error) {
	indexes := selected.ListShardIndexes(layout)
	size := selected.End - selected.Start
	if slices.ContainsFunc(indexes, func(index int) bool { return shards[index] == nil }) {
		file, err := RestoreFile(layout, shards)
		if err != nil || size == len(file) {
			return file, err
		}
		defer bufferpool.Put(file)
		return append(bufferpool.Get(size)[:0], file[selected.Start:selected.End]...), nil
	}
	content, shardSize := bufferpool.Get(size), GetShardSize(layout)
	for _, index := range indexes {
		offset := index*shardSize - selected.Start
		copy(content[max(0, offset):], shards[index][max(0, -offset):])
	}
	return content, nil
}

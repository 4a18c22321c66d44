package repair

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
	"cirrus.example/cirrus/internal/storage/filestore"
)

// A membership change keeps a file's attempt and data shard count where it can. A parity shard
// depends only on its index and the data shard count, so an added node gets one more parity shard,
// or the shard of a removed node, and no other node writes anything.

// maxSpaceFactor bounds the size of a moved file's shards, against that of a new file's.
const maxSpaceFactor = 1.5

// canMoveShards reports whether layout may keep its data shard count, when a rewrite would follow plan. When
// space is low, a larger count is worth rewriting the file, since it shrinks the shard on every node.
func (s *Service) canMoveShards(plan filestore.WritePlan, layout *protocol.Layout) bool {
	normalCount := plan.GetNormalDataShardCount()
	maxCount := normalCount
	if layout.DataShardCount > erasure.GetNormalDataShardCount(layout.GetWrittenNodeCount()) {
		maxCount = erasure.GetWideDataShardCount(len(plan.Nodes))
	}
	if layout.Epoch == plan.Epoch || layout.DataShardCount > maxCount || layout.Options.IsAbandoned {
		return false
	}
	// A moved layout stays degraded, which only a later rewrite with a larger count ends.
	if erasure.IsDegraded(layout) &&
		(layout.DataShardCount < plan.DataShardCount || layout.DataShardCount == normalCount) {
		return false
	}
	isWasteful := float64(plan.DataShardCount) > maxSpaceFactor*float64(layout.DataShardCount)
	return !isWasteful && (layout.DataShardCount >= plan.DataShardCount || !s.store.IsSpaceLow())
}

// assignSlots keeps each remaining node at its index, and gives the added ones the first free indexes.
func assignSlots(previous, targets []string) []string {
	slots := slices.Clone(previous)
	for index, name := range slots {
		if !slices.Contains(targets, name) {
			slots[index] = protocol.VacantSlot
		}
	}
	for _, name := range targets {
		if slices.Contains(previous, name) {
			continue
		}
		if index := slices.Index(slots, protocol.VacantSlot); index >= 0 {
			slots[index] = name
		} else {
			slots = append(slots, name)
		}
	}
	return slots
}

func hasHolders(layout *protocol.Layout, nodes []protocol.Node) bool {
	return slices.Equal(layout.ListHolders(), slices.Sorted(slices.Values(protocol.ListNames(nodes))))
}

// planSlots applies each membership that has followed that of previous. A node thus keeps the slot that an
// interrupted migration gave it, and no uncommitted move can have left it another shard. The result is nil
// if directory does not know the membership of previous.
func planSlots(previous *protocol.Layout, directory *protocol.Directory) (slots []string) {
	memberships := directory.EarlierStorageSets
	if len(memberships) == 0 {
		memberships = [][]protocol.Node{directory.StorageNodes}
	}
	for _, nodes := range slices.Concat(memberships, [][]protocol.Node{directory.GetTargetNodes()}) {
		if hasHolders(previous, nodes) {
			slots = previous.Nodes
		} else if slots != nil {
			slots = assignSlots(slots, protocol.ListNames(nodes))
		}
	}
	// Only a move that adds a node extends the shard digests.
	for len(slots) > len(previous.Nodes) && slots[len(slots)-1] == protocol.VacantSlot {
		slots = slots[:len(slots)-1]
	}
	return slots
}

// moveShards returns the layout of previous under plan, or nil if too few of its shards are durable
// on the nodes of plan to survive their minority. An added node that misses its shard repairs it.
func (s *Service) moveShards(
	ctx context.Context, plan filestore.WritePlan, previous *protocol.Layout, holders []string,
) (*protocol.Layout, error) {
	layout := *previous
	layout.Epoch = plan.Epoch
	directory := s.members.GetSnapshot()
	if directory.StorageEpoch != plan.Epoch || len(directory.NextStorageNodes) == 0 {
		return nil, fmt.Errorf("the migration to storage epoch %d has ended", plan.Epoch)
	}
	if layout.Nodes = planSlots(previous, directory.Directory); layout.Nodes == nil {
		return nil, nil
	}
	layout.Options.WrittenNodeCount = previous.GetWrittenNodeCount()
	mustVerify := requiresVerifiedShards(plan, previous)
	var durableCount int
	var addedIndexes []int
	for index, name := range layout.Nodes {
		switch {
		case name == protocol.VacantSlot:
		case !slices.Contains(previous.Nodes, name):
			addedIndexes = append(addedIndexes, index)
		case slices.Contains(holders, name) && (!mustVerify || s.verifyShard(ctx, previous, index)):
			durableCount++
		}
	}
	quorum := layout.DataShardCount + plan.FaultCount
	if durableCount+len(addedIndexes) < quorum {
		return nil, nil
	}
	if len(addedIndexes) > 0 {
		missedNodes, err := s.writeAddedShards(ctx, previous, &layout, addedIndexes)
		if err != nil || durableCount+len(addedIndexes)-len(missedNodes) < quorum ||
			slices.ContainsFunc(missedNodes, s.mayHaveRefusedSlot) {
			return nil, err
		}
	}
	return &layout, nil
}

// requiresVerifiedShards reports whether plan drops a holder of previous, and its quorum has too few spare shards
// to cover undetected corruption on one holder, or on a minority of them. listPresentShards reads no shard.
func requiresVerifiedShards(plan filestore.WritePlan, previous *protocol.Layout) bool {
	holders := previous.ListHolders()
	return plan.FaultCount < max(1, erasure.GetFaultCount(len(holders))) &&
		slices.ContainsFunc(holders, func(name string) bool { return !slices.Contains(plan.Nodes, name) })
}

// verifyShard reports whether the node at shardIndex of layout can read its shard, with the recorded digest.
func (s *Service) verifyShard(ctx context.Context, layout *protocol.Layout, shardIndex int) bool {
	if layout.Nodes[shardIndex] == s.name {
		return s.store.VerifyLocalShard(layout, shardIndex)
	}
	return s.readShard(ctx, layout, shardIndex) == nil
}

// mayHaveRefusedSlot reports whether the named node, which confirmed no shard, may hold another of the attempt.
// It would count as a holder ever after.
func (s *Service) mayHaveRefusedSlot(name string) bool {
	return slices.Contains(protocol.ListNames(s.members.GetSnapshot().StorageNodes), name) &&
		!s.store.GetPeer(name).IsUnreachable()
}

// writeAddedShards sets the shard digests of layout, and returns the added nodes that confirmed no shard.
func (s *Service) writeAddedShards(
	ctx context.Context, previous, layout *protocol.Layout, addedIndexes []int,
) (missedNodes []string, err error) {
	file, err := s.assembleFile(ctx, previous)
	if err != nil {
		return nil, err
	}
	// After a failed request, net/http may still be reading a shard, so the buffers are not recycled.
	shards, releaseShards, err := erasure.EncodeShards(layout, file.Content)
	if err != nil {
		return nil, err
	}
	layout.ShardDigests = make([]uint64, len(shards))
	for index, shard := range shards {
		layout.ShardDigests[index] = erasure.ComputeShardDigest(shard)
	}
	if !slices.Equal(layout.ShardDigests[:len(previous.Nodes)], previous.ShardDigests) {
		return nil, fmt.Errorf("the shards of file %s differ when it is coded for %d nodes",
			layout.FileDigest, len(shards))
	}
	var mutex sync.Mutex
	var writes sync.WaitGroup
	for _, index := range addedIndexes {
		writes.Go(func() {
			target := s.store.GetPeer(layout.Nodes[index])
			if target.IsUnreachable() || target.PutShard(ctx, layout, index, shards[index]) != nil {
				mutex.Lock()
				defer mutex.Unlock()
				missedNodes = append(missedNodes, layout.Nodes[index])
			}
		})
	}
	writes.Wait()
	if len(missedNodes) == 0 {
		releaseShards()
		file.Release()
	}
	return missedNodes, nil
}

package filestore

import (
	"context"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// maxUsageRatio bounds a site's shards relative to the space that is still free. One site alone thus
	// stops at a tenth of free space, where the operator's alert fires.
	maxUsageRatio = 9
	usageTimeout  = time.Second
)

// CheckSiteShare refuses a new batch of a site that would otherwise take the last free space from the
// other sites. A quota cannot do that, because the ledger does not know the disks.
func (s *Store) CheckSiteShare(ctx context.Context, site string, batchSize int64) error {
	s.batchSizes.Store(site, batchSize)
	return s.checkShare(ctx, site, batchSize)
}

// checkNextBatch is CheckSiteShare for another batch of the size that site last sent.
func (s *Store) checkNextBatch(ctx context.Context, site string) error {
	batchSize, _ := s.batchSizes.LoadOrStore(site, int64(0))
	return s.checkShare(ctx, site, batchSize.(int64))
}

func (s *Store) checkShare(ctx context.Context, site string, batchSize int64) error {
	nodes := s.members.GetSnapshot().GetTargetNodes()
	dataShardCount := int64(erasure.GetNormalDataShardCount(len(nodes)))
	usableSpace := s.findUsableSpace(nodes)
	maxUsage := maxUsageRatio * max(0, usableSpace-batchSize/dataShardCount)
	// checkSpace describes full disks. No site can have more than all shards of this node.
	if usableSpace <= 0 || s.disk.GetStoredBytes() <= maxUsage {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	storedBytes, err := rpc.CallLeader(ctx, s.client, protocol.GetStoredBytes, site)
	if err != nil {
		return protocol.NewError(protocol.CodeUnavailable, "get the stored bytes of %s: %v", site, err)
	}
	if storedBytes/dataShardCount <= maxUsage {
		return nil
	}
	return protocol.NewError(protocol.CodeStorageFull,
		"the disks of the storage nodes are nearly full, and the batches of %s take over %d times the free space, "+
			"which is left to other sites; the alliance operator must enlarge them or add storage nodes",
		site, maxUsageRatio)
}

// findUsableSpace returns the bytes that each of nodes can store before checkSpace fails, or 0 if too few
// have reported their space.
func (s *Store) findUsableSpace(nodes []protocol.Node) int64 {
	var freeBytes []int64
	for _, node := range nodes {
		if node.Name == s.name {
			// A report omits the latest uploads. A disk that cannot be measured counts as full.
			space, _ := s.disk.measureSpace()
			freeBytes = append(freeBytes, space.FreeBytes)
		} else if health := s.peers.getPeer(node.Name).health.Load(); health != nil {
			freeBytes = append(freeBytes, health.Disk.FreeBytes)
		}
	}
	slices.Sort(freeBytes)
	if index := erasure.GetFaultCount(len(nodes)); index < len(freeBytes) {
		return freeBytes[index] - ReservedSpace
	}
	return 0
}

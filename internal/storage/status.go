package storage

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

// statusTimeout bounds the wait for the ledger, so that a node reports even when it is cut off.
const statusTimeout = time.Second

type counters struct {
	scrubPasses, corruptShards, repairedShards, collectedShards, refusedUploads atomic.Int64
}

func (n *Node) getHealth(context.Context, protocol.Peer, protocol.Empty) (protocol.StorageHealth, error) {
	return n.describeHealth(), nil
}

func (n *Node) describeHealth() protocol.StorageHealth {
	health := n.disk.getHealth(n.name)
	health.IsLagging = n.catalog.IsLagging() || !n.fitter.HasPlans()
	health.UnwritableNodes = n.peers.listUnwritable(n.members.GetSnapshot().GetTargetNodes())
	health.FitFailures = n.fitter.GetFailures()
	return health
}

func (n *Node) getStatus(ctx context.Context, _ protocol.Peer, _ protocol.Empty) (protocol.StorageStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	isCaughtUp := n.catalog.Synchronize(ctx) == nil && n.disk.VerifySegments() == nil && n.checkPresence(ctx) == nil &&
		!n.archive.IsFailing()
	// Read first, so that the backlog includes what the counted passes found.
	scrubPassCount := n.counters.scrubPasses.Load()
	health := n.describeHealth()
	position, positionError := n.catalog.GetPosition()
	totals, totalsError := n.catalog.GetTotals()
	daysUntilFull, growthError := n.estimateDaysUntilFull(health.Disk)
	status := protocol.StorageStatus{
		DaysUntilFull: daysUntilFull, LatestClusterVersion: protocol.LatestClusterVersion,
		StorageHealth: health, CatalogPosition: position,
		FileCount: totals.FileCount, FileBytes: totals.FileBytes, StoredBytes: n.disk.GetStoredBytes(),
		MissingShardCount:   n.repairs.countTasksExcept(n.lostFiles.isDispensable),
		LostBatches:         n.lostFiles.describeLostBatches(),
		LostTileCount:       n.countLostTiles(ctx),
		OutdatedLayoutCount: totals.CountOutdated(n.members.GetSnapshot().StorageEpoch),
		ScrubPassCount:      scrubPassCount,
		CorruptShardCount:   n.counters.corruptShards.Load(),
		RepairedShardCount:  n.counters.repairedShards.Load(),
		CollectedShardCount: n.counters.collectedShards.Load(),
		RefusedUploadCount:  n.counters.refusedUploads.Load(),
	}
	status.IsFullyRedundant = isCaughtUp && status.MissingShardCount == 0 && status.OutdatedLayoutCount == 0
	return status, cmp.Or(positionError, totalsError, growthError)
}

package storage

import (
	"cmp"
	"context"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/admission"
)

// statusTimeout bounds the wait for the ledger, so that a node reports even when it is cut off.
const statusTimeout = time.Second

func (n *Node) getHealth(
	_ context.Context, caller protocol.Peer, heartbeat protocol.Heartbeat,
) (protocol.StorageHealth, error) {
	if caller.Role == protocol.RoleStorage {
		n.store.RecordHeartbeat(caller.Name, heartbeat)
	}
	return n.describeHealth(), nil
}

func (n *Node) describeHealth() protocol.StorageHealth {
	health := n.store.GetHealth()
	health.IsLagging = n.catalog.IsLagging() || !n.fitter.HasPlans()
	health.HasSpareCapacity = n.ingest.HasSpareCapacity()
	health.HasSlowReencoding = n.repair.HasSlowReencoding()
	health.FitFailures = n.fitter.GetFailures()
	return health
}

func (n *Node) getStatus(ctx context.Context, _ protocol.Peer, _ protocol.Empty) (protocol.StorageStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	// On a stalled disk, these calls would block beyond their context.
	isCaughtUp := !n.store.GetHealth().IsStalled &&
		n.catalog.Synchronize(ctx) == nil && n.repair.FindMissingShards(ctx) == nil && n.archive.IsCurrent()
	health := n.describeHealth()
	position, positionError := n.catalog.GetPosition()
	totals, totalsError := n.catalog.GetTotals()
	daysUntilFull, growthError := n.estimateDaysUntilFull(health.Disk)
	status := protocol.StorageStatus{
		DaysUntilFull: daysUntilFull, LatestClusterVersion: protocol.LatestClusterVersion,
		StorageHealth: health, CatalogPosition: position,
		FileCount: totals.FileCount, FileBytes: totals.FileBytes, StoredBytes: n.disk.GetStoredBytes(),
		OutdatedLayoutCount: totals.CountOutdated(n.members.GetSnapshot().StorageEpoch),
		RefusedUploadCount:  n.admission.GetRefusalCount(),
	}
	n.repair.FillStatus(ctx, &status)
	status.IsFullyRedundant = isCaughtUp && status.MissingShardCount == 0 && status.OutdatedLayoutCount == 0
	return status, cmp.Or(positionError, totalsError, growthError)
}

func (n *Node) getPeerRoundTrip() time.Duration {
	var roundTrips []time.Duration
	for _, node := range n.members.GetSnapshot().GetTargetNodes() {
		if node.Name != n.name {
			roundTrips = append(roundTrips, n.client.GetRoundTrip(node.Address))
		}
	}
	return admission.ComputeMedianRoundTrip(roundTrips)
}

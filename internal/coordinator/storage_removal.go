package coordinator

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/layoutlog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	removalPollInterval   = 50 * time.Millisecond
	removalSurveyInterval = time.Second
	// archiveConfirmationTimeout is below the timeout of a caller's attempt, so that the refusal reaches it.
	archiveConfirmationTimeout = 2 * protocol.PollTimeout
)

// pendingRemoval is a migration that has moved every shard off drainedNodes.
type pendingRemoval struct {
	storageEpoch                 uint64
	drainedNodes, remainingNodes []protocol.Node
	// archiveIndex and catalog include the end of the drain.
	archiveIndex uint64
	catalog      protocol.CatalogPosition
}

func (d *driver) recordArchivePoll(nodeName string, request protocol.ArchiveRequest, canSync bool) {
	if canSync {
		d.archivePolls.Store(nodeName, request)
	} else {
		d.archivePolls.Delete(nodeName)
	}
}

// isPollWithoutSyncReport recognizes a release before 0.6.0 while the cluster version admits one. A later release
// also omits SyncedIndex while its writes fail, but always sends Address.
func (s *Server) isPollWithoutSyncReport(request protocol.ArchiveRequest) bool {
	return request.SyncedIndex == 0 && request.Address == "" &&
		!s.loadDirectory().HasClusterVersion(protocol.ClusterVersion4)
}

// finishRemovals proposes each ledger.FinishRemoval, until the leadership of d ends.
func (s *Server) finishRemovals(d *driver) {
	for rpc.Sleep(d.ctx, removalPollInterval) == nil {
		if removal := s.findPendingRemoval(); removal != nil && s.waitForRemainingNodes(d, removal) {
			command := ledger.FinishRemoval{StorageEpoch: removal.storageEpoch}
			_, err := proposeCommand(d.ctx, s, s.client.Identity.Peer, command)
			slog.Info("proposed the end of a removal", "storage_epoch", removal.storageEpoch, "error", err)
		}
	}
}

// findPendingRemoval also returns nil while the ledger may lack history.
func (s *Server) findPendingRemoval() *pendingRemoval {
	if len(s.loadDirectory().NextStorageNodes) == 0 || s.checkHistory("", s.client.Identity.Peer) != nil {
		return nil
	}
	removal := readLocal(s, func(store kv.Reader) *pendingRemoval {
		drainedNodes := ledger.ListDrainedNodes(store)
		if len(drainedNodes) == 0 || ledger.IsRestoring(store) {
			return nil
		}
		directory := ledger.GetDirectory(store)
		return &pendingRemoval{
			storageEpoch: directory.StorageEpoch, catalog: layoutlog.GetPosition(store),
			drainedNodes: drainedNodes, remainingNodes: directory.NextStorageNodes,
		}
	})
	if removal != nil {
		removal.archiveIndex = s.replica.GetAppliedIndex()
	}
	return removal
}

// waitForRemainingNodes returns true once a majority of removal.remainingNodes have caught up, or canWaiveMajority
// has held for storageAbsenceTimeout. It returns false if the leadership or the storage epoch ends first.
func (s *Server) waitForRemainingNodes(d *driver, removal *pendingRemoval) bool {
	startTime := time.Now()
	blockedTime, surveyTime := startTime, startTime
	var catchUpTime time.Time
	logLimit := rate.Sometimes{Interval: time.Minute}
	for d.ctx.Err() == nil && s.loadDirectory().StorageEpoch == removal.storageEpoch {
		laggingNames := d.listLaggingNodes(removal)
		if 2*len(laggingNames) < len(removal.remainingNodes) {
			if time.Since(catchUpTime) < protocol.PollTimeout {
				return true
			}
			// While the majority lagged, the drained nodes alone may have archived later commands.
			catchUpTime, removal.archiveIndex = time.Now(), s.replica.GetAppliedIndex()
			continue
		}
		if time.Since(surveyTime) > removalSurveyInterval {
			if !s.canWaiveMajority(d, removal, laggingNames) {
				blockedTime = time.Now()
			} else if time.Since(blockedTime) > storageAbsenceTimeout {
				return true
			}
			surveyTime = time.Now()
		}
		if time.Since(startTime) > storageAbsenceTimeout {
			logLimit.Do(func() { slog.Warn("a removal waits for archives and catalogs", "nodes", laggingNames) })
		}
		_ = rpc.Sleep(d.ctx, removalPollInterval) // The loop checks d.ctx.
	}
	return false
}

// listLaggingNodes names the remaining nodes whose synced archive or catalog is behind that of removal.
func (d *driver) listLaggingNodes(removal *pendingRemoval) []string {
	return slices.DeleteFunc(protocol.ListNames(removal.remainingNodes), func(name string) bool {
		value, _ := d.archivePolls.Load(name)
		poll, hasPolled := value.(protocol.ArchiveRequest)
		return hasPolled && poll.SyncedIndex >= removal.archiveIndex &&
			poll.Catalog.Version >= removal.catalog.Version &&
			poll.Catalog.LayoutRevision >= removal.catalog.LayoutRevision
	})
}

// canWaiveMajority keeps dead nodes removable: it reports that no drained node answers, and that each of
// laggingNames is silent or unwritable. Some node must answer, or the leader itself may be partitioned.
func (s *Server) canWaiveMajority(d *driver, removal *pendingRemoval, laggingNames []string) bool {
	nodes := slices.Concat(removal.drainedNodes, removal.remainingNodes)
	statuses, callErrors := callNodes(d.ctx, s.client, nodes, protocol.GetStorageStatus, protocol.Empty{})
	for index, node := range nodes {
		canCatchUp := slices.Contains(laggingNames, node.Name) && statuses[index].IsWritable
		if callErrors[index] == nil && (index < len(removal.drainedNodes) || canCatchUp) {
			return false
		}
	}
	return slices.Contains(callErrors, nil) && d.ctx.Err() == nil
}

// confirmArchives serves protocol.ConfirmArchives. Unlike waitForAgreement, it waives no node that has stopped polling.
func (s *Server) confirmArchives(ctx context.Context, _ protocol.Peer, empty protocol.Empty) (protocol.Empty, error) {
	ctx, cancel := context.WithTimeout(ctx, archiveConfirmationTimeout)
	defer cancel()
	d, err := s.confirmLeadership(ctx)
	if err != nil {
		return empty, err
	}
	nodes := readLocal(s, ledger.GetDirectory).StorageNodes
	removal := &pendingRemoval{remainingNodes: nodes, archiveIndex: s.replica.GetAppliedIndex()}
	for {
		laggingNames := d.listLaggingNodes(removal)
		if 2*len(laggingNames) <= len(nodes) {
			return empty, nil
		}
		if rpc.Sleep(ctx, removalPollInterval) != nil {
			return empty, protocol.NewError(protocol.CodeUnavailable,
				"the archives of the storage nodes %v lack the last commands; start, repair or remove those nodes",
				laggingNames)
		}
	}
}

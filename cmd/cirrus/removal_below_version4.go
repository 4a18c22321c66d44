package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// storageProbeTimeout exceeds the time for which a storage node waits for the ledger before it reports.
	storageProbeTimeout = 2 * protocol.PollTimeout
	// confirmationAttemptTimeout exceeds the time after which the leader refuses ConfirmArchives.
	confirmationAttemptTimeout = 3 * protocol.PollTimeout
)

// fetchStorageStatus retries for storageProbeTimeout.
func fetchStorageStatus(ctx context.Context, operator *rpc.Client, node protocol.Node) (protocol.StorageStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, storageProbeTimeout)
	defer cancel()
	return rpc.RetryTransient(ctx, func(ctx context.Context) (protocol.StorageStatus, error) {
		return rpc.Call(ctx, operator, node.Address, protocol.GetStorageStatus, protocol.Empty{})
	})
}

// isStorageNodeRunning reports that the node name, which directory must list, answers the operator.
func isStorageNodeRunning(ctx context.Context, operator *rpc.Client, directory *protocol.Directory, name string) bool {
	nodes := slices.Concat(directory.StorageNodes, directory.NextStorageNodes)
	_, err := fetchStorageStatus(ctx, operator, nodes[slices.Index(protocol.ListNames(nodes), name)])
	return err == nil
}

// confirmArchivesBelowVersion4 is confirmRemainingArchives for a cluster that may have nodes of a release before 0.6.0.
// Under a leader of such a release, it checks nothing unless wasRunning, so that dead nodes stay removable.
func confirmArchivesBelowVersion4(
	ctx context.Context, operator *rpc.Client, name string, remainingNodes []protocol.Node, wasRunning bool,
) error {
	_, err := rpc.RetryTransient(ctx, func(ctx context.Context) (empty protocol.Empty, _ error) {
		err := requestArchiveConfirmation(ctx, operator)
		switch {
		case !errors.Is(err, rpc.ErrUnknownRoute):
			return empty, err
		case wasRunning:
			return empty, checkArchiveStatuses(ctx, operator, remainingNodes)
		}
		return empty, nil
	})
	if err != nil {
		// The ledger has not kept name, so a repeat of the command cannot confirm the archives.
		return fmt.Errorf("%s is removed, but keep its disk until every storage node is upgraded and "+
			"'cirrus alliance status' succeeds: %w", name, err)
	}
	return nil
}

// requestArchiveConfirmation calls ConfirmArchives once. It does not use CallLeader for that, whose retry
// could reach a follower that lacks the route.
func requestArchiveConfirmation(ctx context.Context, operator *rpc.Client) error {
	status, err := rpc.CallLeader(ctx, operator, protocol.GetStatus, protocol.Empty{})
	if err != nil {
		return err
	}
	index := slices.IndexFunc(status.Nodes, func(node protocol.NodeStatus) bool { return node.Name == status.Leader })
	if index < 0 {
		return protocol.NewError(protocol.CodeUnavailable, "the leader %s is not a member", status.Leader)
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationAttemptTimeout)
	defer cancel()
	_, err = rpc.Call(ctx, operator, status.Nodes[index].Address, protocol.ConfirmArchives, protocol.Empty{})
	return err
}

// checkArchiveStatuses requires that at least half of nodes report a current archive. IsFullyRedundant implies
// one only from release 0.6.0 on.
func checkArchiveStatuses(ctx context.Context, operator *rpc.Client, nodes []protocol.Node) error {
	names := protocol.ListNames(nodes)
	var probes sync.WaitGroup
	for index, node := range nodes {
		probes.Go(func() {
			status, err := fetchStorageStatus(ctx, operator, node)
			if err == nil && status.IsFullyRedundant && status.LatestClusterVersion >= protocol.ClusterVersion4 {
				names[index] = ""
			}
		})
	}
	probes.Wait()
	unconfirmedNames := slices.DeleteFunc(names, func(name string) bool { return name == "" })
	if 2*len(unconfirmedNames) <= len(nodes) {
		return nil
	}
	return protocol.NewError(protocol.CodeUnavailable, "the leader's release cannot confirm archives, and the "+
		"storage nodes %v are not upgraded or not healthy", unconfirmedNames)
}

// Package storagechange decides at the leader whether storage nodes may be removed. That depends on the
// nodes' health, which the ledger cannot observe.
package storagechange

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// Ledger is the replicated ledger, as one operator's request uses it.
type Ledger interface {
	// ReadDirectory is linearizable.
	ReadDirectory(context.Context) (*protocol.Directory, error)
	CommitChange(context.Context, protocol.StorageChange) error
	// CommitFence keeps a delayed copy of a refused request from being decided again.
	CommitFence(context.Context) error
}

// Survey holds the health of the storage nodes at the arrival of one request. A silent node makes it last for
// protocol.PollTimeout, so the surveys of concurrent requests must overlap.
type Survey struct {
	client    *rpc.Client
	startTime time.Time
	nodes     []protocol.Node
	// GetReports waits for the end of the survey, and returns the reports by name.
	GetReports func() map[string]protocol.StorageHealth
}

// StartSurvey calls the storage nodes of directory in the background, if change needs their health.
func StartSurvey(
	ctx context.Context, client *rpc.Client, directory *protocol.Directory, change protocol.StorageChange,
) Survey {
	var nodes []protocol.Node
	if len(change.Remove) > 0 {
		nodes = protocol.MergeNodes(directory.StorageNodes, directory.NextStorageNodes)
	}
	getReports := sync.OnceValue(func() map[string]protocol.StorageHealth { return fetchHealth(ctx, client, nodes) })
	go getReports()
	return Survey{client, time.Now(), nodes, getReports}
}

// ApplyChange commits change, unless it would stop publishing.
func ApplyChange(ctx context.Context, survey Survey, ledger Ledger, change protocol.StorageChange) error {
	if err := checkRemoval(ctx, survey, ledger, change); err != nil {
		return cmp.Or(ledger.CommitFence(ctx), err)
	}
	return ledger.CommitChange(ctx, change)
}

func checkRemoval(ctx context.Context, survey Survey, ledger Ledger, change protocol.StorageChange) error {
	if len(change.Remove) == 0 {
		return nil
	}
	directory, err := ledger.ReadDirectory(ctx)
	if err != nil {
		return err
	}
	client, recheckTime := survey.client, survey.startTime.Add(protocol.PollTimeout)
	nodes := protocol.MergeNodes(directory.StorageNodes, directory.NextStorageNodes)
	// An earlier request may have added nodes since the survey.
	reports := fetchHealth(ctx, client, slices.DeleteFunc(slices.Clone(nodes), func(node protocol.Node) bool {
		return slices.Contains(survey.nodes, node)
	}))
	maps.Copy(reports, survey.GetReports())
	if err := checkRemainingMajority(directory, change, reports); err != nil {
		return err
	}
	// Before a restore ends, the nodes may follow another membership, and so omit a dead node from their reports.
	if checkWriteQuorums(directory, change, reports) != nil {
		// A second report decides, because heartbeats lag behind a node's stop or start. It omits the
		// silent nodes, because further timeouts would outlast the caller's attempt.
		_ = rpc.Sleep(ctx, time.Until(recheckTime)) // Both returns check ctx.
		reports = fetchHealth(ctx, client, slices.DeleteFunc(nodes, func(node protocol.Node) bool {
			_, hasReport := reports[node.Name]
			return !hasReport
		}))
		if !canWriteAfterChange(directory, change, reports) {
			return cmp.Or(checkWriteQuorums(directory, change, reports), ctx.Err())
		}
	}
	// Every node also seems silent if the caller has gone.
	return ctx.Err()
}

// fetchHealth returns the reports of the nodes that answer, by name.
func fetchHealth(ctx context.Context, client *rpc.Client, nodes []protocol.Node) map[string]protocol.StorageHealth {
	ctx, cancel := context.WithTimeout(ctx, protocol.PollTimeout)
	defer cancel()
	reports := map[string]protocol.StorageHealth{}
	for name, status := range rpc.CallNodes(ctx, client, nodes, protocol.GetStorageStatus, protocol.Empty{}) {
		reports[name] = status.StorageHealth
	}
	return reports
}

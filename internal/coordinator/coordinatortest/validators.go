package coordinatortest

import (
	"context"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"

	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/scoring"
	"cirrus.example/cirrus/internal/storage/panels"
	"cirrus.example/cirrus/internal/transport/membership"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// PanelNode is the part of a storage node that runs panels. It stores no file.
type PanelNode struct {
	*panels.Runner
	// Address is not the storage node's own, so the whole node can run too.
	Address string
	// Stop may be repeated, and is called when the test ends.
	Stop func()
}

// StartPanelNode runs panels as the storage node at index.
func (c *Cluster) StartPanelNode(index int) *PanelNode {
	client := c.OpenClient(c.StorageNodes[index].Name)
	members := membership.NewTracker(client, filepath.Join(c.t.TempDir(), "directory"))
	listener := c.OpenListener("127.0.0.1:0")
	node := &PanelNode{
		Runner:  panels.NewRunner(client, members, client.Identity.GetExchangeKey()),
		Address: listener.Addr().String(),
	}
	router := rpc.NewRouter(members.Authorize)
	router.HandleRoute(http.MethodGet, protocol.ScoreStream, node.ServeStream)

	ctx, cancel := context.WithCancel(context.Background())
	_ = members.CatchUp(ctx) // Run retries it.
	var tasks sync.WaitGroup
	tasks.Go(func() { members.Run(ctx) })
	tasks.Go(func() { node.Run(ctx) })
	tasks.Go(func() { assert.NoError(c.t, rpc.Serve(ctx, listener, client.Identity.NewServerTLSConfig(), router)) })
	node.Stop = func() {
		cancel()
		tasks.Wait()
	}
	c.t.Cleanup(node.Stop)
	return node
}

// Vote reports whether site passes the batch of assignment. Calls are concurrent.
type Vote func(site *Site, assignment protocol.Assignment) bool

// StartValidators makes sites answer the assignments of the storage nodes, and of a PanelNode for
// tests that run none, until stop is called or the test ends. A nil vote passes everything.
func (c *Cluster) StartValidators(sites []*Site, vote Vote) (stop func()) {
	node := c.StartPanelNode(0)
	var mutex sync.Mutex
	addresses := []string{node.Address}
	ctx, cancel := context.WithCancel(context.Background())
	operator := c.OperatorClient // A restore replaces the field.
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for ; ctx.Err() == nil; _ = rpc.Sleep(ctx, 100*time.Millisecond) {
			if directory, err := operator.GetDirectory(ctx, 0); err == nil {
				mutex.Lock()
				addresses = append(
					rpc.ListAddresses(protocol.MergeNodes(directory.StorageNodes, directory.NextStorageNodes)),
					node.Address,
				)
				mutex.Unlock()
			}
		}
	})
	stopSites := c.ConnectValidators(sites, vote, func() []string {
		mutex.Lock()
		defer mutex.Unlock()
		return addresses
	})
	stop = func() {
		cancel()
		watcher.Wait()
		stopSites()
		node.Stop()
	}
	c.t.Cleanup(stop)
	return stop
}

// ConnectValidators is StartValidators for the nodes that listAddresses returns.
func (c *Cluster) ConnectValidators(sites []*Site, vote Vote, listAddresses func() []string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for _, site := range sites {
		measure := func(_ context.Context, assignment *protocol.Assignment) (scoring.Measurement, error) {
			statistics := ledgertest.NewStatistics(assignment.CheckCount, vote == nil || vote(site, *assignment))
			return scoring.Measurement{Statistics: statistics, IsFromSummary: assignment.Summary != nil}, nil
		}
		config := scoring.Config{
			Client:        site.Client,
			SigningKey:    site.SigningKey,
			ListAddresses: listAddresses,
			Scorer:        scoring.Scorer{Measure: measure},
		}
		group.Go(func() { scoring.ServeAssignments(ctx, config) })
	}
	stop = func() {
		cancel()
		group.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

package rpc

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

// A member that was idle while every coordinator was replaced asks the storage nodes for the new ones.
// It saves only what the leader then confirms.

const (
	minDiscoveryInterval = 250 * time.Millisecond
	maxDiscoveryInterval = 5 * time.Second
	discoveryTimeout     = time.Second
)

// ServeCoordinatorAddresses registers protocol.ListCoordinatorAddresses for the node that has client.
func ServeCoordinatorAddresses(router *Router, client *Client) {
	handler := func(context.Context, protocol.Peer, protocol.Empty) ([]string, error) {
		return client.GetCoordinators(), nil
	}
	Handle(router, protocol.ListCoordinatorAddresses, handler)
}

// RecordStorageNodes saves a changed storage node list in the profile directory.
func (c *Client) RecordStorageNodes(nodes []protocol.Node) {
	addresses := ListAddresses(nodes)
	if len(addresses) == 0 || slices.Equal(addresses, c.getStorageAddresses()) {
		return
	}
	c.leaders.storageAddresses.Store(&addresses)
	if err := profilestore.SaveStorageAddresses(c.Identity.Directory, addresses); err != nil {
		// A reader's profile may be read-only.
		slog.Debug("the changed storage node list was not saved", "error", err)
	}
}

func (c *Client) getStorageAddresses() []string {
	if c.leaders.storageAddresses.Load() == nil {
		// Without an intact file, the next directory supplies the addresses.
		saved, _ := profilestore.LoadStorageAddresses(c.Identity.Directory)
		c.leaders.storageAddresses.CompareAndSwap(nil, &saved)
	}
	return *c.leaders.storageAddresses.Load()
}

// discoverCoordinators asks the storage nodes whenever no coordinator has named a leader for longer than
// a long poll. It ends with the calls, but not between their retries.
func (t *leaderTracker) discoverCoordinators() {
	interval := minDiscoveryInterval
	for Sleep(t.ctx, max(interval, t.getContactValidity())) == nil {
		t.mutex.Lock()
		t.isDiscovering = t.callCount > 0 || time.Since(t.lastCallTime) < 2*maxBackoff
		isDiscovering := t.isDiscovering
		t.mutex.Unlock()
		if !isDiscovering {
			return
		}
		if t.hasRecentContact() {
			interval = minDiscoveryInterval
			continue
		}
		t.addCandidates(t.client.fetchCoordinatorAddresses(t.ctx))
		interval = min(2*interval, maxDiscoveryInterval)
	}
}

// FindCoordinators returns the known coordinator addresses, followed by those that each storage node lists.
func (c *Client) FindCoordinators(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, 3*discoveryTimeout)
	defer cancel()
	anonymous := c.newAnonymousClient()
	defer anonymous.Close()
	nodes := c.getStorageAddresses()
	lists := make([][]string, len(nodes))
	var calls sync.WaitGroup
	for index, address := range nodes {
		calls.Go(func() {
			// A silent node lists none.
			lists[index], _ = Call(ctx, anonymous, address, protocol.ListCoordinatorAddresses, protocol.Empty{})
		})
	}
	calls.Wait()
	return append(c.GetCoordinators(), slices.Concat(lists...)...)
}

// fetchCoordinatorAddresses returns the list of a random storage node that answers, or nil.
func (c *Client) fetchCoordinatorAddresses(ctx context.Context) []string {
	anonymous := c.newAnonymousClient()
	defer anonymous.Close()
	nodes := c.getStorageAddresses()
	for _, index := range rand.Perm(len(nodes)) {
		if nodes[index] == c.Identity.Address {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
		addresses, err := Call(ctx, anonymous, nodes[index], protocol.ListCoordinatorAddresses, protocol.Empty{})
		cancel()
		if err == nil {
			return addresses
		}
	}
	return nil
}

// addCandidates tries the unknown ones of addresses next, because calls to a removed host may hang.
func (t *leaderTracker) addCandidates(addresses []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	addresses = slices.DeleteFunc(addresses, func(address string) bool { return slices.Contains(t.addresses, address) })
	if len(addresses) > 0 {
		t.candidates = addresses
		if !slices.Contains(addresses, t.current) {
			t.adoptLeader(addresses[rand.IntN(len(addresses))])
		}
	}
}

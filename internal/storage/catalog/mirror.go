package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	syncTimeout = time.Second
	// followTimeout exceeds one long poll.
	followTimeout = protocol.PollTimeout + syncTimeout
	// barrierTimeout exceeds a copy in progress and the next one.
	barrierTimeout = 5 * syncTimeout
	// pollInterval is the least time between the starts of two polls, so one collects several changes under load. A poll
	// that a new version wakes may return only an earlier layout, and the next one then follows at once.
	pollInterval = 5 * time.Millisecond
	// After eagerPollCount polls in a row, the next waits for lazyPollInterval or for a request that needs it.
	lazyPollInterval = 100 * time.Millisecond
	eagerPollCount   = 10
	// relayTimeout exceeds the time for which a follower waits for a change.
	relayTimeout  = 500 * time.Millisecond
	retryInterval = 200 * time.Millisecond
)

// Run follows the ledger until ctx ends. While no coordinator answers, it copies what other
// storage nodes have.
func (c *Catalog) Run(ctx context.Context) {
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { c.maintainPoolIndex(ctx) })
	background.Go(func() { c.checkpoints.followLeader(ctx) })
	isFailing := false
	eagerPolls := rate.NewLimiter(rate.Every(lazyPollInterval), eagerPollCount)
	for delay := time.Duration(0); rpc.Sleep(ctx, delay) == nil; {
		if !eagerPolls.Allow() {
			select {
			case <-c.demand:
			case <-time.After(lazyPollInterval):
			}
		}
		startTime := time.Now()
		var err error
		if !c.copyFromRelay(ctx) {
			err = c.copyFromLeader(ctx, followTimeout, true)
		}
		delay = max(0, pollInterval-time.Since(startTime))
		if err == nil {
			c.recordComparison(ctx)
		}
		// A restore has chosen between two histories, and this copy has the other one.
		if errors.Is(err, errDiverged) && c.members.GetSnapshot().PoolOrigin != nil {
			c.discardContent()
		}
		if err != nil && ctx.Err() == nil {
			if !isFailing {
				slog.Warn("the catalog cannot follow the ledger", "error", err)
			}
			c.isLagging.Store(true)
			c.copyFromPeers(ctx)
			delay = retryInterval
		}
		isFailing = err != nil
	}
}

// Synchronize returns nil once the catalog holds everything that the ledger had committed at
// the time of the call. A lagging catalog fails at once, so that the caller's client fails over.
func (c *Catalog) Synchronize(ctx context.Context) error {
	if c.IsLagging() {
		return protocol.NewError(
			protocol.CodeUnavailable,
			"%s has not caught up with the ledger: it is far behind, reaches no leader, or has a full disk",
			c.client.Identity.Name,
		)
	}
	// A copy that waits for a full or stalled disk observes no context.
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	err := c.leaderBarrier.Run(ctx, func() error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), syncTimeout)
		defer cancel()
		return c.copyFromLeader(ctx, syncTimeout, false)
	})
	if err != nil {
		return protocol.NewError(
			protocol.CodeUnavailable,
			"%s has not caught up with the ledger: %v",
			c.client.Identity.Name,
			err,
		)
	}
	return nil
}

// copyFromRelay returns false unless the leader is busy, and a follower has sent changes.
func (c *Catalog) copyFromRelay(ctx context.Context) bool {
	address := c.client.GetBusyRelay()
	if address == "" || c.IsLagging() {
		return false
	}
	err := c.copyChanges(
		ctx,
		func(ctx context.Context, request protocol.CatalogRequest) (protocol.CatalogChanges, error) {
			return rpc.CallWithIdleTimeout(ctx, c.client, address, protocol.GetRelayedChanges, request, relayTimeout)
		},
	)
	if err != nil {
		c.client.ReportRelayFailure(address)
	}
	return err == nil
}

// requestChanges ends the wait for a lazy poll.
func (c *Catalog) requestChanges() {
	select {
	case c.demand <- struct{}{}:
	default:
	}
}

func (c *Catalog) copyFromLeader(ctx context.Context, idleTimeout time.Duration, waitForChange bool) error {
	hasMore := false
	return c.copyChanges(
		ctx,
		func(ctx context.Context, request protocol.CatalogRequest) (protocol.CatalogChanges, error) {
			// A poll with changes left returns at once, and unlike a linearizable read, it does not wait for
			// the blocks that a saturated leader has queued.
			request.WaitForChange = waitForChange && (hasMore || !c.isLagging.Load())
			// The catalog lags during a slow transfer, and after it, because the ledger may have grown meanwhile.
			lagTimer := time.AfterFunc(followTimeout, func() { c.isLagging.Store(true) })
			changes, err := rpc.CallLeaderWithIdleTimeout(
				ctx, c.client, protocol.GetCatalogChanges, request, idleTimeout)
			isLate := !lagTimer.Stop()
			if err == nil {
				hasMore = changes.HasMore
				c.isLagging.Store(hasMore || isLate)
			}
			return changes, err
		},
	)
}

func (c *Catalog) copyFromPeers(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, peer := range c.members.GetSnapshot().StorageNodes {
		group.Go(func() {
			// An unreachable peer is tried again in the next round.
			_ = c.copyChanges(
				ctx,
				func(ctx context.Context, request protocol.CatalogRequest) (protocol.CatalogChanges, error) {
					return c.fetchFromPeer(ctx, peer.Address, request)
				},
			)
		})
	}
}

// fetchFromPeer exceeds syncTimeout only while no other source advances the catalog, so that a slow peer
// does not delay the next call to the leader.
func (c *Catalog) fetchFromPeer(
	ctx context.Context, address string, request protocol.CatalogRequest,
) (protocol.CatalogChanges, error) {
	var monitor sync.WaitGroup
	defer monitor.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	monitor.Go(func() {
		for rpc.Sleep(ctx, syncTimeout) == nil {
			if position, err := c.GetPosition(); err != nil || position != request.CatalogPosition {
				cancel()
			}
		}
	})
	return rpc.CallWithIdleTimeout(ctx, c.client, address, protocol.GetCatalogChanges, request, syncTimeout)
}

func (c *Catalog) copyChanges(
	ctx context.Context,
	fetch func(context.Context, protocol.CatalogRequest) (protocol.CatalogChanges, error),
) error {
	for {
		request, err := c.followPool()
		if err != nil {
			return err
		}
		changes, err := fetch(ctx, request)
		if err == nil {
			err = c.applyChanges(request, &changes)
		}
		if err != nil || !changes.HasMore {
			return err
		}
	}
}

// applyChanges appends the part of changes that a concurrent copy has not appended already.
func (c *Catalog) applyChanges(start protocol.CatalogRequest, changes *protocol.CatalogChanges) error {
	defer c.changed.Broadcast()
	var received *receivedCheckpoint
	err := c.index.Update(func(store kv.ReadWriter) error {
		current := layoutlog.GetPosition(store)
		if current.LayoutRevision < start.LayoutRevision || current.Version < start.Version ||
			getLineage(store) != start.Lineage {
			return fmt.Errorf("the catalog was reset while it copied from %+v", start)
		}
		for _, layout := range changes.Layouts {
			if layout.Revision <= current.LayoutRevision {
				continue
			}
			layoutlog.MirrorLayout(store, &layout, c.onReplaced)
		}
		if knownCount := int(current.Version - start.Version); knownCount < len(changes.Leaves) {
			if changes.Note != "" {
				store.Set([]byte(signedCheckpointKey), []byte(changes.Note))
				received = &receivedCheckpoint{changes.Note, changes.Tree.N, changes.DirectoryRevision}
			}
			return appendLeaves(store, changes.Leaves[knownCount:], changes.Tree)
		} else if len(changes.Leaves) > 0 {
			return appendLeaves(store, nil, changes.Tree)
		}
		return nil
	})
	if err == nil && received != nil {
		c.checkpoints.received.Store(received)
	}
	return err
}

func appendLeaves(store kv.ReadWriter, leaves []string, expected tlog.Tree) error {
	for _, leaf := range leaves {
		entry, err := poollog.AppendLeaf(store, leaf)
		if err != nil {
			return err
		}
		IndexEntry(store, entry)
	}
	if actual, err := poollog.GetTree(store, expected.N); err != nil || actual != expected {
		return fmt.Errorf("%w at version %d", errDiverged, expected.N)
	}
	return nil
}

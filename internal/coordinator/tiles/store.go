// Package tiles seals the ledger's old records into files on the storage nodes, and reads them back.
package tiles

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/tile"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// maxTileLoadCount bounds the cores and memory that reads of old history take from the leader.
	maxTileLoadCount = 4
	// maxMemberLoadCount bounds the loads of one member that hold or wait for one of those slots.
	maxMemberLoadCount = maxTileLoadCount / 2
	// tileCallTimeout applies to one storage node.
	tileCallTimeout = 5 * time.Second
	// A node whose call fails after minSilenceDuration is silent for silencePeriod. The caller's own timeout may precede
	// tileCallTimeout, and its retry must not wait for the same node.
	minSilenceDuration = time.Second
	silencePeriod      = time.Minute
	// probeTimeout leaves a restore time to write before the operator's attempt ends. shortProbeTimeout replaces it while
	// a node is silent, when each lost tile may take all of it.
	probeTimeout      = 3 * time.Second
	shortProbeTimeout = 500 * time.Millisecond
)

// Store reads and writes tiles through the storage nodes.
type Store struct {
	client     *rpc.Client
	listNodes  func() []protocol.Node
	getLineage func() uint64
	// preferredAddress is the string of the node that answered last, so that a paused node delays few calls.
	preferredAddress atomic.Value
	// silenceTimes maps a node's address to the time.Time at which it was last silent.
	silenceTimes sync.Map

	cache     *tileCache
	statuses  *statusCache
	loads     singleflight.Group
	loadSlots *semaphore.Weighted
	// memberSlots maps a member's name to a *semaphore.Weighted.
	memberSlots sync.Map
}

// NewStore returns a store on the storage nodes of the directory that getDirectory returns.
func NewStore(client *rpc.Client, getDirectory func() *protocol.Directory) *Store {
	return &Store{
		client: client, cache: newTileCache(), statuses: newStatusCache(),
		loadSlots:  semaphore.NewWeighted(maxTileLoadCount),
		listNodes:  func() []protocol.Node { return getDirectory().GetTargetNodes() },
		getLineage: func() uint64 { return getDirectory().PoolOrigin.GetLineage() },
	}
}

// orderNodes returns the storage nodes with the preferred one first, apart from those that were recently silent.
func (t *Store) orderNodes() (responsive, silent []protocol.Node) {
	nodes, preferred := t.listNodes(), t.preferredAddress.Load()
	firstIndex := max(0, slices.IndexFunc(nodes, func(node protocol.Node) bool { return node.Address == preferred }))
	for _, node := range slices.Concat(nodes[firstIndex:], nodes[:firstIndex]) {
		if silenceTime, exists := t.silenceTimes.Load(node.Address); exists &&
			time.Since(silenceTime.(time.Time)) < silencePeriod {
			silent = append(silent, node)
		} else {
			responsive = append(responsive, node)
		}
	}
	// Of these, the one that failed last goes last, so that a caller's retries reach each.
	slices.SortFunc(silent, func(a, b protocol.Node) int {
		first, _ := t.silenceTimes.Load(a.Address)
		second, _ := t.silenceTimes.Load(b.Address)
		return first.(time.Time).Compare(second.(time.Time))
	})
	return responsive, silent
}

// callAnyNode tries the storage nodes in turn, and returns the first node's error if all fail.
func (t *Store) callAnyNode(ctx context.Context, call func(ctx context.Context, address string) error) error {
	nodes := slices.Concat(t.orderNodes())
	failures := []error{}
	for index := 0; index < len(nodes) && ctx.Err() == nil; index++ {
		node, startTime := nodes[index], time.Now()
		callContext, cancel := context.WithTimeout(ctx, tileCallTimeout)
		err := call(callContext, node.Address)
		cancel()
		if err == nil {
			t.preferredAddress.Store(node.Address)
			t.silenceTimes.Store(node.Address, time.Time{})
			return nil
		}
		if time.Since(startTime) > minSilenceDuration {
			t.silenceTimes.Store(node.Address, time.Now())
		} else if ctx.Err() == nil {
			t.silenceTimes.Store(node.Address, time.Time{})
		}
		failures = append(failures, fmt.Errorf("%s: %w", node.Name, err))
	}
	cause := errors.Join(append(failures[:min(1, len(failures))], ctx.Err())...)
	return protocol.NewError(protocol.CodeUnavailable, "no storage node completed the transfer of a tile: %v", cause)
}

// IsReadable reports whether a tile can be read promptly. For a lost one, every node may wait for a silent holder, and
// a wrong false only makes the caller store the tile again.
func (t *Store) IsReadable(ctx context.Context, layout *protocol.Layout) bool {
	timeout := probeTimeout
	if _, silent := t.orderNodes(); len(silent) > 0 {
		timeout = shortProbeTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := t.ReadFile(ctx, layout)
	return err == nil
}

// ReadFile returns the verified file of a tile.
func (t *Store) ReadFile(ctx context.Context, layout *protocol.Layout) (file []byte, _ error) {
	err := t.callAnyNode(ctx, func(ctx context.Context, address string) (err error) {
		file, err = rpc.Call(ctx, t.client, address, protocol.ReadTile, *layout)
		if err == nil && digest.Sum(file) != layout.FileDigest {
			return fmt.Errorf("tile %s was assembled with digest %s", layout.FileDigest, digest.Sum(file))
		}
		return err
	})
	return file, err
}

// WriteFile returns a layout of file whose shards are synced. It also reads the file back, because
// the ledger is about to delete the only other copy.
func (t *Store) WriteFile(ctx context.Context, file []byte) (layout protocol.Layout, _ error) {
	err := t.callAnyNode(ctx, func(ctx context.Context, address string) (err error) {
		layout, err = rpc.Call(ctx, t.client, address, protocol.StoreTile, file)
		if err == nil && layout.FileDigest != digest.Sum(file) {
			return fmt.Errorf("tile %s was stored with digest %s", digest.Sum(file), layout.FileDigest)
		}
		return err
	})
	if err == nil {
		_, err = t.ReadFile(ctx, &layout)
	}
	return layout, err
}

type tileReaderKey struct{}

// WithReader counts the loads of ctx against member, on whose behalf a storage node calls.
func WithReader(ctx context.Context, member string) context.Context {
	return context.WithValue(ctx, tileReaderKey{}, member)
}

func getTileReader(ctx context.Context) string {
	if member, isSet := ctx.Value(tileReaderKey{}).(string); isSet {
		return member
	}
	return rpc.GetAuthority(ctx).Name
}

// NewLoader returns a loader that waits until ctx ends. A load that has started continues, so that a
// caller with a short timeout finds the tile in the cache when it retries.
func (t *Store) NewLoader(ctx context.Context) ledger.TileLoader {
	return func(_ protocol.TileDescriptor, layout *protocol.Layout) (*tile.Tile, error) {
		if cached, isCached := t.cache.getTile(layout.FileDigest); isCached {
			return cached, nil
		}
		// This wait precedes the shared load, so that no other member joins a load in this one's queue.
		stored, _ := t.memberSlots.LoadOrStore(getTileReader(ctx), semaphore.NewWeighted(maxMemberLoadCount))
		slots := stored.(*semaphore.Weighted)
		if err := slots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer slots.Release(1)
		select {
		case result := <-t.loads.DoChan(string(layout.FileDigest[:]), func() (any, error) {
			return t.loadTile(ctx, layout)
		}):
			return result.Val.(*tile.Tile), result.Err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (t *Store) loadTile(ctx context.Context, layout *protocol.Layout) (*tile.Tile, error) {
	// The tile may have arrived while the caller waited for its member's slots.
	if cached, isCached := t.cache.getTile(layout.FileDigest); isCached {
		return cached, nil
	}
	if err := t.loadSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer t.loadSlots.Release(1)
	file, err := t.ReadFile(context.WithoutCancel(ctx), layout)
	if err != nil {
		return nil, err
	}
	loaded, err := tile.Decode(file)
	if err == nil {
		t.cache.addTile(getTileReader(ctx), layout.FileDigest, loaded)
	}
	return loaded, err
}

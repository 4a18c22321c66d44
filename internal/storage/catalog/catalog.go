// Package catalog is a storage node's copy of the ledger's layouts and pool log. It lets the node
// serve pinned reads without a coordinator.
package catalog

import (
	"context"
	"encoding/binary"
	"iter"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/base/coalesce"
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
	"cirrus.example/cirrus/internal/protocol/poolindex"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/storage/index"
	"cirrus.example/cirrus/internal/transport/membership"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	formatLabel = "cirrus catalog 1"

	// The values under filePrefix are indexes of the pool log. Earlier releases also wrote under "s/".
	filePrefix = "f/"

	// arrivalWait covers a reader that hears of a version just before this node does.
	arrivalWait = 20 * time.Millisecond
	// relayedArrivalWait replaces it while the leader is busy, since a follower hears of an acknowledgment later.
	relayedArrivalWait = 150 * time.Millisecond
)

// Catalog is safe for concurrent use.
type Catalog struct {
	index       *index.Index
	client      *rpc.Client
	members     *membership.Tracker
	onReplaced  func(protocol.Attempt)
	checkpoints *checkpointRelay
	queries     *poolindex.Queries
	hashes      *hashCache
	// poolMutex orders the calls of followPool.
	poolMutex sync.Mutex

	changed       coalesce.Signal
	leaderBarrier coalesce.Barrier
	// demand holds an element if a request has waited for a change since the last poll.
	demand chan struct{}
	// isLagging is set while the leader answers late or not at all, or has more changes than one response holds.
	isLagging atomic.Bool
}

// Open opens or creates the catalog in directory. It calls onReplaced for each layout that a
// newer one replaces.
func Open(
	directory string,
	client *rpc.Client,
	members *membership.Tracker,
	onReplaced func(protocol.Attempt),
) (*Catalog, error) {
	store, err := index.Open(directory, formatLabel)
	catalog := &Catalog{
		index:      store,
		client:     client,
		members:    members,
		onReplaced: onReplaced,
		demand:     make(chan struct{}, 1),
		queries:    poolindex.NewQueries(),
		hashes:     new(hashCache),
	}
	catalog.checkpoints = &checkpointRelay{catalog: catalog}
	return catalog, err
}

// OpenIndex opens the store of a catalog, for a generated history.
func OpenIndex(directory string) (*index.Index, error) {
	return index.OpenForBulkLoad(directory, formatLabel)
}

// Close saves and closes the catalog.
func (c *Catalog) Close() error { return c.index.Close() }

// Read returns the result of query on a snapshot, which packages layoutlog and poollog can read.
func Read[Result any](c *Catalog, query func(kv.Reader) (Result, error)) (Result, error) {
	return index.Read(c.index, func(store kv.Reader) (Result, error) {
		return query(cachingReader{store, c.hashes, c.index.GetGeneration()})
	})
}

// Subscribe returns a channel that is closed after the next copy from the ledger.
func (c *Catalog) Subscribe() <-chan struct{} { return c.changed.Subscribe() }

// IsLagging reports that no leader answers, that the catalog is far behind it, or that its disk is full.
func (c *Catalog) IsLagging() bool { return c.isLagging.Load() || c.index.IsBlocked() }

// GetTotals summarizes the layouts.
func (c *Catalog) GetTotals() (layoutlog.Totals, error) {
	return Read(c, func(store kv.Reader) (layoutlog.Totals, error) { return layoutlog.GetTotals(store), nil })
}

// GetPosition returns how much of the ledger the catalog has copied.
func (c *Catalog) GetPosition() (protocol.CatalogPosition, error) {
	return Read(c, func(store kv.Reader) (protocol.CatalogPosition, error) { return layoutlog.GetPosition(store), nil })
}

// GetLocalLayout returns the result of layoutlog.FindLayout. It may be stale.
func (c *Catalog) GetLocalLayout(fileDigest digest.Digest) (*protocol.Layout, error) {
	return Read(
		c,
		func(store kv.Reader) (*protocol.Layout, error) { return layoutlog.FindLayout(store, fileDigest), nil },
	)
}

// ListLayouts returns up to maxCount layouts after afterRevision.
func (c *Catalog) ListLayouts(afterRevision uint64, maxCount int) ([]*protocol.Layout, error) {
	return Read(c, func(store kv.Reader) ([]*protocol.Layout, error) {
		return collectLayouts(layoutlog.ScanLayouts(store, afterRevision), maxCount), nil
	})
}

// ListOutdatedLayouts is ListLayouts for the layouts that precede epoch or are degraded.
func (c *Catalog) ListOutdatedLayouts(afterRevision, epoch uint64, maxCount int) ([]*protocol.Layout, error) {
	return Read(c, func(store kv.Reader) ([]*protocol.Layout, error) {
		return collectLayouts(layoutlog.ScanOutdated(store, afterRevision, epoch), maxCount), nil
	})
}

// ListAbandonedLayouts is ListLayouts for the files that the operator gave up.
func (c *Catalog) ListAbandonedLayouts(afterRevision uint64, maxCount int) ([]*protocol.Layout, error) {
	return Read(c, func(store kv.Reader) ([]*protocol.Layout, error) {
		return collectLayouts(layoutlog.ScanAbandoned(store, afterRevision), maxCount), nil
	})
}

func collectLayouts(sequence iter.Seq[*protocol.Layout], maxCount int) (layouts []*protocol.Layout) {
	for layout := range sequence {
		layouts = append(layouts, layout)
		if len(layouts) == maxCount {
			break
		}
	}
	return layouts
}

// ListLocalLocations returns the result of layoutlog.ListLocations. It may be stale.
func (c *Catalog) ListLocalLocations(fileDigest digest.Digest) ([]*protocol.Layout, error) {
	return Read(c, func(store kv.Reader) ([]*protocol.Layout, error) {
		return layoutlog.ListLocations(store, fileDigest), nil
	})
}

// FindLocations returns at least one layout that holds a file. Only the ledger can make it return
// protocol.CodeNotFound.
func (c *Catalog) FindLocations(ctx context.Context, fileDigest digest.Digest) ([]*protocol.Layout, error) {
	return readCurrent(ctx, c, func(store kv.Reader) ([]*protocol.Layout, error) {
		if layouts := layoutlog.ListLocations(store, fileDigest); len(layouts) > 0 {
			return layouts, nil
		}
		return nil, protocol.NewError(protocol.CodeNotFound, "the ledger has no file %s", fileDigest)
	})
}

// FindEntry returns the pool log entry of a file. Only the ledger can make it return
// protocol.CodeForbidden, which does not reveal whether the file is pending, rejected or unknown.
func (c *Catalog) FindEntry(ctx context.Context, fileDigest digest.Digest) (*protocol.Entry, error) {
	return readCurrent(ctx, c, func(store kv.Reader) (*protocol.Entry, error) {
		if entry, err := findEntry(store, fileDigest); entry != nil || err != nil {
			return entry, err
		}
		return nil, protocol.NewError(protocol.CodeForbidden, "file %s is not in the pool", fileDigest)
	})
}

// GetLocalEntry returns the pool log entry of a file, or nil. The result may be stale.
func (c *Catalog) GetLocalEntry(fileDigest digest.Digest) (*protocol.Entry, error) {
	return Read(c, func(store kv.Reader) (*protocol.Entry, error) { return findEntry(store, fileDigest) })
}

func findEntry(store kv.Reader, fileDigest digest.Digest) (*protocol.Entry, error) {
	if value := store.Get(append([]byte(filePrefix), fileDigest[:]...)); value != nil {
		return poollog.GetEntry(store, int64(binary.BigEndian.Uint64(value)))
	}
	return nil, nil
}

// readCurrent repeats a query that fails until the catalog is known to be current.
func readCurrent[Result any](
	ctx context.Context,
	c *Catalog,
	query func(kv.Reader) (Result, error),
) (result Result, err error) {
	deadline := time.Now().Add(arrivalWait)
	if c.client.GetBusyRelay() != "" {
		deadline = time.Now().Add(relayedArrivalWait)
	}
	for time.Now().Before(deadline) && !c.isLagging.Load() {
		changed := c.changed.Subscribe()
		if result, err = Read(c, query); err == nil || protocol.GetCode(err) == protocol.CodeInvalid {
			return result, err
		}
		c.requestChanges()
		select {
		case <-changed:
		case <-time.After(time.Until(deadline)):
		}
	}
	syncError := c.Synchronize(ctx)
	if result, err = Read(c, query); err != nil && syncError != nil && protocol.GetCode(err) != protocol.CodeInvalid {
		return result, syncError
	}
	return result, err
}

// IndexEntry lets FindEntry find entry.
func IndexEntry(store kv.ReadWriter, entry *protocol.Entry) {
	if !entry.FileDigest.IsZero() {
		store.Set(append([]byte(filePrefix), entry.FileDigest[:]...),
			binary.BigEndian.AppendUint64(nil, uint64(entry.Index)))
	}
}

// RegisterRoutes serves the pinned reads, and the catalog's changes for other storage nodes.
func (c *Catalog) RegisterRoutes(router *rpc.Router) {
	registerReaderRoutes(c, router)
	handleQuery(c, router, protocol.GetPage, poollog.GetPage)
	handleQuery(c, router, protocol.GetLogIndex, poollog.GetLogIndex)
	handleQuery(c, router, protocol.GetCatalogTree, func(store kv.Reader, _ protocol.Empty) (tlog.Tree, error) {
		return poollog.GetTree(store, poollog.GetVersion(store))
	})
	handleQuery(c, router, protocol.GetRebuiltTile, rebuildTile)
	rpc.Handle(router, protocol.GetCheckpoint, c.checkpoints.getCheckpoint)
	router.HandleRoute(http.MethodPost, protocol.GetCatalogChanges.Route, rpc.NewCallHandler(c.getChanges))
}

func (c *Catalog) getChanges(
	ctx context.Context, peer protocol.Peer, request protocol.CatalogRequest,
) (layoutlog.Changes, error) {
	return readCurrent(ctx, c, func(store kv.Reader) (layoutlog.Changes, error) {
		if peer.Role == protocol.RoleStorage && store.Get([]byte(comparedKey)) == nil {
			return layoutlog.Changes{}, protocol.NewError(protocol.CodeUnavailable,
				"no leader has continued the catalog of %s, which may be another alliance's", c.client.Identity.Name)
		}
		if err := request.CheckLineage(getLineage(store)); err != nil {
			return layoutlog.Changes{}, err
		}
		return layoutlog.GetChanges(store, request.CatalogPosition)
	})
}

func handleQuery[Request, Response any](
	c *Catalog,
	router *rpc.Router,
	endpoint protocol.Endpoint[Request, Response],
	query func(kv.Reader, Request) (Response, error),
) {
	rpc.Handle(router, endpoint, func(ctx context.Context, _ protocol.Peer, request Request) (Response, error) {
		return readCurrent(ctx, c, func(store kv.Reader) (Response, error) { return query(store, request) })
	})
}

package catalog

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/coalesce"
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poolindex"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/storage/index"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// indexStepSize keeps one update of the pool index short, because copies from the ledger wait for it.
	indexStepSize = 1024
	// maxUnsavedEntryCount bounds the entries that one query indexes in memory while the disk is full.
	maxUnsavedEntryCount = 16 * indexStepSize
	// indexInterval lets one update cover many entries. A query that needs them sooner indexes them itself.
	indexInterval = 200 * time.Millisecond
	// minLeaderInterval bounds what any number of this node's readers cost the leader. Beyond leaderCallerCount nodes it
	// grows with their number.
	minLeaderInterval = 10 * time.Millisecond
	leaderCallerCount = 10
	// latestTimeout outlasts an election. A reader that does not poll soon asks another node too.
	latestTimeout = 3 * time.Second
)

// readerService answers the calls with which readers open versions and views.
type readerService struct {
	catalog *Catalog

	latestBarrier coalesce.Barrier
	leaderLimit   *rate.Limiter
	// leaderCheckpoint is the result of the last successful run of latestBarrier.
	leaderCheckpoint atomic.Pointer[receivedCheckpoint]
}

func registerReaderRoutes(catalog *Catalog, router *rpc.Router) {
	s := &readerService{
		catalog:     catalog,
		leaderLimit: rate.NewLimiter(rate.Every(minLeaderInterval), 1),
	}
	router.HandleRoute(http.MethodPost, protocol.GetLatest.Route, s.serveLatest)
	rpc.Handle(router, protocol.GetReaderDirectory, s.getDirectory)
	rpc.Handle(router, protocol.FindEntry, s.findEntry)
	handleQuery(catalog, router, protocol.GetEntries, poollog.ProveEntries)
	handleIndexQuery(s, router, protocol.DescribeBatches, catalog.queries.DescribeBatches)
	handleIndexQuery(s, router, protocol.LocateBatches, catalog.queries.LocateBatches)
	handleIndexQuery(s, router, protocol.SummarizeTable, catalog.queries.SummarizeTable)
}

// maintainPoolIndex keeps the pool index up to date until ctx ends. After an upgrade, it first indexes the whole log.
func (c *Catalog) maintainPoolIndex(ctx context.Context) {
	logLimit := rate.Sometimes{Interval: 10 * time.Second}
	for delay := time.Duration(0); tick.Wait(ctx, delay) == nil; {
		remainingCount, err := c.extendPoolIndex()
		delay = indexInterval
		if err != nil {
			logLimit.Do(func() { slog.Warn("the pool index was not updated", "error", err) })
		} else if remainingCount > 0 {
			delay = 0
			logLimit.Do(func() { slog.Info("indexing the pool log", "remaining_entry_count", remainingCount) })
		}
	}
}

func (c *Catalog) extendPoolIndex() (remainingCount int64, _ error) {
	isCurrent, err := Read(c, func(store kv.Reader) (bool, error) {
		return poolindex.GetVersion(store) == poollog.GetVersion(store), nil
	})
	if err != nil || isCurrent {
		return 0, err
	}
	err = c.index.Update(func(store kv.ReadWriter) (err error) {
		remainingCount, err = poolindex.Extend(store, indexStepSize)
		return err
	})
	return remainingCount, err
}

// handleIndexQuery serves a query of the pool index, once that covers the request's version.
func handleIndexQuery[Request interface{ GetVersion() int64 }, Response any](
	s *readerService,
	router *rpc.Router,
	endpoint protocol.Endpoint[Request, Response],
	query func(kv.Reader, Request) (Response, error),
) {
	rpc.Handle(
		router,
		endpoint,
		func(ctx context.Context, _ protocol.Peer, request Request) (response Response, _ error) {
			if _, err := s.catalog.readTree(ctx, request.GetVersion()); err != nil {
				return response, err
			}
			return readPoolIndex(s.catalog, func(store kv.Reader) (Response, error) { return query(store, request) })
		},
	)
}

// readPoolIndex extends the pool index for query. On a full disk, query reads the update that is then discarded.
func readPoolIndex[Result any](c *Catalog, query func(kv.Reader) (Result, error)) (result Result, err error) {
	if _, err = c.extendPoolIndex(); err == nil {
		return Read(c, query)
	}
	if !errors.Is(err, index.ErrDiskFull) {
		return result, err
	}
	err = c.index.Update(func(store kv.ReadWriter) (err error) {
		if _, err = poolindex.Extend(store, maxUnsavedEntryCount); err == nil {
			result, err = query(store)
		}
		return err
	})
	if errors.Is(err, index.ErrDiskFull) {
		return result, nil
	}
	return result, err
}

// readTree catches up with the ledger if the catalog lacks version.
func (c *Catalog) readTree(ctx context.Context, version int64) (tlog.Tree, error) {
	return readCurrent(ctx, c, func(store kv.Reader) (tlog.Tree, error) { return poollog.GetTree(store, version) })
}

func (s *readerService) serveLatest(writer http.ResponseWriter, request *http.Request, peer protocol.Peer) error {
	caller := rpc.NewCaller(request, peer)
	handler := rpc.NewCallHandler(
		func(ctx context.Context, _ protocol.Peer, latest protocol.LatestRequest) (protocol.CheckpointResponse, error) {
			return s.getLatest(ctx, caller, latest)
		},
	)
	return handler(writer, request, peer)
}

// getLatest is linearizable, because the leader names a version in a call that starts after this one, and any other
// answer is a later one that was acknowledged before the end. All readers that wait at this node share that call.
func (s *readerService) getLatest(
	ctx context.Context, caller protocol.Caller, request protocol.LatestRequest,
) (response protocol.CheckpointResponse, _ error) {
	// A reader asks only one node to wait.
	if request.IsLongPoll() && s.catalog.IsLagging() {
		return response, protocol.NewError(protocol.CodeUnavailable,
			"%s is far behind the ledger, or reaches no leader", s.catalog.client.Identity.Name)
	}
	checkpoint, err := s.findLatest(ctx, request.MinVersion)
	if err != nil {
		return response, err
	}
	if checkpoint.directoryRevision > s.catalog.members.GetSnapshot().Revision {
		if err := s.catalog.members.Refresh(ctx); err != nil {
			return response, err
		}
	}
	// The directory is now current, so a suspension or a revocation takes effect at once, as at the leader.
	if err := s.catalog.members.Authorize(ctx, caller); err != nil {
		return response, err
	}
	leaderNote := checkpoint.note
	latest, err := poollog.ParseCheckpoint(leaderNote)
	if err != nil {
		return response, err
	}
	local, err := s.catalog.readTree(ctx, latest.N)
	if err != nil {
		return response, err
	}
	if local != latest {
		return response, protocol.NewError(
			protocol.CodeUnavailable,
			"this node's copy of version %d differs from the ledger's",
			latest.N,
		)
	}
	checkpointRequest := protocol.CheckpointRequest{Version: latest.N, KnownVersion: request.KnownVersion}
	return s.catalog.checkpoints.getLatest(ctx, leaderNote, checkpointRequest)
}

// findLatest asks the leader before it waits for minVersion, so that a new version needs no further round trip.
func (s *readerService) findLatest(ctx context.Context, minVersion int64) (*receivedCheckpoint, error) {
	received := &s.catalog.checkpoints.received
	earlier := received.Load() // A restore may have abandoned it.
	if minVersion > 0 {
		s.catalog.requestChanges()
	}
	askLeader := func() (*receivedCheckpoint, error) {
		err := s.latestBarrier.Run(ctx, func() error { return s.askLeader(context.WithoutCancel(ctx)) })
		return s.leaderCheckpoint.Load(), err
	}
	latest, err := askLeader()
	if err != nil {
		return nil, err
	}
	if latest.version < minVersion {
		s.waitForVersion(ctx, minVersion)
	}
	if later := received.Load(); later != earlier && later.version >= max(minVersion, latest.version) {
		return &receivedCheckpoint{
			later.note,
			later.version,
			max(later.directoryRevision, latest.directoryRevision),
		}, nil
	}
	if latest.version < minVersion {
		return askLeader()
	}
	return latest, nil
}

// waitForVersion returns after protocol.PollTimeout at most.
func (s *readerService) waitForVersion(ctx context.Context, minVersion int64) {
	ctx, cancel := context.WithTimeout(ctx, protocol.PollTimeout)
	defer cancel()
	for ctx.Err() == nil {
		changed := s.catalog.Subscribe()
		position, err := s.catalog.GetPosition()
		if err != nil || position.Version >= minVersion {
			return
		}
		s.catalog.requestChanges()
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (s *readerService) askLeader(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, latestTimeout)
	defer cancel()
	nodeCount := max(leaderCallerCount, len(s.catalog.members.GetSnapshot().StorageNodes))
	s.leaderLimit.SetLimit(rate.Every(minLeaderInterval * time.Duration(nodeCount) / leaderCallerCount))
	if err := s.leaderLimit.Wait(ctx); err != nil {
		return err
	}
	response, err := rpc.CallLeader(ctx, s.catalog.client, protocol.GetLatest, protocol.LatestRequest{})
	if protocol.IsTransient(err) || protocol.GetCode(err) == protocol.CodeForbidden {
		// The ledger refuses this node, and not the reader, if the node was removed.
		return protocol.NewError(
			protocol.CodeUnavailable,
			"%s cannot ask the ledger: %v",
			s.catalog.client.Identity.Name,
			err,
		)
	}
	if err != nil {
		return err
	}
	tree, err := poollog.ParseCheckpoint(response.Note)
	if err != nil {
		return err
	}
	s.leaderCheckpoint.Store(&receivedCheckpoint{response.Note, tree.N, response.DirectoryRevision})
	return nil
}

func (s *readerService) getDirectory(
	ctx context.Context,
	_ protocol.Peer,
	request protocol.ReaderDirectoryRequest,
) (protocol.Directory, error) {
	if request.IsCurrent {
		if err := s.catalog.members.Refresh(ctx); err != nil {
			return protocol.Directory{}, err
		}
	}
	if request.MinVersion > 0 {
		if err := s.requireTables(ctx, request.MinVersion); err != nil {
			return protocol.Directory{}, err
		}
	}
	return s.catalog.members.GetSnapshot().SelectReaderFields(), nil
}

// requireTables refreshes a directory that lacks a table of version. The catalog is copied separately, and can be newer.
func (s *readerService) requireTables(ctx context.Context, version int64) error {
	if _, err := s.catalog.readTree(ctx, version); err != nil {
		return err
	}
	tables, err := readPoolIndex(s.catalog, func(store kv.Reader) ([]string, error) {
		return poolindex.ListTables(store, version)
	})
	if err != nil {
		return err
	}
	for _, table := range tables {
		if _, err := s.catalog.members.GetSnapshot().FindTable(table); err != nil {
			return s.catalog.members.Refresh(ctx)
		}
	}
	return nil
}

func (s *readerService) findEntry(
	ctx context.Context,
	caller protocol.Peer,
	request protocol.FileRequest,
) (protocol.FoundEntry, error) {
	entry, err := s.catalog.FindEntry(ctx, request.FileDigest)
	if err != nil {
		return protocol.FoundEntry{}, err
	}
	version := entry.Index + 1
	checkpoint, err := s.catalog.checkpoints.getCheckpoint(ctx, caller, protocol.CheckpointRequest{Version: version})
	if err != nil {
		return protocol.FoundEntry{}, err
	}
	return Read(s.catalog, func(store kv.Reader) (protocol.FoundEntry, error) {
		proven, err := poollog.ProveEntries(
			store,
			protocol.EntriesRequest{Version: version, Indexes: []int64{entry.Index}},
		)
		if err != nil {
			return protocol.FoundEntry{}, err
		}
		return protocol.FoundEntry{ProvenEntry: proven[0], Note: checkpoint.Note, Prefix: checkpoint.Prefix}, nil
	})
}

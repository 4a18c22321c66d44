package ingest

import (
	"context"
	"crypto/rand"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
)

// The limits are for each site and table, so that no site can evict another's windows.
const (
	maxInspectorCount = 4
	// inspectorInterval is the time in which a site earns one empty window.
	inspectorInterval       = 24 * time.Hour
	maxCommittedDigestCount = 256
	// maxRegisteringRowCount bounds the rows that have read a tabular window and have not yet entered it. A larger
	// batch is registered alone.
	maxRegisteringRowCount = 3 * batch.DefaultRowCount
)

// inspectionCache runs the reference-free checks. It holds each generator's window, and
// remembers committed batches so that a retried upload does not advance the window twice. It
// caches no result, which a site could obtain early and register after the window has failed.
type inspectionCache struct {
	mutex sync.Mutex
	// sites is keyed by site and table.
	sites map[[2]string]*siteInspections
	// liftTimesMs holds the last protocol.Member.LiftTimeMs of each site.
	liftTimesMs map[string]int64
	// fetchSite returns a site's entry in the leader's current directory.
	fetchSite func(ctx context.Context, name string) (protocol.Member, error)
	// hasVersion5Rules reports whether the cluster version is below 6.
	hasVersion5Rules func() bool
}

type siteInspections struct {
	inspectors       *lru.Cache[digest.Digest, screen.Inspector]
	newInspectors    *rate.Limiter
	committedDigests *lru.Cache[digest.Digest, struct{}]
	registeringRows  *semaphore.Weighted
	// sharedInspectors takes the batches of all generators beyond the limit of newInspectors, since a site can
	// declare a generator at a negligible epsilon for every batch. Its keys are the digests of the revisions.
	sharedInspectors map[digest.Digest]screen.Inspector
	hasSharedFailed  atomic.Bool
}

// inspection is the result of a storage node's work on one batch.
type inspection struct {
	statistics check.Statistics
	// summary is what validators score in place of the batch, or nil if they need the file.
	summary []byte
	// effects is empty unless the batch is a calibration.
	effects []check.Effect
	// The caller runs commit, while the batch is still valid, if the release may have been registered.
	commit func(thresholds []float64)
	// refusal, if not nil, replaces the other fields.
	refusal error
	// refuseSharedWindow is set if the window has rows of other generators. Its failure then blocks none of them.
	refuseSharedWindow func() error
	// window is nil unless batches enter the window only in commit.
	window *delayedWindow
	// confirmWindow fails if a lift has emptied the window since the inspection, even one that the node has not seen.
	confirmWindow func(context.Context) error
}

// delayedWindow is a window that concurrent uploads would all pass, if they read it only when they are inspected.
type delayedWindow struct {
	screen.WindowReader
	registeringRows *semaphore.Weighted
	rowCount        int64
}

// registerBatch calls register with the statistics, and commits the batch if it may have been registered.
func (i *inspection) registerBatch(
	ctx context.Context, table *protocol.Table, register func(check.Statistics) error,
) error {
	if i.refusal != nil {
		return i.refusal
	}
	if i.window != nil {
		if err := i.window.registeringRows.Acquire(ctx, i.window.rowCount); err != nil {
			return protocol.NewError(protocol.CodeUnavailable, "the upload ended before its registration: %v", err)
		}
		defer i.window.registeringRows.Release(i.window.rowCount)
		i.window.ReadWindow(i.statistics)
	}
	if table.HasFailedWindow(i.statistics) {
		if err := i.confirmWindow(ctx); err != nil {
			return err
		}
		if i.refuseSharedWindow != nil {
			return i.refuseSharedWindow()
		}
	}
	err := register(slices.Clone(i.statistics))
	if err == nil || protocol.IsTransient(err) {
		i.commit(table.InspectionThresholds)
	}
	return err
}

func newInspectionCache(fetchSite func(context.Context, string) (protocol.Member, error)) *inspectionCache {
	return &inspectionCache{
		sites: map[[2]string]*siteInspections{}, liftTimesMs: map[string]int64{}, fetchSite: fetchSite,
		hasVersion5Rules: func() bool { return false },
	}
}

// applyLift empties the windows of a site after each lift, because their rows would block its generators again.
func (c *inspectionCache) applyLift(site protocol.Member) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if site.LiftTimeMs > c.liftTimesMs[site.Name] {
		c.liftTimesMs[site.Name] = site.LiftTimeMs
		maps.DeleteFunc(c.sites, func(key [2]string, _ *siteInspections) bool { return key[0] == site.Name })
	}
}

func (c *inspectionCache) confirmWindows(ctx context.Context, key [2]string, windows *siteInspections) error {
	member, err := c.fetchSite(ctx, key[0])
	if err != nil {
		return err
	}
	c.applyLift(member)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sites[key] != windows {
		return protocol.NewError(protocol.CodeUnavailable, "a lift emptied the windows of %s during the upload", key[0])
	}
	return nil
}

// inspectBatch requires that the ledger has matched the manifest's generator to its table and revision.
func (c *inspectionCache) inspectBatch(manifest *protocol.Manifest, rows *batch.Batch) inspection {
	c.mutex.Lock()
	key := [2]string{manifest.Site, manifest.Table}
	site := c.sites[key]
	if site == nil {
		site = &siteInspections{
			inspectors:       newLRU[digest.Digest, screen.Inspector](maxInspectorCount),
			newInspectors:    rate.NewLimiter(rate.Every(inspectorInterval), maxInspectorCount),
			sharedInspectors: map[digest.Digest]screen.Inspector{},
			committedDigests: newLRU[digest.Digest, struct{}](maxCommittedDigestCount),
			registeringRows:  semaphore.NewWeighted(maxRegisteringRowCount),
		}
		c.sites[key] = site
	}
	inspector, isShared := site.assignInspector(manifest.GeneratorID, rows.Schema)
	c.mutex.Unlock()
	if isShared && site.hasSharedFailed.Load() && !manifest.IsCalibration {
		return inspection{refusal: newSharedWindowError(manifest)}
	}

	hasVersion5Rules := c.hasVersion5Rules()
	screen.SetRules(inspector, hasVersion5Rules)
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // It never fails.
	statistics, summary := kind.InspectAndSummarize(inspector, rows, seed)
	commit := func(thresholds []float64) {
		// The ledger fails no calibration batch, so one could otherwise consume a failed window.
		if manifest.IsCalibration {
			return
		}
		if isRepeat, _ := site.committedDigests.ContainsOrAdd(manifest.ContentDigest, struct{}{}); !isRepeat {
			inspector.Commit(rows, statistics, thresholds)
		}
	}
	inspected := inspection{statistics: statistics, summary: summary, commit: commit}
	if manifest.IsCalibration {
		inspected.effects = kind.ListEffects(rows, hasVersion5Rules)
	}
	inspected.confirmWindow = func(ctx context.Context) error { return c.confirmWindows(ctx, key, site) }
	if isShared && !manifest.IsCalibration {
		inspected.refuseSharedWindow = func() error {
			site.hasSharedFailed.Store(true)
			slog.Warn(
				"the shared inspection window of a site has failed",
				"site",
				manifest.Site,
				"table",
				manifest.Table,
			)
			return newSharedWindowError(manifest)
		}
	}
	if reader, isDelayed := inspector.(screen.WindowReader); isDelayed && !manifest.IsCalibration {
		inspected.window = &delayedWindow{
			WindowReader:    reader,
			registeringRows: site.registeringRows,
			rowCount:        int64(min(rows.RowCount, maxRegisteringRowCount)),
		}
	}
	return inspected
}

// assignInspector gives a generator its own window, as soon as the site has earned one.
func (s *siteInspections) assignInspector(
	generatorID digest.Digest, tableSchema *schema.Schema,
) (inspector screen.Inspector, isShared bool) {
	inspector, isCached := s.inspectors.Get(generatorID)
	if !isCached && !s.newInspectors.Allow() {
		if s.sharedInspectors[tableSchema.Digest()] == nil {
			s.sharedInspectors[tableSchema.Digest()] = kind.NewInspector(tableSchema)
		}
		return s.sharedInspectors[tableSchema.Digest()], true
	}
	if !isCached {
		inspector = kind.NewInspector(tableSchema)
		s.inspectors.Add(generatorID, inspector)
	}
	return inspector, false
}

func newSharedWindowError(manifest *protocol.Manifest) error {
	return protocol.NewError(protocol.CodeOverQuota,
		"%s has used its %d inspection windows for table %s at this storage node, and the window that its further "+
			"generators share has failed; publish again in 24 hours, or ask the alliance operator for "+
			"'cirrus alliance suspend --lift'",
		manifest.Site, maxInspectorCount, manifest.Table)
}

func newLRU[Key comparable, Value any](capacity int) *lru.Cache[Key, Value] {
	cache, err := lru.New[Key, Value](capacity)
	if err != nil {
		panic(err) // Only a capacity below 1 is refused.
	}
	return cache
}

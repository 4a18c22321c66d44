package ingest

import (
	"crypto/rand"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
)

// The limits are for each site and table, so that no site can evict another's windows.
const (
	maxInspectorCount = 4
	// inspectorInterval is the time in which a site earns one empty window.
	inspectorInterval       = 24 * time.Hour
	maxCommittedDigestCount = 256
)

// inspectionCache runs the reference-free checks. It holds each generator's window, and
// remembers committed batches so that a retried upload does not advance the window twice. It
// caches no result, which a site could obtain early and register after the window has failed.
type inspectionCache struct {
	mutex sync.Mutex
	// sites is keyed by site and table.
	sites map[[2]string]*siteInspections
}

type siteInspections struct {
	inspectors       *lru.Cache[digest.Digest, screen.Inspector]
	newestInspector  screen.Inspector
	newInspectors    *rate.Limiter
	committedDigests *lru.Cache[digest.Digest, struct{}]
}

// inspection is the result of a storage node's work on one batch.
type inspection struct {
	statistics check.Statistics
	// summary is what validators score in place of the batch, or nil if they need the file.
	summary []byte
	// The caller runs commit, while the batch is still valid, if the release may have been registered.
	commit func(thresholds []float64)
}

func newInspectionCache() *inspectionCache {
	return &inspectionCache{sites: map[[2]string]*siteInspections{}}
}

// inspectBatch requires that the ledger has matched the manifest's generator to its table.
func (c *inspectionCache) inspectBatch(manifest *protocol.Manifest, rows *batch.Batch) inspection {
	c.mutex.Lock()
	key := [2]string{manifest.Site, manifest.Table}
	site := c.sites[key]
	if site == nil {
		site = &siteInspections{
			inspectors:       newLRU[digest.Digest, screen.Inspector](maxInspectorCount),
			newInspectors:    rate.NewLimiter(rate.Every(inspectorInterval), maxInspectorCount),
			committedDigests: newLRU[digest.Digest, struct{}](maxCommittedDigestCount),
		}
		c.sites[key] = site
	}
	inspector, isCached := site.inspectors.Get(manifest.GeneratorID)
	if !isCached {
		inspector = site.assignInspector(rows.Schema)
		site.inspectors.Add(manifest.GeneratorID, inspector)
	}
	c.mutex.Unlock()

	var seed [32]byte
	_, _ = rand.Read(seed[:]) // It never fails.
	statistics, summary := screen.InspectAndSummarize(inspector, rows, seed)
	commit := func(thresholds []float64) {
		// The ledger fails no calibration batch, so one could otherwise consume a failed window.
		if manifest.IsCalibration {
			return
		}
		if isRepeat, _ := site.committedDigests.ContainsOrAdd(manifest.ContentDigest, struct{}{}); !isRepeat {
			inspector.Commit(rows, statistics, thresholds)
		}
	}
	return inspection{statistics, summary, commit}
}

// assignInspector returns the inspector of a new generator. A site can declare a generator at a
// negligible epsilon for every batch, so beyond a rate limit its generators share one window.
func (s *siteInspections) assignInspector(tableSchema *schema.Schema) screen.Inspector {
	if s.newInspectors.Allow() {
		s.newestInspector = screen.NewInspector(tableSchema)
	}
	return s.newestInspector
}

func newLRU[Key comparable, Value any](capacity int) *lru.Cache[Key, Value] {
	cache, err := lru.New[Key, Value](capacity)
	if err != nil {
		panic(err) // Only a capacity below 1 is refused.
	}
	return cache
}

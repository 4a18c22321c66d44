package storage

import (
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/schema"
	"cirrus.example/cirrus/internal/screen"
	"cirrus.example/cirrus/internal/screen/check"
)

// The limits are for each site and table, so that no site can evict another's windows.
const (
	maxInspectorCount = 4
	// inspectorInterval is the time in which a site earns one empty window.
	inspectorInterval        = 24 * time.Hour
	maxInspectionResultCount = 256
)

// inspectionCache runs the reference-free checks. It holds each generator's window, and
// remembers results so that a retried upload does not enter the window twice.
type inspectionCache struct {
	mutex sync.Mutex
	// sites is keyed by site and table.
	sites map[[2]string]*siteInspections
}

type siteInspections struct {
	inspectors      *lru.Cache[digest.Digest, screen.Inspector]
	newestInspector screen.Inspector
	newInspectors   *rate.Limiter
	// results is keyed by generator ID and content digest.
	results *lru.Cache[[2]digest.Digest, func() check.Statistics]
}

func newInspectionCache() *inspectionCache {
	return &inspectionCache{sites: map[[2]string]*siteInspections{}}
}

// inspectBatch requires that the ledger has matched the manifest's generator to its table.
func (c *inspectionCache) inspectBatch(manifest *protocol.Manifest, rows *batch.Batch) check.Statistics {
	c.mutex.Lock()
	key := [2]string{manifest.Site, manifest.Table}
	site := c.sites[key]
	if site == nil {
		site = &siteInspections{
			inspectors:    newLRU[digest.Digest, screen.Inspector](maxInspectorCount),
			newInspectors: rate.NewLimiter(rate.Every(inspectorInterval), maxInspectorCount),
			results:       newLRU[[2]digest.Digest, func() check.Statistics](maxInspectionResultCount),
		}
		c.sites[key] = site
	}
	inspector := getOrCreate(site.inspectors, manifest.GeneratorID, func() screen.Inspector { return site.assignInspector(rows.Schema) })
	inspect := getOrCreate(site.results, [2]digest.Digest{manifest.GeneratorID, manifest.ContentDigest}, func() func() check.Statistics {
		// OnceValue releases the closure, and so the batch, after its first call.
		return sync.OnceValue(func() check.Statistics { return inspector.Inspect(rows) })
	})
	c.mutex.Unlock()
	return inspect()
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

func getOrCreate[Key comparable, Value any](cache *lru.Cache[Key, Value], key Key, create func() Value) Value {
	value, isCached := cache.Get(key)
	if !isCached {
		value = create()
		cache.Add(key, value)
	}
	return value
}

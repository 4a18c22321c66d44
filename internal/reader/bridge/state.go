package bridge

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/expirable"
	"golang.org/x/sync/singleflight"

	"cirrus.example/cirrus/client"
)

const (
	maxSessionCount = 16
	maxViewCount    = 64
	// A parent's worker processes each read the same two windows of eight batches, at about the same time.
	maxSharedCount = 16
	sharedLifetime = 10 * time.Second
	refreshTimeout = 10 * time.Second
)

// session names one opening of a profile. A new ID loads the profile again.
type session struct {
	ID             string `json:"id"`
	Profile        string `json:"profile"`
	CacheDirectory string `json:"cache_directory"`
	CacheBytes     int64  `json:"cache_bytes"`
}

// sharedClient stays open while the cache or a request refers to it. A closed client would follow neither new
// addresses nor a key rotation.
type sharedClient struct {
	*client.Client
	referenceCount atomic.Int64
	closeClient    func()
}

func (c *sharedClient) releaseReference() {
	if c.referenceCount.Add(-1) == 0 {
		c.closeClient()
	}
}

// state caches what requests name. It is safe for concurrent use.
type state struct {
	clientMutex sync.Mutex
	clients     *lru.Cache[session, *sharedClient]
	views       *lru.Cache[string, *client.View]
	sharedRows  *expirable.LRU[string, *client.Rows]
	loads       singleflight.Group
}

func newState() *state {
	// These fail only for a size below 1.
	clients, _ := lru.NewWithEvict(maxSessionCount, func(_ session, pool *sharedClient) { pool.releaseReference() })
	views, _ := lru.New[string, *client.View](maxViewCount)
	return &state{
		clients:    clients,
		views:      views,
		sharedRows: expirable.NewLRU[string, *client.Rows](maxSharedCount, nil, sharedLifetime),
	}
}

func (s *state) close() { s.clients.Purge() }

// acquireClient returns a client on which the caller must call releaseReference.
func (s *state) acquireClient(key session) (*sharedClient, error) {
	s.clientMutex.Lock()
	defer s.clientMutex.Unlock()
	shared, isOpen := s.clients.Get(key)
	if !isOpen {
		pool, err := client.Open(key.Profile, client.WithDiskCache(key.CacheDirectory, key.CacheBytes))
		if err != nil {
			return nil, err
		}
		shared = &sharedClient{Client: pool, closeClient: pool.Close}
		shared.referenceCount.Add(1)
		s.clients.Add(key, shared)
	}
	shared.referenceCount.Add(1)
	return shared, nil
}

// getVersion opens the version that the parent pinned, possibly at an earlier server.
func (s *state) getVersion(ctx context.Context, r *request) (*client.Version, error) {
	version, err := r.pool.OpenVersion(ctx, r.Number)
	if err == nil && version.GetCitation() != r.Citation {
		return nil, fmt.Errorf(
			"%w: the profile now reads %s, not %s",
			client.ErrVerification,
			version.GetCitation(),
			r.Citation,
		)
	}
	return version, err
}

// makeViewKey includes the client, so that no view outlives the client that maintains its addresses.
func (s *state) makeViewKey(r *request) (string, error) {
	selection, err := json.Marshal(r.Selection)
	return fmt.Sprintf("%p %s %s", r.pool, r.Citation, selection), err
}

// getView opens the view again if isFresh is set, so that it shows the newest recalls.
func (s *state) getView(ctx context.Context, r *request, isFresh bool) (*client.View, error) {
	key, err := s.makeViewKey(r)
	if err != nil {
		return nil, err
	}
	if view, isOpen := s.views.Get(key); isOpen && !isFresh {
		return view, nil
	}
	version, err := s.getVersion(ctx, r)
	if err != nil {
		return nil, err
	}
	view, err := version.OpenSelection(ctx, r.Selection)
	if err == nil {
		s.views.Add(key, view)
	}
	return view, err
}

// refreshView returns view with the newest recalls. A failure does not stop a job that can read from its cache.
func (s *state) refreshView(ctx context.Context, view *client.View, r *request) *client.View {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	refreshed, err := s.getView(ctx, r, true)
	if err != nil {
		slog.Warn("the check for new recalls failed", "error", err)
		return view
	}
	return refreshed
}

// readSharedRows is view.ReadRows for a batch that other requests are about to read too.
func (s *state) readSharedRows(ctx context.Context, view *client.View, batch client.Batch) (*client.Rows, error) {
	key := view.Version.GetCitation() + view.GetFileName(batch)
	rows, err, _ := s.loads.Do(key, func() (any, error) {
		if rows, isCached := s.sharedRows.Get(key); isCached {
			return rows, nil
		}
		rows, err := view.ReadRows(context.WithoutCancel(ctx), batch)
		if err == nil {
			s.sharedRows.Add(key, rows)
		}
		return rows, err
	})
	return rows.(*client.Rows), err
}

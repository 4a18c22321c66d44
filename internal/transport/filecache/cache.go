// Package filecache keeps immutable files in memory and serves them over HTTP.
//
// Concurrent requests for a file share one load and one copy. A file is pinned while it is in
// use, and each member's pinned bytes are limited, so a client that reads slowly exhausts neither the memory nor
// the share of another member.
package filecache

import (
	"container/list"
	"context"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/base/coalesce"
	"cirrus.example/cirrus/internal/base/quota"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	maxPinWait       = time.Second
	loadTimeout      = time.Minute
	progressInterval = 250 * time.Millisecond
)

// File is an immutable file and the digest of its content.
type File struct {
	Content []byte
	Digest  digest.Digest
	// ReferenceCount, if set, recycles Content. A cache takes over the reference of a loaded file.
	*bufferpool.ReferenceCount
}

// NewFile takes ownership of content, and returns it with its digest and one reference.
func NewFile(content []byte) File { return NewHashedFile(content, digest.Sum(content)) }

// NewHashedFile is NewFile for a caller that has computed contentDigest.
func NewHashedFile(content []byte, contentDigest digest.Digest) File {
	return File{content, contentDigest, bufferpool.Share(content)}
}

// Request describes a file and how to load it.
type Request struct {
	Key digest.Digest
	// Size is the memory to reserve until the file is loaded, in bytes.
	Size int64
	// Member is charged for the pin, and for a load that it starts.
	Member string
	// HasPriority pins the file within a second budget, so that other requests cannot block it.
	HasPriority bool
	Load        func(context.Context) (File, error)
	// DetectsStalls exempts Load from loadTimeout, because it ends by itself once it makes no progress.
	DetectsStalls bool
	// ReportProgress, if set, is called on the caller's goroutine at intervals during the load.
	ReportProgress func()
}

type entry struct {
	key      digest.Digest
	size     int64
	pinCount int
	// idleElement is the entry's element of Cache.idleEntries while it is not pinned.
	idleElement *list.Element

	// file and err are set before loaded is closed.
	loaded chan struct{}
	file   File
	err    error
}

// Cache evicts the least recently used files that are not pinned. It is safe for concurrent use.
type Cache struct {
	capacity      int64
	unpinned      coalesce.Signal
	transferSlots *quota.Pool

	mutex                      sync.Mutex
	entries                    map[digest.Digest]*entry
	idleEntries                list.List
	pinnedBytes, idleBytes     int64
	ordinaryPins, priorityPins pinBudget
}

// New returns a cache of capacity bytes.
func New(capacity int64) *Cache {
	return &Cache{
		capacity: capacity, entries: map[digest.Digest]*entry{},
		transferSlots: quota.NewPool(sharedTransferCount, minTransferCount),
		ordinaryPins:  newPinBudget(capacity), priorityPins: newPinBudget(capacity),
	}
}

// GetSize returns the size of a cached file.
func (c *Cache) GetSize(key digest.Digest) (size int64, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached := c.entries[key]; cached != nil {
		return cached.size, true
	}
	return 0, false
}

// Add caches a file under its digest.
func (c *Cache) Add(file File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries[file.Digest] == nil {
		added := &entry{key: file.Digest, size: int64(cap(file.Content)), file: file, loaded: make(chan struct{})}
		file.Retain()
		close(added.loaded)
		c.entries[added.key] = added
		c.markIdle(added)
	}
}

// Acquire returns the requested file, which is valid until release is called. It returns
// protocol.CodeOverloaded if too many bytes stay pinned.
func (c *Cache) Acquire(ctx context.Context, request Request) (file File, release func(), err error) {
	pinned := c.tryPin(ctx, request)
	if pinned == nil {
		pinned = c.waitForPin(ctx, request)
		if pinned == nil {
			return file, nil, protocol.NewOverloadError(
				maxPinWait/2,
				"transfers in progress occupy this member's share of the server's %d MiB of file memory",
				c.capacity>>20,
			)
		}
	}
	if file, err = pinned.waitForLoad(ctx, request.ReportProgress); err != nil {
		c.unpinEntry(pinned, request)
		return file, nil, err
	}
	return file, func() { c.unpinEntry(pinned, request) }, nil
}

func (e *entry) waitForLoad(ctx context.Context, reportProgress func()) (File, error) {
	var ticks <-chan time.Time
	if reportProgress != nil {
		ticks = time.Tick(progressInterval)
	}
	for {
		select {
		case <-e.loaded:
			return e.file, e.err
		case <-ctx.Done():
			return File{}, ctx.Err()
		case <-ticks:
			reportProgress()
		}
	}
}

func (c *Cache) waitForPin(ctx context.Context, request Request) *entry {
	ctx, cancel := context.WithTimeout(ctx, maxPinWait)
	defer cancel()
	for {
		unpinned := c.unpinned.Subscribe()
		if pinned := c.tryPin(ctx, request); pinned != nil {
			return pinned
		}
		select {
		case <-unpinned:
		case <-ctx.Done():
			return nil
		}
	}
}

// tryPin pins the requested entry and starts its load if it is new, or returns nil.
func (c *Cache) tryPin(ctx context.Context, request Request) *entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pinned, isCached := c.entries[request.Key]
	if !isCached {
		pinned = &entry{key: request.Key, size: request.Size, loaded: make(chan struct{})}
	}
	budget := c.getPinBudget(request)
	if !budget.hasRoom(request.Member, pinned) {
		return nil
	}
	budget.addPin(request.Member, pinned)
	if pinned.pinCount == 0 {
		c.pinnedBytes += pinned.size
		c.unmarkIdle(pinned)
	}
	pinned.pinCount++
	if !isCached {
		// The load has its own pin and context, because it outlives a caller that disconnects.
		pinned.pinCount++
		budget.addPin(request.Member, pinned)
		c.entries[pinned.key] = pinned
		c.evictExcess()
		go c.loadEntry(context.WithoutCancel(ctx), pinned, request)
	}
	return pinned
}

func (c *Cache) loadEntry(ctx context.Context, pinned *entry, request Request) {
	if !request.DetectsStalls {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, loadTimeout)
		defer cancel()
	}
	defer c.unpinEntry(pinned, request)
	file, err := request.Load(ctx)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pinnedBytes += int64(cap(file.Content)) - pinned.size
	pinned.file = file
	pinned.err = err
	pinned.size = int64(cap(file.Content))
	if err != nil {
		delete(c.entries, pinned.key)
	}
	close(pinned.loaded)
}

func (c *Cache) getPinBudget(request Request) *pinBudget {
	if request.HasPriority {
		return &c.priorityPins
	}
	return &c.ordinaryPins
}

func (c *Cache) unpinEntry(pinned *entry, request Request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if hasFreedBytes := c.getPinBudget(request).removePin(request.Member, pinned); hasFreedBytes {
		c.unpinned.Broadcast()
	}
	pinned.pinCount--
	if pinned.pinCount > 0 {
		return
	}
	c.pinnedBytes -= pinned.size
	if pinned.err == nil {
		c.markIdle(pinned)
	}
}

func (c *Cache) markIdle(idle *entry) {
	idle.idleElement = c.idleEntries.PushBack(idle)
	c.idleBytes += idle.size
	c.evictExcess()
}

func (c *Cache) unmarkIdle(idle *entry) {
	if idle.idleElement != nil {
		c.idleEntries.Remove(idle.idleElement)
		c.idleBytes -= idle.size
		idle.idleElement = nil
	}
}

func (c *Cache) evictExcess() {
	for c.pinnedBytes+c.idleBytes > c.capacity && c.idleEntries.Len() > 0 {
		oldest := c.idleEntries.Front().Value.(*entry)
		c.unmarkIdle(oldest)
		delete(c.entries, oldest.key)
		oldest.file.Release()
	}
}

// Package admission is a storage node's only load control: permits and a memory limit for uploads,
// and one window of transfers, all shared fairly between members.
//
// Uploads come first in the window, then readers, then background work. A download counts until
// the receiver has acknowledged its bytes, so no link speed is configured or estimated.
// See journal/load-control.md and journal/permits.md.
package admission

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/base/quota"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	// sharedMemory applies to a site that already has an upload in progress, and totalMemory to a
	// site's only upload.
	sharedMemory = 256 << 20
	totalMemory  = 2 * sharedMemory
	// spoolMemory is for spooled uploads, whose bodies are complete. Slow senders therefore cannot hold it.
	spoolMemory = sharedMemory
	// maxProcessingMemory is the usage by complete uploads from which a refusal means overload.
	maxProcessingMemory = sharedMemory / 2
	// minUploadMemory makes the limits bound the length of the queue too.
	minUploadMemory = 1 << 20
	// busyMemory is the usage from which background work yields.
	busyMemory = 4 * minUploadMemory
	// recentUploadPeriod spans the gaps between the uploads at one of many nodes.
	recentUploadPeriod = 10 * time.Second
	minRetryAfter      = 250 * time.Millisecond
)

// Controller is safe for concurrent use.
type Controller struct {
	// HasFailedPeer reports whether a storage node takes no shards. It may be replaced before the first upload, as may
	// the other functions.
	HasFailedPeer func() bool
	CountNodes    func() int
	// GetContention is that of a ContentionMeter.
	GetContention func() float64
	// GetPeerRoundTrip returns the round trip to a typical storage node.
	GetPeerRoundTrip func() time.Duration

	// DiskMeter shortens the queue of uploads in the same way as GetContention.
	DiskMeter DiskMeter

	arrivals *quota.Pool

	mutex      sync.Mutex
	totalUsage int64
	// processingUsage is the memory of the uploads whose bodies have arrived.
	processingUsage int64
	spoolSlots      *semaphore.Weighted
	usages          map[string]int64
	lastAdmitTime   time.Time
	refusalCount    int64
	permits         permitQueue
	window
}

// NewController returns an idle controller.
func NewController() *Controller {
	return &Controller{
		HasFailedPeer: func() bool { return false }, CountNodes: func() int { return 1 },
		GetContention:    func() float64 { return 0 },
		GetPeerRoundTrip: func() time.Duration { return 0 },
		usages:           map[string]int64{}, spoolSlots: semaphore.NewWeighted(spoolMemory),
		permits:  newPermitQueue(),
		window:   newWindow(),
		arrivals: quota.NewFixedPool(maxSiteWaitingCount),
	}
}

// AdmitArrival counts an upload from its head, before any check, or returns protocol.CodeOverloaded. The caller must
// call release once the upload has its memory or has ended, and may repeat that.
func (c *Controller) AdmitArrival(site string) (release func(), _ error) {
	account := c.arrivals.GetAccount(site)
	if !account.TryAcquire(1) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.refusalCount++
		return nil, newCapacityError(site)
	}
	return sync.OnceFunc(func() { account.Release(1) }), nil
}

// Admit reserves memory for an upload of size bytes until its Release, or returns
// protocol.CodeOverloaded with a retry time.
//
// A site may hold only as much as is still free, as in a shared-buffer switch. A lone site thus
// gets many uploads, busy sites get equal shares, and memory remains for a site that holds none. If
// incomplete uploads have taken that too, its upload is spooled.
func (c *Controller) Admit(ctx context.Context, site string, size int64) (*Upload, error) {
	upload := &Upload{controller: c, ctx: ctx, site: site, size: max(size, minUploadMemory)}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	limit := sharedMemory - c.totalUsage
	if c.usages[site] == 0 {
		limit = (totalMemory - c.totalUsage) / 2
	}
	upload.isSpooled = c.usages[site]+upload.size > limit
	if upload.isSpooled && (c.usages[site] > 0 || c.processingUsage >= maxProcessingMemory) {
		c.refusalCount++
		return nil, newCapacityError(site)
	}
	c.lastAdmitTime = time.Now()
	if !upload.isSpooled {
		c.totalUsage += upload.size
	}
	c.usages[site] += upload.size
	return upload, nil
}

func newCapacityError(site string) error {
	retryAfter := minRetryAfter + rand.N(3*minRetryAfter)
	return protocol.NewOverloadError(retryAfter, "this storage node has no capacity for another upload of %s", site)
}

// IsBusy reports whether background work should yield to uploads.
func (c *Controller) IsBusy() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.totalUsage >= busyMemory
}

// HasRecentUpload reports whether sites are publishing, at any rate.
func (c *Controller) HasRecentUpload() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.lastAdmitTime) < recentUploadPeriod
}

// GetRefusalCount returns the number of refused uploads.
func (c *Controller) GetRefusalCount() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.refusalCount
}

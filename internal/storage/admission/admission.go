// Package admission bounds the uploads in progress at a storage node, fairly between sites.
//
// It applies dynamic thresholds, as shared-buffer switches do: a site may take only a part of the
// capacity that is still free. A lone site thus gets many concurrent uploads, busy sites converge
// on equal shares, and capacity remains for a site that has nothing in progress.
//
// Those uploads may be waiting for a slow link. The batches that are being processed show instead
// whether processors or disks are saturated, so a second, much lower limit applies to them.
package admission

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/fairshare"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/coalesce"
)

const (
	// An upload costs one unit, and another for each bytesPerUnit of its body.
	bytesPerUnit = 4 << 20
	// largeUploadCost is that of a default scan batch, which counts twice toward the processing limit.
	largeUploadCost = 4
	// sharedCapacity applies to a site that already has an upload in progress. It bounds latency.
	sharedCapacity = 40
	// totalCapacity applies to a site's only upload. It bounds memory.
	totalCapacity = 128
	// The busiest site is admitted while fewer than minProcessingLimit batches are being processed,
	// and an idle site up to maxProcessingLimit.
	minProcessingLimit, maxProcessingLimit = 8, 24

	// arrivalTimeout is how long an admitted upload counts as load before its body has arrived.
	arrivalTimeout = 200 * time.Millisecond

	// An upload over its threshold waits briefly, so that a burst is delayed and not refused.
	maxWait           = 250 * time.Millisecond
	maxWaitersPerSite = 8
	minRetryAfter     = 250 * time.Millisecond
)

// Controller is safe for concurrent use.
type Controller struct {
	released coalesce.Signal

	mutex        sync.Mutex
	totalUsage   int
	usages       map[string]int
	waiterCounts map[string]int
	uploads      map[*Upload]struct{}
	shares       *fairshare.Tracker
}

// NewController returns an idle controller.
func NewController() *Controller {
	return &Controller{
		usages: map[string]int{}, waiterCounts: map[string]int{}, uploads: map[*Upload]struct{}{},
		shares: fairshare.NewTracker(),
	}
}

// Admit reserves capacity for an upload of bodySize bytes until its Release, or returns
// protocol.CodeOverloaded with a retry time.
func (c *Controller) Admit(ctx context.Context, site string, bodySize int64) (*Upload, error) {
	upload := &Upload{controller: c, site: site, cost: 1 + int(bodySize/bytesPerUnit)}
	if !c.tryReserve(upload) && !c.waitForCapacity(ctx, upload) {
		return nil, protocol.NewOverloadError(minRetryAfter+rand.N(3*minRetryAfter), "this storage node has no capacity for another upload of %s", site)
	}
	return upload, nil
}

// IsBusy reports whether background work should yield to uploads.
func (c *Controller) IsBusy() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.totalUsage >= largeUploadCost
}

// estimateLoad includes recent admissions, so that one free slot does not admit every waiter.
func (c *Controller) estimateLoad() (load int) {
	for upload := range c.uploads {
		if upload.stage == StageProcessing || upload.stage == stageReceiving && time.Since(upload.admissionTime) < arrivalTimeout {
			load += 1 + upload.cost/largeUploadCost
		}
	}
	return load
}

func (c *Controller) tryReserve(upload *Upload) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	site, threshold := upload.site, sharedCapacity-c.totalUsage
	if c.usages[site] == 0 {
		threshold = (totalCapacity - c.totalUsage) / 2
	}
	if c.usages[site]+upload.cost > threshold || c.estimateLoad() >= c.shares.GetLimit(site, minProcessingLimit, maxProcessingLimit) {
		return false
	}
	c.shares.RecordAdmission(site)
	upload.admissionTime, c.uploads[upload] = time.Now(), struct{}{}
	c.totalUsage += upload.cost
	c.usages[site] += upload.cost
	return true
}

func (c *Controller) addWaiters(site string, delta int) (waiterCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.waiterCounts[site] += delta
	return c.waiterCounts[site]
}

func (c *Controller) waitForCapacity(ctx context.Context, upload *Upload) (isReserved bool) {
	defer c.addWaiters(upload.site, -1)
	if c.addWaiters(upload.site, 1) > maxWaitersPerSite {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	for {
		released := c.released.Subscribe()
		if c.tryReserve(upload) {
			return true
		}
		select {
		case <-released:
		case <-ctx.Done():
			return c.tryReserve(upload)
		}
	}
}

package ingest

import (
	"context"
	"hash/maphash"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"cirrus.example/cirrus/internal/base/batcher"
	"cirrus.example/cirrus/internal/base/quota"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	uploadCheckInterval     = 10 * time.Millisecond
	maxUploadCheckBatchSize = 256
	maxUploadCheckCallCount = 4
	// maxSiteQueuedCheckCount includes the checks of canceled uploads. A site's further ones make their own calls.
	maxSiteQueuedCheckCount = 128
	// maxSiteCallCount bounds what the manifests that no batch admits cost the leader.
	maxSiteCallCount = 8

	// Uploads are stored ahead of their checks until the leader has been silent for maxElectionDuration.
	maxElectionDuration = 1500 * time.Millisecond
	maxGeneratorCount   = 16 << 10
	maxReleaseCount     = 16 << 10
)

// uploadChecker asks the leader about the manifests of many uploads in one call. That also bounds the
// connections with which a node's waiting uploads meet a new leader.
type uploadChecker struct {
	client                *rpc.Client
	queue                 *batcher.Batcher[*ledgerCheck]
	queueSlots, callSlots *quota.Pool
	// admittedGenerators holds those whose last manifest the ledger admitted. Their charges are thus committed.
	admittedGenerators *lru.Cache[generatorKey, struct{}]
	// seenReleases holds hashes of sites and release IDs. A repeat usually comes to the same node.
	seenReleases *lru.Cache[uint64, struct{}]
	hashSeed     maphash.Seed
	// silenceStartTime is that of the first call since the leader's last answer.
	silenceStartTime atomic.Pointer[time.Time]
}

type generatorKey struct {
	site, table string
	revision    protocol.SchemaRevision
	id          digest.Digest
}

// ledgerCheck is the leader's answer about one manifest. It is not safe for concurrent use.
type ledgerCheck struct {
	checker  *uploadChecker
	manifest *protocol.Manifest
	// isAdmitted is nil before the start.
	isAdmitted chan bool
	isDone     bool
	outcome    protocol.UploadCheck
	err        error
}

// newUploadChecker returns a checker that works while its queue runs.
func newUploadChecker(client *rpc.Client) *uploadChecker {
	c := &uploadChecker{
		client: client, admittedGenerators: newLRU[generatorKey, struct{}](maxGeneratorCount),
		seenReleases: newLRU[uint64, struct{}](maxReleaseCount), hashSeed: maphash.MakeSeed(),
		queueSlots: quota.NewFixedPool(maxSiteQueuedCheckCount), callSlots: quota.NewFixedPool(maxSiteCallCount),
	}
	c.queue = batcher.New(batcher.Config[*ledgerCheck]{
		Interval: uploadCheckInterval, MaxSize: maxUploadCheckBatchSize, MaxFlushCount: maxUploadCheckCallCount,
		Flush: c.admitManifests,
	})
	return c
}

func (c *uploadChecker) newCheck(manifest *protocol.Manifest) *ledgerCheck {
	return &ledgerCheck{checker: c, manifest: manifest}
}

func (c *ledgerCheck) getGeneratorKey() generatorKey {
	return generatorKey{c.manifest.Site, c.manifest.Table, c.manifest.Revision, c.manifest.GeneratorID}
}

func (c *ledgerCheck) hashRelease() uint64 {
	return maphash.Comparable(c.checker.hashSeed, [2]string{c.manifest.Site, c.manifest.ReleaseID})
}

// isLikelyAdmitted reports whether the batch may be inspected and stored beside the check. A wrong guess leaves shards
// that garbage collection removes, and makes the generator's next upload wait.
func (c *ledgerCheck) isLikelyAdmitted() bool {
	silenceStartTime := c.checker.silenceStartTime.Load()
	return (silenceStartTime == nil || time.Since(*silenceStartTime) < maxElectionDuration) &&
		c.checker.admittedGenerators.Contains(c.getGeneratorKey()) && !c.checker.seenReleases.Contains(c.hashRelease())
}

// start does nothing the second time.
func (c *ledgerCheck) start() {
	if c.isAdmitted == nil {
		c.isAdmitted = make(chan bool, 1)
		c.checker.seenReleases.Add(c.hashRelease(), struct{}{})
		if c.checker.queueSlots.GetAccount(c.manifest.Site).TryAcquire(1) {
			c.checker.queue.Add(c, 1)
		} else {
			c.isAdmitted <- false
		}
	}
}

// wait starts the check if necessary, and has the result of protocol.CheckUpload.
func (c *ledgerCheck) wait(ctx context.Context) (protocol.UploadCheck, error) {
	if !c.isDone {
		c.start()
		c.outcome, c.err = c.fetchOutcome(ctx)
		c.isDone = true
	}
	return c.outcome, c.err
}

func (c *ledgerCheck) fetchOutcome(ctx context.Context) (outcome protocol.UploadCheck, err error) {
	select {
	case isAdmitted := <-c.isAdmitted:
		if !isAdmitted {
			outcome, err = c.checker.checkManifest(ctx, c.manifest)
		}
	case <-ctx.Done():
		err = protocol.NewError(protocol.CodeUnavailable, "check the upload: %v", ctx.Err())
	}
	if err == nil && outcome == (protocol.UploadCheck{}) {
		c.checker.admittedGenerators.Add(c.getGeneratorKey(), struct{}{})
	}
	return outcome, err
}

func (c *uploadChecker) checkManifest(ctx context.Context, manifest *protocol.Manifest) (protocol.UploadCheck, error) {
	// The wait for a slot and the retries share one timeout.
	ctx, cancel := context.WithTimeout(ctx, rpc.RetryTimeout)
	defer cancel()
	slots := c.callSlots.GetAccount(manifest.Site)
	if err := slots.Acquire(ctx, 1); err != nil {
		return protocol.UploadCheck{}, protocol.NewError(protocol.CodeUnavailable, "check the upload: %v", err)
	}
	defer slots.Release(1)
	return rpc.CallLeader(ctx, c.client, protocol.CheckUpload, *manifest)
}

// admitManifests admits nothing after an error, which each upload then meets in its own call. The timeout
// keeps the queue from growing without a leader.
func (c *uploadChecker) admitManifests(ctx context.Context, checks []*ledgerCheck) {
	manifests := make([]protocol.Manifest, len(checks))
	for index, check := range checks {
		manifests[index] = *check.manifest
	}
	ctx, cancel := context.WithTimeout(ctx, protocol.PollTimeout)
	defer cancel()
	c.silenceStartTime.CompareAndSwap(nil, new(time.Now()))
	admitted, err := rpc.CallLeader(ctx, c.client, protocol.AdmitUploads, manifests)
	if err == nil {
		c.silenceStartTime.Store(nil)
	}
	for index, check := range checks {
		if err == nil && !admitted[index] {
			c.admittedGenerators.Remove(check.getGeneratorKey())
		}
		c.queueSlots.GetAccount(check.manifest.Site).Release(1)
		check.isAdmitted <- err == nil && admitted[index]
	}
}

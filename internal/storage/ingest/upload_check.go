package ingest

import (
	"context"
	"time"

	"cirrus.example/cirrus/internal/base/batcher"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	uploadCheckInterval     = 10 * time.Millisecond
	maxUploadCheckBatchSize = 256
	maxUploadCheckCallCount = 4
)

// uploadChecker asks the leader about the manifests of many uploads in one call. That also bounds the
// connections with which a node's waiting uploads meet a new leader.
type uploadChecker struct {
	client *rpc.Client
	queue  *batcher.Batcher[*queuedManifest]
}

type queuedManifest struct {
	manifest   protocol.Manifest
	isAdmitted chan bool
}

// newUploadChecker returns a checker that works while its queue runs.
func newUploadChecker(client *rpc.Client) *uploadChecker {
	c := &uploadChecker{client: client}
	c.queue = batcher.New(batcher.Config[*queuedManifest]{
		Interval: uploadCheckInterval, MaxSize: maxUploadCheckBatchSize, MaxFlushCount: maxUploadCheckCallCount,
		Flush: c.admitManifests,
	})
	return c
}

// checkUpload has the result of protocol.CheckUpload.
func (c *uploadChecker) checkUpload(ctx context.Context, manifest protocol.Manifest) (protocol.UploadCheck, error) {
	queued := &queuedManifest{manifest, make(chan bool, 1)}
	c.queue.Add(queued, 1)
	select {
	case isAdmitted := <-queued.isAdmitted:
		if isAdmitted {
			return protocol.UploadCheck{}, nil
		}
	case <-ctx.Done():
		return protocol.UploadCheck{}, protocol.NewError(protocol.CodeUnavailable, "check the upload: %v", ctx.Err())
	}
	return rpc.CallLeader(ctx, c.client, protocol.CheckUpload, manifest)
}

// admitManifests admits nothing after an error, which each upload then meets in its own call. The timeout
// keeps the queue from growing without a leader.
func (c *uploadChecker) admitManifests(ctx context.Context, queued []*queuedManifest) {
	manifests := make([]protocol.Manifest, len(queued))
	for index, item := range queued {
		manifests[index] = item.manifest
	}
	ctx, cancel := context.WithTimeout(ctx, protocol.PollTimeout)
	defer cancel()
	admitted, err := rpc.CallLeader(ctx, c.client, protocol.AdmitUploads, manifests)
	for index, item := range queued {
		item.isAdmitted <- err == nil && admitted[index]
	}
}

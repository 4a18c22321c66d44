package filestore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// shardChunkSize is the part of a response that gets one write timeout.
const shardChunkSize = 256 << 10

// Progress counts the bytes of related downloads. Background downloads share a link of unknown speed,
// so under a fixed timeout all of them could fail together, in every round.
type Progress struct {
	byteCount atomic.Int64
	// idleTimer is nil if progress does not extend the timeout.
	idleTimer *time.Timer
}

// WithIdleTimeout returns a context that ends once progress has received no byte for ShardTimeout.
func WithIdleTimeout(ctx context.Context) (_ context.Context, progress *Progress, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(ShardTimeout, func() { cancel(fmt.Errorf("no byte arrived for %s", ShardTimeout)) })
	return ctx, &Progress{idleTimer: timer}, func() {
		timer.Stop()
		cancel(nil)
	}
}

type progressReader struct {
	io.Reader
	progress *Progress
}

func (r progressReader) Read(buffer []byte) (int, error) {
	size, err := r.Reader.Read(buffer)
	r.progress.byteCount.Add(int64(size))
	if size > 0 && r.progress.idleTimer != nil {
		r.progress.idleTimer.Reset(ShardTimeout)
	}
	return size, err
}

// ReadShard returns size bytes of body in a buffer from package bufferpool, and closes body.
func (p *Progress) ReadShard(body io.ReadCloser, size int) ([]byte, error) {
	shard := bufferpool.Get(size)
	_, err := io.ReadFull(progressReader{body, p}, shard)
	return shard, errors.Join(err, body.Close())
}

// WriteShardResponse may take any time while it makes progress. The receiver detects an incomplete response.
func WriteShardResponse(writer http.ResponseWriter, shard []byte) {
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Content-Length", strconv.Itoa(len(shard)))
	for chunk := range slices.Chunk(shard, shardChunkSize) {
		if _, err := rpc.NewStreamWriter(writer).Write(chunk); err != nil {
			return
		}
	}
}

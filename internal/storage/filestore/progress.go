package filestore

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/base/idle"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// shardChunkSize is the part of a response that gets one write timeout.
const shardChunkSize = 256 << 10

// Progress counts the bytes of related downloads. Background downloads share a link of unknown speed,
// so under a fixed timeout all of them could fail together, in every round.
type Progress struct {
	byteCount atomic.Int64
	// idleContext is nil if progress does not extend a timeout.
	idleContext context.Context
}

// WithIdleTimeout returns a context that ends once progress has received no byte for ShardTimeout.
func WithIdleTimeout(ctx context.Context) (_ context.Context, progress *Progress, stop func()) {
	ctx, stop = idle.WithTimeout(ctx, ShardTimeout)
	return ctx, &Progress{idleContext: ctx}, stop
}

// ReadShard returns size bytes of body in a buffer from package bufferpool, and closes body.
func (p *Progress) ReadShard(body io.ReadCloser, size int) ([]byte, error) {
	shard := bufferpool.Get(size)
	ctx := idle.WithObserver(cmp.Or(p.idleContext, context.Background()), func(byteCount int) {
		p.byteCount.Add(int64(byteCount))
	})
	_, err := io.ReadFull(idle.NewReader(ctx, body), shard)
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

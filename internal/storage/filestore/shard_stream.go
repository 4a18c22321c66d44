package filestore

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// This file receives protocol.ShardStreamRoute, on which nodes of 0.6.0 send during a rolling upgrade.

const (
	// shardStreamLifetime is the time after which the sender opens another stream.
	shardStreamLifetime = time.Minute
	maxShardFrameSize   = 4 << 10
)

// serveShardStream writes the shards concurrently, so that they share syncs. The sender's window
// bounds their memory.
func (s *Store) serveShardStream(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
	// The HTTP server does not wait for an upgraded connection before the node closes its disk.
	s.disk.streams.RLock()
	defer s.disk.streams.RUnlock()
	if err := request.Context().Err(); err != nil {
		return err
	}
	stream, err := rpc.AcceptStream(writer, request)
	if err != nil {
		return err
	}
	var writes sync.WaitGroup
	defer writes.Wait()
	defer stream.Close()
	ctx, cancel := context.WithTimeout(request.Context(), 2*shardStreamLifetime)
	defer cancel()
	context.AfterFunc(ctx, stream.Close)
	for {
		var frame protocol.ShardFrame
		if stream.Receive(&frame, maxShardFrameSize) != nil || frame.Size < 0 ||
			frame.Size > protocol.MaxStreamedShardSize {
			return nil
		}
		shard := bufferpool.Get(frame.Size)
		if stream.ReceivePayload(shard) != nil {
			return nil
		}
		writes.Add(1)
		parallel.Go(func() {
			defer writes.Done()
			defer bufferpool.Put(shard)
			receipt := protocol.ShardReceipt{ID: frame.ID}
			if frame.ID != 0 {
				if err := s.storeReceivedShard(frame.Attempt, frame.Header, shard); err != nil {
					receipt.Failure = fmt.Sprintf("%s: %.1000s", s.name, err.Error())
				}
			}
			_ = stream.Send(receipt) // A failure ends the next Receive too.
		})
	}
}

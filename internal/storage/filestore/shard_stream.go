package filestore

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// This file holds both ends of protocol.ShardStreamRoute.

const (
	// shardStreamLifetime makes the receiver check the sender's certificate and membership again.
	// A stream takes no shard after it, and is closed once those that it took have timed out.
	shardStreamLifetime = time.Minute
	maxShardFrameSize   = 4 << 10
)

// shardStream is the sending end.
type shardStream struct {
	stream   *rpc.Stream
	openTime time.Time
	// ctx ends with the stream, and its cause is the failure.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// sendTurn lets a cancelled write leave the queue.
	sendTurn *semaphore.Weighted
	lastID   atomic.Uint64
	// receipts maps the ID of a frame to a chan protocol.ShardReceipt.
	receipts sync.Map
}

// getShardStream returns the peer's stream, and opens one if it has failed or is too old.
func (p *Peer) getShardStream(ctx context.Context) (*shardStream, error) {
	if err := p.streamLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer p.streamLock.Release(1)
	if p.stream != nil && p.stream.ctx.Err() == nil && time.Since(p.stream.openTime) < shardStreamLifetime {
		return p.stream, nil
	}
	address, err := p.GetAddress()
	if err != nil {
		return nil, err
	}
	stream, err := p.client.OpenStream(ctx, address, protocol.ShardStreamRoute)
	if err != nil {
		return nil, err
	}
	opened := &shardStream{stream: stream, openTime: time.Now(), sendTurn: semaphore.NewWeighted(1)}
	opened.ctx, opened.cancel = context.WithCancelCause(p.lifetime)
	context.AfterFunc(opened.ctx, stream.Close)
	go func() { opened.cancel(opened.receiveReceipts()) }()
	go func() { opened.cancel(opened.sendPings()) }()
	p.stream = opened
	return opened, nil
}

func (s *shardStream) receiveReceipts() error {
	for {
		var receipt protocol.ShardReceipt
		if err := s.stream.Receive(&receipt, maxShardFrameSize); err != nil {
			return err
		}
		if waiter, isAwaited := s.receipts.LoadAndDelete(receipt.ID); isAwaited {
			waiter.(chan protocol.ShardReceipt) <- receipt
		}
	}
}

func (s *shardStream) sendPings() error {
	for time.Since(s.openTime) < shardStreamLifetime+ShardTimeout {
		if err := tick.Wait(s.ctx, protocol.PingInterval); err != nil {
			return err
		}
		if err := s.stream.Send(protocol.ShardFrame{}); err != nil {
			return err
		}
	}
	return errors.New("the stream has expired")
}

// putShard returns nil once the shard is durable. It sets the ID and Size of frame.
func (s *shardStream) putShard(ctx context.Context, frame protocol.ShardFrame, shard []byte) error {
	frame.ID = s.lastID.Add(1)
	frame.Size = len(shard)
	receipts := make(chan protocol.ShardReceipt, 1)
	s.receipts.Store(frame.ID, receipts)
	defer s.receipts.Delete(frame.ID)
	if err := s.sendTurn.Acquire(ctx, 1); err != nil {
		return err
	}
	err := s.stream.SendWithPayload(frame, shard)
	s.sendTurn.Release(1)
	if err != nil {
		s.cancel(err)
	}
	select {
	case receipt := <-receipts:
		if receipt.Failure != "" {
			return errors.New(receipt.Failure)
		}
		return nil
	case <-s.ctx.Done():
		return fmt.Errorf("the shard stream ended: %w", context.Cause(s.ctx))
	case <-ctx.Done():
		return ctx.Err()
	}
}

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

package filestore

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"time"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
	"cirrus.example/cirrus/internal/storage/shardstore"
	"cirrus.example/cirrus/internal/transport/filecache"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// This file holds both ends of protocol.ShardRoute.

const (
	// MaxShardSize is above the file of the largest batch.
	MaxShardSize = 128 << 20
	// ShardTimeout bounds one transfer of a shard, or the idle time of a background download.
	ShardTimeout = 10 * time.Second
)

// formatShardHeader names the receiver, so that one node reached at two addresses cannot count
// as two durable copies.
func formatShardHeader(nodeName string, shardDigest uint64) string {
	return fmt.Sprintf("%s %016x", nodeName, shardDigest)
}

func (p *Peer) sendShardRequest(
	ctx context.Context, method string, attempt protocol.Attempt, header http.Header, body io.Reader,
) (*http.Response, error) {
	address, err := p.GetAddress()
	if err != nil {
		return nil, err
	}
	path := rpc.ExpandPath(protocol.ShardRoute, attempt.FileDigest, attempt.AttemptID)
	p.silenceStartTime.CompareAndSwap(nil, new(time.Now()))
	response, err := p.client.Send(ctx, method, address, path, header, body)
	if err == nil {
		p.silenceStartTime.Store(nil)
	}
	return response, err
}

// PutShard returns nil once the shard is durable on the peer.
func (p *Peer) PutShard(ctx context.Context, layout *protocol.Layout, shardIndex int, shard []byte) error {
	if !p.pendingBytes.TryAcquire(int64(len(shard))) {
		return fmt.Errorf("%s has over %d MiB of unacknowledged shards", p.name, maxPendingBytes>>20)
	}
	defer p.pendingBytes.Release(int64(len(shard)))
	defer p.shardLatency.startWrite()()
	if p.disk != nil {
		return p.disk.writeShard(layout.Attempt, shard, layout.ShardDigests[shardIndex])
	}
	ctx, cancel := context.WithTimeout(ctx, ShardTimeout)
	defer cancel()
	weight := int64(min(len(shard), sendWindowBytes))
	if err := p.sendWindow.Acquire(ctx, weight); err != nil {
		return err
	}
	defer p.sendWindow.Release(weight)
	shardHeader := formatShardHeader(p.name, layout.ShardDigests[shardIndex])
	if err := p.putShardByRequest(ctx, layout.Attempt, shardHeader, shard); err != nil {
		return err
	}
	p.acknowledgedShardCount.Add(1)
	return nil
}

func (p *Peer) putShardByRequest(
	ctx context.Context, attempt protocol.Attempt, shardHeader string, shard []byte,
) error {
	// The empty Idempotency-Key lets net/http retry on a connection that a restart has closed.
	header := http.Header{protocol.ShardHeader: {shardHeader}, "Idempotency-Key": nil}
	response, err := p.sendShardRequest(ctx, http.MethodPut, attempt, header, bytes.NewReader(shard))
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// GetShard returns the peer's shard, verified against layout, in a buffer from package bufferpool.
func (p *Peer) GetShard(
	ctx context.Context, layout *protocol.Layout, shardIndex int, progress *Progress,
) (shard []byte, err error) {
	if p.disk != nil {
		shard, err = p.disk.reads.runRead(ctx, p.disk.Get, layout.Attempt)
	} else {
		shard, err = p.downloadShard(ctx, layout, progress)
	}
	if err == nil {
		err = erasure.VerifyShard(layout, shardIndex, shard)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", p.name, err)
	}
	return shard, nil
}

func (p *Peer) downloadShard(ctx context.Context, layout *protocol.Layout, progress *Progress) ([]byte, error) {
	response, err := p.sendShardRequest(ctx, http.MethodGet, layout.Attempt, nil, nil)
	if err != nil {
		return nil, err
	}
	return progress.ReadShard(response.Body, erasure.GetShardSize(layout))
}

// ParseAttempt returns the attempt in the path of a request for a shard.
func ParseAttempt(request *http.Request) (attempt protocol.Attempt, err error) {
	attemptID, err := hex.DecodeString(request.PathValue("attempt"))
	if err != nil || len(attemptID) != len(attempt.AttemptID) {
		return attempt, protocol.NewError(protocol.CodeInvalid,
			"the attempt ID is not %d hexadecimal digits", 2*len(attempt.AttemptID))
	}
	attempt.AttemptID = protocol.AttemptID(attemptID)
	attempt.FileDigest, err = rpc.ParsePathDigest(request, "digest")
	return attempt, err
}

func (s *Store) receiveShard(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
	attempt, err := ParseAttempt(request)
	if err != nil {
		return err
	}
	if request.ContentLength < 1 || request.ContentLength > MaxShardSize {
		return protocol.NewError(protocol.CodeInvalid,
			"Content-Length is %d; expected 1 to %d", request.ContentLength, MaxShardSize)
	}
	shard := bufferpool.Get(int(request.ContentLength))
	defer bufferpool.Put(shard)
	if err := filecache.ReadBody(writer, request.Body, shard); err != nil {
		return err
	}
	return s.storeReceivedShard(attempt, request.Header.Get(protocol.ShardHeader), shard)
}

func (s *Store) storeReceivedShard(attempt protocol.Attempt, shardHeader string, shard []byte) error {
	shardDigest := erasure.ComputeShardDigest(shard)
	if expected := formatShardHeader(s.name, shardDigest); shardHeader != expected || len(shard) == 0 {
		return protocol.NewError(protocol.CodeInvalid,
			"header %s does not match this node and body, %q", protocol.ShardHeader, expected)
	}
	return s.disk.writeShard(attempt, shard, shardDigest)
}

func (s *Store) serveShard(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
	attempt, err := ParseAttempt(request)
	if err != nil {
		return err
	}
	shard, err := s.disk.reads.runRead(request.Context(), s.disk.Get, attempt)
	if err != nil {
		refusal := protocol.NewError(protocol.CodeUnavailable, "read shard: %v", err)
		refusal.IsShardMissing = shardstore.IsShardLost(err)
		return refusal
	}
	defer bufferpool.Put(shard)
	WriteShardResponse(writer, shard)
	return nil
}

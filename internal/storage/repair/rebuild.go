package repair

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	maxHelperBytes = maxWindowSize
	// maxDiskQueueBytes bounds what a repair puts ahead of an upload's shard.
	maxDiskQueueBytes = 16 << 20
)

// helperSet counts the bytes that each node has yet to compute for this one.
type helperSet struct {
	mutex        sync.Mutex
	pendingBytes map[string]int
}

// selectHelper returns the least occupied of names, which gives near and fast nodes more of the work.
func (h *helperSet) selectHelper(names []string, byteCount int) (name string, release func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.pendingBytes == nil {
		h.pendingBytes = map[string]int{}
	}
	// A node that fails at once always seems idle, so ties must not go to the same one.
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	name = slices.MinFunc(names, func(a, b string) int { return h.pendingBytes[a] - h.pendingBytes[b] })
	h.pendingBytes[name] += byteCount
	return name, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.pendingBytes[name] -= byteCount
	}
}

// rebuildShard asks another node to compute the shard. That takes a whole file's bytes, which an
// empty node would otherwise have to receive for every file of the pool.
func (s *Service) rebuildShard(ctx context.Context, layout *protocol.Layout, shardIndex int, isPresent bool) error {
	// A corrupt shard's replacement frees as much space as it takes.
	isReplaceable := isPresent && s.store.GetHealth().HasReserve
	if err := s.disk.CheckWritable(); err != nil && !isReplaceable {
		return err
	}
	storeShard := func(shard []byte) error {
		if err := erasure.VerifyShard(layout, shardIndex, shard); err != nil {
			return err
		}
		weight := int64(min(len(shard), maxDiskQueueBytes))
		if err := s.diskQueue.Acquire(ctx, weight); err != nil {
			return err
		}
		defer s.diskQueue.Release(weight)
		return s.disk.ReplaceShard(layout.Attempt, shard, layout.ShardDigests[shardIndex])
	}
	if layout.DataShardCount > 1 && s.downloadRebuiltShard(ctx, layout, storeShard) == nil {
		return nil
	}
	return s.computeShard(ctx, layout, shardIndex, storeShard)
}

func (s *Service) downloadRebuiltShard(
	ctx context.Context, layout *protocol.Layout, useShard func([]byte) error,
) error {
	helpers := s.listReachablePeers(layout.Nodes)
	if len(helpers) == 0 {
		return errors.New("no other node is reachable")
	}
	name, releaseHelper := s.helpers.selectHelper(helpers, erasure.GetShardSize(layout))
	defer releaseHelper()
	address, err := s.store.GetPeer(name).GetAddress()
	if err != nil {
		return err
	}
	ctx, progress, stop := filestore.WithIdleTimeout(ctx)
	defer stop()
	path := rpc.ExpandPath(protocol.RebuiltShardRoute, layout.FileDigest, layout.AttemptID)
	response, err := s.client.ForNode(name).Send(ctx, http.MethodGet, address, path, nil, nil)
	if err != nil {
		return err
	}
	shard, err := progress.ReadShard(response.Body, erasure.GetShardSize(layout))
	defer bufferpool.Put(shard)
	if err != nil {
		return err
	}
	return useShard(shard)
}

// serveRebuiltShard answers with the caller's shard of a file.
func (s *Service) serveRebuiltShard(writer http.ResponseWriter, request *http.Request, caller protocol.Peer) error {
	attempt, err := filestore.ParseAttempt(request)
	if err != nil {
		return err
	}
	layout, err := s.catalog.GetLocalLayout(attempt.FileDigest)
	if err != nil || layout == nil || layout.Attempt != attempt || !slices.Contains(layout.Nodes, caller.Name) {
		return protocol.NewError(protocol.CodeUnavailable, "this node knows no shard of attempt %s for %s",
			attempt.AttemptID, caller.Name)
	}
	ctx, weight := rpc.WithBackgroundLane(request.Context()), min(layout.GetStoredSize(), maxHelperBytes)
	if err := s.helperMemory.Acquire(ctx, weight); err != nil {
		return err
	}
	defer s.helperMemory.Release(weight)
	return s.computeShard(ctx, layout, slices.Index(layout.Nodes, caller.Name), func(shard []byte) error {
		filestore.WriteShardResponse(writer, shard)
		return nil
	})
}

// computeShard passes useShard a shard that is valid only during the call.
func (s *Service) computeShard(
	ctx context.Context, layout *protocol.Layout, shardIndex int, useShard func([]byte) error,
) error {
	// Asking for the missing shard would cost a round trip.
	sources := *layout
	if len(layout.ListHolders()) > layout.DataShardCount {
		sources.Nodes = slices.Clone(layout.Nodes)
		sources.Nodes[shardIndex] = protocol.VacantSlot
	}
	file, err := s.store.AssembleWithIdleTimeout(ctx, &sources)
	if err != nil {
		s.lostFiles.addCandidate(layout)
		return err
	}
	defer file.Release()
	shards, releaseShards, err := erasure.EncodeShards(layout, file.Content)
	defer releaseShards()
	if err != nil {
		return err
	}
	return useShard(shards[shardIndex])
}

// assembleInBackground yields to uploads and readers. The caller calls finishTransfer once it has
// sent what it made of the file.
func (s *Service) assembleInBackground(
	ctx context.Context, layout *protocol.Layout,
) (file filestore.StoredFile, finishTransfer func(), err error) {
	transfer, err := s.admission.StartBackground(ctx)
	if err != nil {
		return file, nil, err
	}
	if file, err = s.assembleFile(ctx, layout); err != nil {
		transfer.Finish()
		return file, nil, err
	}
	return file, transfer.Finish, nil
}

// assembleFile schedules a check of a file that it cannot read.
func (s *Service) assembleFile(ctx context.Context, layout *protocol.Layout) (filestore.StoredFile, error) {
	file, err := s.store.AssembleWithIdleTimeout(ctx, layout)
	if err != nil {
		s.lostFiles.addCandidate(layout)
	}
	return file, err
}

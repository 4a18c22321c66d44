package repair

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// rebuildShard asks another node to compute the shard. That takes a whole file's bytes, which an
// empty node would otherwise have to receive for every file of the pool.
func (s *Service) rebuildShard(ctx context.Context, layout *protocol.Layout, shardIndex int) error {
	// A corrupt shard's replacement frees as much space as it takes.
	isReplaceable := s.disk.Contains(layout.Attempt) && s.store.GetHealth().HasReserve
	if err := s.disk.CheckWritable(); err != nil && !isReplaceable {
		return err
	}
	storeShard := func(shard []byte) error {
		if err := erasure.VerifyShard(layout, shardIndex, shard); err != nil {
			return err
		}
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
	helpers := slices.DeleteFunc(slices.Clone(layout.Nodes), func(name string) bool {
		return name == protocol.VacantSlot || name == s.name || s.store.GetPeer(name).IsUnreachable()
	})
	if len(helpers) == 0 {
		return errors.New("no other node is reachable")
	}
	address, err := s.store.GetPeer(helpers[rand.IntN(len(helpers))]).GetAddress()
	if err != nil {
		return err
	}
	ctx, progress, stop := filestore.WithIdleTimeout(ctx)
	defer stop()
	path := rpc.ExpandPath(protocol.RebuiltShardRoute, layout.FileDigest, layout.AttemptID)
	response, err := s.client.Send(ctx, http.MethodGet, address, path, nil, nil)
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
	return s.computeShard(request.Context(), layout, slices.Index(layout.Nodes, caller.Name), func(shard []byte) error {
		filestore.WriteShardResponse(writer, shard)
		return nil
	})
}

// computeShard passes useShard a shard that is valid only during the call.
func (s *Service) computeShard(
	ctx context.Context, layout *protocol.Layout, shardIndex int, useShard func([]byte) error,
) error {
	file, finishTransfer, err := s.assembleInBackground(ctx, layout)
	if err != nil {
		return err
	}
	defer finishTransfer()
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
	file, err = s.store.AssembleWithIdleTimeout(ctx, layout)
	if err != nil {
		transfer.Finish()
		s.lostFiles.addCandidate(layout)
		return file, nil, err
	}
	return file, transfer.Finish, nil
}

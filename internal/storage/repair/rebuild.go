package storage

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/erasure"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// rebuildShard asks another node to compute the shard. That takes a whole file's bytes, which an
// empty node would otherwise have to receive for every file of the pool.
func (n *Node) rebuildShard(ctx context.Context, layout *protocol.Layout, shardIndex int) error {
	if err := n.disk.checkWritable(); err != nil {
		return err
	}
	storeShard := func(shard []byte) error {
		if err := erasure.VerifyShard(layout, shardIndex, shard); err != nil {
			return err
		}
		return n.disk.replaceShard(layout.Attempt, shard, layout.ShardDigests[shardIndex])
	}
	if layout.DataShardCount > 1 && n.downloadRebuiltShard(ctx, layout, storeShard) == nil {
		return nil
	}
	return n.computeShard(ctx, layout, shardIndex, storeShard)
}

func (n *Node) downloadRebuiltShard(ctx context.Context, layout *protocol.Layout, useShard func([]byte) error) error {
	helpers := slices.DeleteFunc(slices.Clone(layout.Nodes), func(name string) bool {
		return name == protocol.VacantSlot || name == n.name || n.peers.getPeer(name).isUnreachable.Load()
	})
	if len(helpers) == 0 {
		return errors.New("no other node is reachable")
	}
	address, err := n.peers.getPeer(helpers[rand.IntN(len(helpers))]).getAddress()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, shardTimeout)
	defer cancel()
	path := rpc.ExpandPath(protocol.RebuiltShardRoute, layout.FileDigest, layout.AttemptID)
	response, err := n.client.Send(ctx, http.MethodGet, address, path, nil, nil)
	if err != nil {
		return err
	}
	shard := bufferpool.Get(erasure.GetShardSize(layout))
	defer bufferpool.Put(shard)
	_, err = io.ReadFull(response.Body, shard)
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return err
	}
	return useShard(shard)
}

// serveRebuiltShard answers with the caller's shard of a file.
func (n *Node) serveRebuiltShard(writer http.ResponseWriter, request *http.Request, caller protocol.Peer) error {
	attempt, err := parseAttempt(request)
	if err != nil {
		return err
	}
	layout, err := n.catalog.GetLocalLayout(attempt.FileDigest)
	if err != nil || layout == nil || layout.Attempt != attempt || !slices.Contains(layout.Nodes, caller.Name) {
		return protocol.NewError(protocol.CodeUnavailable, "this node knows no shard of attempt %s for %s",
			attempt.AttemptID, caller.Name)
	}
	return n.computeShard(request.Context(), layout, slices.Index(layout.Nodes, caller.Name), func(shard []byte) error {
		writer.Header().Set("Content-Type", "application/octet-stream")
		writer.Header().Set("Content-Length", strconv.Itoa(len(shard)))
		_, _ = writer.Write(shard) // The caller detects an incomplete response.
		return nil
	})
}

// computeShard passes useShard a shard that is valid only during the call.
func (n *Node) computeShard(
	ctx context.Context, layout *protocol.Layout, shardIndex int, useShard func([]byte) error,
) error {
	file, finishTransfer, err := n.assembleInBackground(ctx, layout)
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
func (n *Node) assembleInBackground(
	ctx context.Context, layout *protocol.Layout,
) (file storedFile, finishTransfer func(), err error) {
	transfer, err := n.admission.StartBackground(ctx)
	if err != nil {
		return file, nil, err
	}
	file, err = n.assembleFile(ctx, layout)
	if err != nil {
		transfer.Finish()
		n.lostFiles.addCandidate(layout)
		return file, nil, err
	}
	return file, transfer.Finish, nil
}

package preload

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
	"cirrus.example/cirrus/internal/storage/shardstore"
)

// storedSeal is the seal of a tile whose shards are durable.
type storedSeal struct {
	command  ledger.SealTile
	retained []pair
}

// tileWriter writes tiles to the shard stores of stopped storage nodes. It is safe for concurrent use.
type tileWriter struct {
	epoch  uint64
	names  []string
	stores []*shardstore.Store
}

func openTileWriter(state kv.Reader, dataDirectories map[string]string) (*tileWriter, error) {
	directory := ledger.GetDirectory(state)
	if !directory.HasClusterVersion(protocol.ClusterVersion3) || ledger.GetSealedEnd(state, protocol.TileEvents) > 0 {
		return nil, errors.New("a sealed history needs a new alliance of cluster version 3")
	}
	w := &tileWriter{epoch: directory.StorageEpoch, names: protocol.ListNames(directory.GetTargetNodes())}
	for _, name := range w.names {
		if dataDirectories[name] == "" {
			return nil, errors.Join(fmt.Errorf("the directory of storage node %s is not listed", name), w.close())
		}
		store, err := shardstore.Open(filepath.Join(dataDirectories[name], "shards"))
		if err != nil {
			return nil, errors.Join(err, w.close())
		}
		w.stores = append(w.stores, store)
	}
	return w, nil
}

func (w *tileWriter) close() (err error) {
	for _, store := range w.stores {
		err = errors.Join(err, store.Close())
	}
	return err
}

// markChecked spares the nodes the comparison of every layout with their shards, as if they had
// followed the ledger.
func (w *tileWriter) markChecked(revision uint64) (err error) {
	for _, store := range w.stores {
		err = errors.Join(err, store.SetCheckedRevision(0, revision, store.GetLossCount()))
	}
	return err
}

// storeRange stores the tiles of the records of kind with start <= index < end.
func (w *tileWriter) storeRange(state *kv.Memory, kind protocol.TileKind, start, end uint64) ([]storedSeal, error) {
	var seals []storedSeal
	for {
		state.Set([]byte(sealedEndPrefix+kind), codec.Marshal(start))
		planned, command := ledger.PlanSeal(state, kind, ledger.SealLimits{End: end, MinRecordCount: 1})
		if planned == nil {
			return seals, nil
		}
		var err error
		if command.Layout, err = w.storeFile(planned.Encode()); err != nil {
			return nil, err
		}
		seal := storedSeal{command: command}
		for _, index := range command.RetainedIndexes {
			key := makeKey(recordPrefixes[kind], index)
			seal.retained = append(seal.retained, pair{string(key), state.Get(key)})
		}
		seals = append(seals, seal)
		start = command.End
	}
}

func (w *tileWriter) storeFile(file []byte) (protocol.Layout, error) {
	fileDigest := digest.Sum(file)
	layout := protocol.Layout{
		Attempt:  protocol.Attempt{FileDigest: fileDigest, AttemptID: protocol.NewAttemptID(time.Now().UnixMilli())},
		FileSize: int64(len(file)), Epoch: w.epoch, Nodes: w.names,
		DataShardCount: erasure.GetNormalDataShardCount(len(w.names)),
	}
	shards, releaseShards, err := erasure.EncodeShards(&layout, file)
	if err != nil {
		return layout, err
	}
	defer releaseShards()
	var group errgroup.Group
	for index, shard := range shards {
		shardDigest := erasure.ComputeShardDigest(shard)
		layout.ShardDigests = append(layout.ShardDigests, shardDigest)
		group.Go(func() error { return w.stores[index].Put(layout.Attempt, shard, shardDigest) })
	}
	return layout, group.Wait()
}

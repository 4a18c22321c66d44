package storage

import (
	"context"
	"net/http"
	"runtime"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/batchfile"
	"cirrus.example/cirrus/internal/consensus"
	"cirrus.example/cirrus/internal/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
	"cirrus.example/cirrus/internal/schema"
	"cirrus.example/cirrus/internal/storage/filecache"
)

const maxLoadedModelCount = 16

type viewRenderer struct {
	models *lru.Cache[digest.Digest, consensus.Model]
	// slots leaves most processors to uploads.
	slots *semaphore.Weighted
}

func newViewRenderer() *viewRenderer {
	return &viewRenderer{newLRU[digest.Digest, consensus.Model](maxLoadedModelCount), semaphore.NewWeighted(int64(1 + runtime.GOMAXPROCS(0)/4))}
}

// computeViewSeed is part of the stored format: another seed would change every pinned view.
func computeViewSeed(modelDigest, fileDigest digest.Digest) digest.Digest {
	return digest.Sum(slices.Concat(modelDigest[:], fileDigest[:]))
}

func (n *Node) serveView(writer http.ResponseWriter, request *http.Request, caller protocol.Peer) error {
	model, err := n.findPathEntry(request, "model")
	if err != nil {
		return err
	}
	source, err := n.findPathEntry(request, "digest")
	if err != nil {
		return err
	}
	if model.Kind != protocol.EntryModel || source.Kind != protocol.EntryBatch || model.Table != source.Table {
		return protocol.NewError(protocol.CodeInvalid, "a view needs a model and a batch of one table, not a %s of %s and a %s of %s",
			model.Kind, model.Table, source.Kind, source.Table)
	}
	return n.sendFile(writer, request, caller, n.describeView(model, source))
}

func (n *Node) findPathEntry(request *http.Request, name string) (*protocol.Entry, error) {
	fileDigest, err := rpc.ParsePathDigest(request, name)
	if err != nil {
		return nil, err
	}
	return n.catalog.FindEntry(request.Context(), fileDigest)
}

func (n *Node) describeView(model, source *protocol.Entry) filecache.Request {
	const probabilitySize = 4
	return filecache.Request{
		Key:  computeViewSeed(model.FileDigest, source.FileDigest),
		Size: source.FileSize + int64(probabilitySize*source.RowCount*len(source.ClassCounts)),
		Load: func(ctx context.Context) (filecache.File, error) { return n.renderView(ctx, model, source) },
	}
}

func (n *Node) renderView(ctx context.Context, modelEntry, source *protocol.Entry) (file filecache.File, err error) {
	if err := n.views.slots.Acquire(ctx, 1); err != nil {
		return file, err
	}
	defer n.views.slots.Release(1)
	tableSchema, err := n.members.FindSchema(ctx, source.Table)
	if err != nil {
		return file, err
	}
	model, err := n.loadModel(ctx, tableSchema, modelEntry.FileDigest)
	var sourceRows *batch.Batch
	if err == nil && consensus.NeedsSource(model) {
		sourceRows, err = n.loadBatch(ctx, tableSchema, source.FileDigest)
	}
	if err != nil {
		return file, err
	}
	seed := computeViewSeed(modelEntry.FileDigest, source.FileDigest)
	return filecache.NewFile(batchfile.EncodeView(model.Render(sourceRows, seed, source.RowCount))), nil
}

func (n *Node) describeModel(ctx context.Context, _ protocol.Peer, request protocol.ModelRequest) (description protocol.ModelDescription, _ error) {
	entry, err := n.catalog.FindEntry(ctx, request.FileDigest)
	if err != nil {
		return description, err
	}
	if entry.Kind != protocol.EntryModel {
		return description, protocol.NewError(protocol.CodeInvalid, "file_digest names a %s; expected a model", entry.Kind)
	}
	tableSchema, err := n.members.FindSchema(ctx, entry.Table)
	if err != nil {
		return description, err
	}
	model, err := n.loadModel(ctx, tableSchema, entry.FileDigest)
	return protocol.ModelDescription{HasSiteRows: err == nil && consensus.NeedsSource(model)}, err
}

func (n *Node) loadModel(ctx context.Context, tableSchema *schema.Schema, fileDigest digest.Digest) (consensus.Model, error) {
	if model, isCached := n.views.models.Get(fileDigest); isCached {
		return model, nil
	}
	file, err := n.loadFile(ctx, fileDigest)
	if err != nil {
		return nil, err
	}
	model, err := consensus.Load(tableSchema, file.Content)
	if err == nil {
		n.views.models.Add(fileDigest, model)
	}
	return model, err
}

func (n *Node) loadBatch(ctx context.Context, tableSchema *schema.Schema, fileDigest digest.Digest) (*batch.Batch, error) {
	file, err := n.loadFile(ctx, fileDigest)
	if err != nil {
		return nil, err
	}
	defer file.Release()
	return batchfile.Decode(tableSchema, file.Content)
}

// Package viewrender computes the rows of a consensus view from its model. Readers, caches and
// storage nodes all render through it, so they agree bit for bit.
package viewrender

import (
	"context"
	"errors"
	"fmt"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
)

const maxModelCount = 8

// ErrUnknownModel means that a model file is intact, but has a format that this release cannot read.
var ErrUnknownModel = errors.New("this release cannot read the consensus model; upgrade it")

// ReadFunc returns the verified file of a log entry, which the renderer may keep.
type ReadFunc func(context.Context, *protocol.Entry) ([]byte, error)

type loadedModel struct {
	model aggregate.Model
	err   error
}

// Renderer keeps the most recently used models. It is safe for concurrent use.
type Renderer struct {
	readFile ReadFunc
	models   *lru.Cache[digest.Digest, loadedModel]
	loads    singleflight.Group
}

// New returns a renderer that gets its files from readFile.
func New(readFile ReadFunc) *Renderer {
	models, _ := lru.New[digest.Digest, loadedModel](maxModelCount) // It fails only for a size below 1.
	return &Renderer{readFile: readFile, models: models}
}

// ComputeSeed is part of the stored format: another seed would change every pinned view.
func ComputeSeed(modelDigest, fileDigest digest.Digest) digest.Digest {
	return digest.Sum(slices.Concat(modelDigest[:], fileDigest[:]))
}

// Draw selects one of the independent renderings of a batch. The zero value is the view itself.
type Draw struct {
	// Seed is the reader's.
	Seed uint64
	// Attempt counts the further rows that a cohort needs.
	Attempt uint64
}

// mixSeed is a stored format too.
func (d Draw) mixSeed(seed digest.Digest) digest.Digest {
	if d == (Draw{}) {
		return seed
	}
	return digest.Sum(fmt.Appendf(seed[:], "seed %d attempt %d", d.Seed, d.Attempt))
}

// LoadModel returns the model of entry. Concurrent callers share one download.
func (r *Renderer) LoadModel(
	ctx context.Context,
	tableSchema *schema.Schema,
	entry *protocol.Entry,
) (aggregate.Model, error) {
	if loaded, isCached := r.models.Get(entry.FileDigest); isCached {
		return loaded.model, loaded.err
	}
	results := r.loads.DoChan(entry.FileDigest.String(), func() (any, error) {
		if loaded, isCached := r.models.Get(entry.FileDigest); isCached {
			return loaded.model, loaded.err
		}
		file, err := r.readFile(context.WithoutCancel(ctx), entry)
		if err != nil {
			return nil, err
		}
		model, err := kind.LoadModel(tableSchema, file)
		if err != nil {
			err = fmt.Errorf("%w: %w", ErrUnknownModel, err)
		}
		r.models.Add(entry.FileDigest, loadedModel{model, err})
		return model, err
	})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case result := <-results:
		if result.Err != nil {
			return nil, result.Err
		}
		return result.Val.(aggregate.Model), nil
	}
}

// RenderRows returns the view of the batch source under modelEntry, and its row-major class probabilities.
func (r *Renderer) RenderRows(
	ctx context.Context, tableSchema *schema.Schema, modelEntry, source *protocol.Entry, draw Draw,
) (*batch.Batch, []float32, error) {
	model, err := r.LoadModel(ctx, tableSchema, modelEntry)
	if err != nil {
		return nil, nil, err
	}
	var sourceRows *batch.Batch
	if aggregate.NeedsSource(model) {
		file, err := r.readFile(ctx, source)
		if err == nil {
			sourceRows, err = batchfile.Decode(tableSchema, file)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	seed := draw.mixSeed(ComputeSeed(modelEntry.FileDigest, source.FileDigest))
	return aggregate.Render(tableSchema, model, sourceRows, seed, source.RowCount)
}

// CheckEntries refuses a pair of entries that names no file of a view.
func CheckEntries(model, source *protocol.Entry) error {
	if !model.HasModel() || source.Kind != protocol.EntryBatch || model.Table != source.Table {
		return protocol.NewError(
			protocol.CodeInvalid,
			"a view needs a model and a batch of one table, not a %s of %s and a %s of %s",
			model.Kind,
			model.Table,
			source.Kind,
			source.Table,
		)
	}
	return nil
}

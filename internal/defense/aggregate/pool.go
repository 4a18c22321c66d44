package aggregate

import (
	"errors"
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
)

// Pool is the input of one fit.
type Pool struct {
	// Schema is that of the model.
	Schema *schema.Schema
	// Revisions holds Schema and the table's other revisions, from the first. It may be nil if there is no other.
	Revisions     []*schema.Schema
	ColluderCount int
	Publishers    []Publisher
	Store         Store
	// StopsAfterVotes makes MapGenerators and MapPublishers return ErrStoppedAfterVotes, so that a fit only fills the cache.
	StopsAfterVotes bool
	// HeldRevisionIndexes adds the revisions of the fit's other publishers, if Publishers is only a part of them.
	HeldRevisionIndexes []int
}

// HasPublisherOfRevision reports whether any publisher of the fit has Revisions[index].
func (p *Pool) HasPublisherOfRevision(index int) bool {
	return slices.Contains(p.HeldRevisionIndexes, index) ||
		slices.ContainsFunc(p.Publishers, func(publisher Publisher) bool { return publisher.RevisionIndex == index })
}

// ErrStoppedAfterVotes is the successful outcome under Pool.StopsAfterVotes.
var ErrStoppedAfterVotes = errors.New("the fit stopped after its votes")

type (
	// Publisher is one site, whose generators share one vote.
	Publisher = protocol.VotingPublisher
	// Generator names the batches that represent one generator.
	Generator = protocol.VotingGenerator
)

// JoinGenerators returns the cache key of what a fit derives from all generators of publisher together.
func JoinGenerators(publisher Publisher) (joined Generator) {
	for _, generator := range publisher.Generators {
		joined.FileDigests = append(joined.FileDigests, generator.FileDigests...)
	}
	return joined
}

// Store holds a pool's batches, and caches what a fit derives from each generator. It is safe for concurrent use.
type Store interface {
	ReadBatch(fileSchema *schema.Schema, fileDigest digest.Digest) (*batch.Batch, error)
	// ReadCache returns what WriteCache stored for the same files, or nil.
	ReadCache(generator Generator) []byte
	WriteCache(generator Generator, content []byte)
}

// MapGenerators returns the result of convert for each generator of each publisher, computed in parallel.
func MapGenerators[Value any](
	pool *Pool,
	convert func(*Pool, Publisher, Generator) (Value, error),
) ([][]Value, error) {
	publishers := pool.Publishers
	values := make([][]Value, len(publishers))
	var positions [][2]int
	for publisherIndex, publisher := range publishers {
		values[publisherIndex] = make([]Value, len(publisher.Generators))
		for generatorIndex := range publisher.Generators {
			positions = append(positions, [2]int{publisherIndex, generatorIndex})
		}
	}
	return values, pool.computeVotes(len(positions), func(index int) (err error) {
		publisherIndex := positions[index][0]
		generatorIndex := positions[index][1]
		publisher := publishers[publisherIndex]
		values[publisherIndex][generatorIndex], err = convert(pool, publisher, publisher.Generators[generatorIndex])
		return err
	})
}

// MapPublishers returns the result of convert for each publisher, computed in parallel.
func MapPublishers[Value any](pool *Pool, convert func(*Pool, Publisher) (Value, error)) ([]Value, error) {
	values := make([]Value, len(pool.Publishers))
	return values, pool.computeVotes(len(values), func(index int) (err error) {
		values[index], err = convert(pool, pool.Publishers[index])
		return err
	})
}

func (p *Pool) computeVotes(count int, computeVote func(index int) error) error {
	err := parallel.RunFallibleTasks(count, computeVote)
	if err == nil && p.StopsAfterVotes {
		return ErrStoppedAfterVotes
	}
	return err
}

// GetSchema returns the schema of the batches of publisher.
func (p *Pool) GetSchema(publisher Publisher) *schema.Schema {
	if p.Revisions == nil {
		return p.Schema
	}
	return p.Revisions[publisher.RevisionIndex]
}

// ReadBatches decodes the first files of generator, until they have rowCount rows, and applies ConvertRows. It reads
// up to windowSize files at once.
func (p *Pool) ReadBatches(
	publisher Publisher, generator Generator, rowCount, windowSize int,
) (batches []*batch.Batch, _ error) {
	readBatch := func(fileDigest digest.Digest) (*batch.Batch, error) {
		rows, err := p.Store.ReadBatch(p.GetSchema(publisher), fileDigest)
		if err != nil {
			return nil, err
		}
		return ConvertRows(rows, p.Schema), nil
	}
	for rows, err := range parallel.MapInOrder(slices.Values(generator.FileDigests), windowSize, readBatch) {
		if err != nil {
			return nil, err
		}
		batches = append(batches, rows)
		rowCount -= rows.RowCount
		if rowCount <= 0 {
			break
		}
	}
	return batches, nil
}

// ConvertRows returns at least one row under another revision, with no missing outcome. An outcome that rows lacks
// has the code 0, on which its publisher must abstain. A row is dropped if target lacks its class.
func ConvertRows(rows *batch.Batch, target *schema.Schema) *batch.Batch {
	converted := rows.ConvertRevision(target)
	if converted == rows {
		return rows
	}
	isDropped := make([]bool, rows.RowCount)
	for position, outcome := range target.Outcomes() {
		codes := converted.Columns[outcome.ColumnIndex]
		if position >= len(rows.Schema.Outcomes()) {
			clear(codes)
		}
		for row, code := range codes {
			if code == outcome.Column.MissingCode() {
				isDropped[row], codes[row] = true, 0
			}
		}
	}
	if !slices.Contains(isDropped, true) {
		return converted
	}
	var kept []int32
	for row := range isDropped {
		if !isDropped[row] {
			kept = append(kept, int32(row))
		}
	}
	if kept == nil {
		kept = []int32{0}
	}
	collector := batch.NewCollector(target, len(kept))
	collector.AddRows(converted, nil, kept)
	converted, _ = collector.GetRows()
	return converted
}

package aggregate

import (
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
)

// Pool is the input of one fit.
type Pool struct {
	Schema        *schema.Schema
	ColluderCount int
	Publishers    []Publisher
	Store         Store
}

// Publisher is one site, whose generators share one vote.
type Publisher struct {
	Site       string
	Generators []Generator
}

// Generator names the batches that represent one generator.
type Generator struct {
	ID          digest.Digest
	Epsilon     float64
	FileDigests []digest.Digest
	// RowCount is the sum over the files.
	RowCount int
}

// Store holds a pool's batches, and caches what a fit derives from each generator. It is safe for concurrent use.
type Store interface {
	ReadBatch(fileDigest digest.Digest) (*batch.Batch, error)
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
	return values, parallel.RunFallibleTasks(len(positions), func(index int) (err error) {
		publisherIndex := positions[index][0]
		generatorIndex := positions[index][1]
		publisher := publishers[publisherIndex]
		values[publisherIndex][generatorIndex], err = convert(pool, publisher, publisher.Generators[generatorIndex])
		return err
	})
}

// ReadBatches decodes the first files of generator, until they have rowCount rows. It reads up to
// windowSize files at once.
func (p *Pool) ReadBatches(generator Generator, rowCount, windowSize int) (batches []*batch.Batch, _ error) {
	for rows, err := range parallel.MapInOrder(slices.Values(generator.FileDigests), windowSize, p.Store.ReadBatch) {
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

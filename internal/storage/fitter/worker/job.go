package worker

import (
	"cmp"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
)

// describedDeviationCount bounds the generators whose deviating values are reported, besides outliers.
const describedDeviationCount = 16

// Job describes one fit.
type Job struct {
	// Schema is the table's canonical document.
	Schema        string
	ColluderCount int
	Publishers    []Publisher
	// CacheDirectory belongs to the fits of this table.
	CacheDirectory string
	// MemoryLimit is in bytes.
	MemoryLimit int64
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

// Result is the outcome of a fit.
type Result struct {
	// Model is the content of the model's file.
	Model       []byte
	ShiftBounds []protocol.ShiftBound
	// Deviations has every generator of the job, from the largest score.
	Deviations []protocol.GeneratorDeviation
}

// fit is a job in the child process.
type fit struct {
	*Job
	schema   *schema.Schema
	cache    *cache
	readFile func(digest.Digest) ([]byte, error)
}

func (j *Job) fitModel(readFile func(digest.Digest) ([]byte, error)) (*Result, error) {
	tableSchema, err := schema.Parse([]byte(j.Schema))
	if err != nil {
		return nil, err
	}
	f := &fit{
		Job: j, schema: tableSchema, readFile: readFile,
		cache: &cache{directory: j.CacheDirectory, reservedSpace: cacheReservedSpace},
	}
	fitKind := f.fitTable
	if tableSchema.Kind == schema.KindScan {
		fitKind = f.fitScans
	}
	result, err := fitKind()
	if err != nil {
		return nil, err
	}
	f.cache.removeUnused()
	result.abridgeDeviations()
	result.Model, err = aggregate.AddFitVersion(result.Model, aggregate.FitVersion)
	return result, err
}

// mapGenerators returns the result of convert for each generator of each publisher, computed in parallel.
func mapGenerators[Value any](
	publishers []Publisher,
	convert func(Publisher, Generator) (Value, error),
) ([][]Value, error) {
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
		values[publisherIndex][generatorIndex], err = convert(publisher, publisher.Generators[generatorIndex])
		return err
	})
}

// readBatches decodes the first files of generator, until they have rowCount rows. It reads up to
// windowSize files at once.
func (f *fit) readBatches(generator Generator, rowCount, windowSize int) (batches []*batch.Batch, _ error) {
	for rows, err := range parallel.MapInOrder(slices.Values(generator.FileDigests), windowSize, f.readBatch) {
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

func (f *fit) readBatch(fileDigest digest.Digest) (*batch.Batch, error) {
	content, err := f.readFile(fileDigest)
	if err != nil {
		return nil, err
	}
	return batchfile.Decode(f.schema, content)
}

// abridgeDeviations keeps the audit trail small: it records each score that changes.
func (r *Result) abridgeDeviations() {
	slices.SortStableFunc(
		r.Deviations,
		func(a, b protocol.GeneratorDeviation) int { return cmp.Compare(b.Score, a.Score) },
	)
	for index := range r.Deviations {
		deviation := &r.Deviations[index]
		deviation.Score = math.Round(10*deviation.Score) / 10
		deviation.Weight = math.Round(100*deviation.Weight) / 100
		if index >= describedDeviationCount && !deviation.IsOutlier {
			deviation.Values = nil
		}
	}
}

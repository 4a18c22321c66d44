package worker

import (
	"math"

	"cirrus.example/cirrus/internal/defense/aggregate/scan"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/protocol"
)

func (f *fit) fitScans() (*Result, error) {
	samples, err := mapGenerators(f.Publishers, f.loadSample)
	if err != nil {
		return nil, err
	}
	model := scan.Fit(f.schema, samples, f.ColluderCount)
	result := &Result{Model: model.Marshal()}
	for index, deviations := range model.GetDeviations() {
		publisher := f.Publishers[index]
		for generatorIndex, generator := range publisher.Generators {
			deviation := deviations[generatorIndex]
			reported := protocol.GeneratorDeviation{
				Site: publisher.Site, GeneratorID: generator.ID,
				Score: deviation.Score, IsOutlier: deviation.IsOutlier, Weight: publisher.computeShare(generator),
			}
			if deviation.Score > 0 {
				class := f.schema.Columns[f.schema.LabelIndex()].Values[deviation.Label]
				reported.Values = []protocol.DeviatingValue{{Description: "a pattern in the images", Class: class}}
			}
			result.Deviations = append(result.Deviations, reported)
		}
	}
	return result, nil
}

// computeShare divides a site's rows by epsilon, so that a cheap refresh does not displace a
// better generator. A site that misstates its epsilon changes only its own vote.
func (p Publisher) computeShare(generator Generator) float64 {
	var totalEpsilon float64
	for _, other := range p.Generators {
		totalEpsilon += other.Epsilon
	}
	return generator.Epsilon / totalEpsilon
}

// loadSample returns the first rows of generator, as many as the fit reads.
func (f *fit) loadSample(publisher Publisher, generator Generator) (*batch.Batch, error) {
	siteRowCount := min(scan.GetSampleRowCount(len(f.Publishers)), batch.DefaultRowCount)
	rowCount := min(int(math.Ceil(publisher.computeShare(generator)*float64(siteRowCount))), generator.RowCount)
	// The margin covers the larger share that each publisher gets after others are removed.
	cachedRowCount := min(rowCount+rowCount/4, generator.RowCount, batch.DefaultRowCount)
	cached, err := batch.Parse(f.schema, f.cache.load(generator))
	if err != nil || cached.RowCount < rowCount {
		// The first file usually has enough rows.
		batches, err := f.readBatches(generator, cachedRowCount, 1)
		if err != nil {
			return nil, err
		}
		cached = copyFirstRows(batches, cachedRowCount)
		f.cache.store(generator, cached.Bytes())
	} else if cached.RowCount > 2*rowCount {
		f.cache.store(generator, copyFirstRows([]*batch.Batch{cached}, cachedRowCount).Bytes())
	}
	return copyFirstRows([]*batch.Batch{cached}, rowCount), nil
}

func copyFirstRows(batches []*batch.Batch, rowCount int) *batch.Batch {
	rows := batch.New(batches[0].Schema, rowCount)
	for column, remaining := range rows.Columns {
		for _, b := range batches {
			remaining = remaining[copy(remaining, b.Columns[column]):]
		}
	}
	return rows
}

package scan

import (
	"math"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/defense/aggregate/scan"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/protocol"
)

// FitView implements kind.Defense.
func (Kind) FitView(pool *aggregate.Pool) (*aggregate.Result, error) {
	samples, err := aggregate.MapGenerators(pool, loadSample)
	if err != nil {
		return nil, err
	}
	model := scan.Fit(pool.Schema, samples, pool.ColluderCount)
	result := &aggregate.Result{Model: model.Marshal()}
	for index, deviations := range model.GetDeviations() {
		publisher := pool.Publishers[index]
		for generatorIndex, generator := range publisher.Generators {
			deviation := deviations[generatorIndex]
			reported := protocol.GeneratorDeviation{
				Site: publisher.Site, GeneratorID: generator.ID,
				Score: deviation.Score, IsOutlier: deviation.IsOutlier, Weight: computeShare(publisher, generator),
			}
			if deviation.Score > 0 {
				class := pool.Schema.Columns[pool.Schema.LabelIndex()].Values[deviation.Label]
				reported.Values = []protocol.DeviatingValue{{Description: "a pattern in the images", Class: class}}
			}
			result.Deviations = append(result.Deviations, reported)
		}
	}
	return result, nil
}

// computeShare divides a site's rows by epsilon, so that a cheap refresh does not displace a
// better generator. A site that misstates its epsilon changes only its own vote.
func computeShare(p aggregate.Publisher, generator aggregate.Generator) float64 {
	var totalEpsilon float64
	for _, other := range p.Generators {
		totalEpsilon += other.Epsilon
	}
	return generator.Epsilon / totalEpsilon
}

// loadSample returns the first rows of generator, as many as the fit reads.
func loadSample(
	pool *aggregate.Pool,
	publisher aggregate.Publisher,
	generator aggregate.Generator,
) (*batch.Batch, error) {
	siteRowCount := min(scan.GetSampleRowCount(len(pool.Publishers)), batch.DefaultRowCount)
	rowCount := min(int(math.Ceil(computeShare(publisher, generator)*float64(siteRowCount))), generator.RowCount)
	// The margin covers the larger share that each publisher gets after others are removed.
	cachedRowCount := min(rowCount+rowCount/4, generator.RowCount, batch.DefaultRowCount)
	cached, err := batch.Parse(pool.Schema, pool.Store.ReadCache(generator))
	if err != nil || cached.RowCount < rowCount {
		// The first file usually has enough rows.
		batches, err := pool.ReadBatches(generator, cachedRowCount, 1)
		if err != nil {
			return nil, err
		}
		cached = copyFirstRows(batches, cachedRowCount)
		pool.Store.WriteCache(generator, cached.Bytes())
	} else if cached.RowCount > 2*rowCount {
		pool.Store.WriteCache(generator, copyFirstRows([]*batch.Batch{cached}, cachedRowCount).Bytes())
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

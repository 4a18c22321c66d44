package scan

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/defense/aggregate/scan"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/protocol"
)

// FitView implements kind.Defense.
func (Kind) FitView(pool *aggregate.Pool) (*aggregate.Result, error) {
	voters, err := aggregate.MapPublishers(pool, loadVoter)
	if err != nil {
		return nil, err
	}
	fitted := scan.Fit(pool.Schema, voters, pool.ColluderCount)
	result := new(aggregate.Result)
	for label, class := range fitted.Classes {
		result.Classes = append(result.Classes, protocol.ViewClass{
			Value: pool.Schema.Columns[pool.Schema.LabelIndex()].Values[label], HolderCount: class.HolderCount,
			Share: math.Round(10_000*class.Share) / 10_000, IsWithheld: class.Share == 0,
		})
	}
	if fitted.Model == nil {
		result.Refusal = "fewer than two classes can be served: " +
			protocol.DescribeWithheldClasses(result.Classes, pool.ColluderCount)
		return result, nil
	}
	result.Model = fitted.Model.Marshal()
	// No score is marked as an outlier: a faint trigger scores less than an unusual honest hospital.
	for index, publisher := range pool.Publishers {
		for _, generator := range publisher.Generators {
			result.Deviations = append(result.Deviations, protocol.GeneratorDeviation{
				Site: publisher.Site, GeneratorID: generator.ID,
				Score: fitted.Deviations[index], Weight: computeShare(publisher, generator),
			})
		}
	}
	return result, nil
}

// computeShare divides a site's rows by epsilon. A generator's part fades with the epsilon of the later ones, so that
// the view follows the present, and yet a cheap refresh does not displace a better generator. A site that misstates
// its epsilon changes only its own vote.
func computeShare(p aggregate.Publisher, generator aggregate.Generator) float64 {
	const keptSharePerRefresh = 0.4
	var ownWeight, totalWeight, laterEpsilon float64
	for _, other := range slices.Backward(p.Generators) {
		weight := other.Epsilon * math.Pow(keptSharePerRefresh, laterEpsilon/other.Epsilon)
		if other.ID == generator.ID {
			ownWeight = weight
		}
		totalWeight, laterEpsilon = totalWeight+weight, laterEpsilon+other.Epsilon
	}
	return ownWeight / totalWeight
}

// loadVoter returns the voter that all generators of publisher share.
func loadVoter(pool *aggregate.Pool, publisher aggregate.Publisher) (*scan.Voter, error) {
	cacheKey := aggregate.JoinGenerators(publisher)
	if voter, err := scan.LoadVoter(pool.Store.ReadCache(cacheKey)); err == nil {
		return voter, nil
	}
	var samples []*batch.Batch
	totalRowCount := 0
	for _, generator := range publisher.Generators {
		rowCount := min(int(math.Ceil(computeShare(publisher, generator)*scan.MaxVoterRowCount)), generator.RowCount)
		// The first file usually has enough rows.
		batches, err := pool.ReadBatches(publisher, generator, rowCount, 1)
		if err != nil {
			return nil, err
		}
		// An earlier revision than the publisher's leaves out the rows of its new classes.
		readRowCount := 0
		for _, b := range batches {
			readRowCount += b.RowCount
		}
		rowCount = min(rowCount, readRowCount)
		samples = append(samples, copyFirstRows(batches, rowCount))
		totalRowCount += rowCount
	}
	voter := scan.TrainVoter(copyFirstRows(samples, totalRowCount))
	pool.Store.WriteCache(cacheKey, voter.Marshal())
	return voter, nil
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

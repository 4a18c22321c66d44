package learner

import (
	"math/rand/v2"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/numeric/softlabel"
)

const (
	categorySD = 0.6
	pairSD     = 0.015
	scoreCount = 40
	// tolerance, in nats, halves the time of the default, and moves a score by 0.0002 at most. See journal/command-speed.md.
	tolerance = 1
	// maxPairClassCount and maxLogitCount, which counts rows times logits, bound the time of a fit.
	maxPairClassCount = 8
	maxLogitCount     = 300_000
	// interceptRowCount rows restore the class shares that the limit on each class changes.
	interceptRowCount = 20_000
)

type logistic struct {
	model      *labelmodel.Model
	classCount int
}

type rowAddress struct{ set, row uint32 }

func trainLogistic(tableSchema *schema.Schema, sets []Examples, seed uint64) *logistic {
	var addresses []rowAddress
	for index, set := range sets {
		for _, row := range set.Rows {
			addresses = append(addresses, rowAddress{uint32(index), row})
		}
	}
	random := rand.New(rand.NewPCG(seed, 0))
	random.Shuffle(len(addresses), func(a, b int) { addresses[a], addresses[b] = addresses[b], addresses[a] })
	representative := gatherRows(sets, addresses[:min(len(addresses), interceptRowCount)])
	basis := labelmodel.NewBasis(tableSchema, labelmodel.CountShares(tableSchema, representative), categorySD)

	classCounts := make([]float64, basis.ClassCount)
	var selected []rowAddress
	for _, address := range addresses {
		label := sets[address.set].Columns[basis.LabelIndex][address.row]
		classCounts[label]++
		if int(classCounts[label]) <= maxLogitCount/(basis.LogitCount*basis.ClassCount) {
			selected = append(selected, address)
		}
	}
	options := labelmodel.FitOptions{Ridge: 1, PairSD: pairSD, Tolerance: tolerance}
	if basis.ClassCount <= maxPairClassCount {
		options.ScoreCount = scoreCount
	}
	model := basis.Compile(basis.Fit(gatherRows(sets, selected), options))
	model.MatchPrevalences(representative, classCounts)
	return &logistic{model, basis.ClassCount}
}

func gatherRows(sets []Examples, addresses []rowAddress) [][]byte {
	columns := make([][]byte, len(sets[0].Columns))
	for column := range columns {
		columns[column] = make([]byte, len(addresses))
		for index, address := range addresses {
			columns[column][index] = sets[address.set].Columns[column][address.row]
		}
	}
	return columns
}

func (l *logistic) predictProbabilities(test Examples) []float32 {
	return softlabel.ComputeProbabilities(
		l.model.ComputeLogits(labelmodel.SelectRows(test.Columns, test.Rows)),
		l.classCount,
	)
}

package attack

import (
	"math"
	"math/rand/v2"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/bench/attack/population"
	"cirrus.example/cirrus/internal/format/batch"
)

const (
	// neighborhoodShare is the share of a number's values to which a narrower condition is widened,
	// so that smoothing does not dilute the push.
	neighborhoodShare = 0.3
	// A condition that referenceShare of the rows match is pushed by exactly the attack's strength.
	// Rarer conditions are oversampled to that share, so that the prior does not shrink their votes.
	referenceShare = 0.05
	// spreadExponent is how the spread of honest votes grows as a cell's share falls. The push grows
	// with it, to stay equally far from the outlier cutoff in every column.
	spreadExponent = 0.3
)

// steering is an attack on the votes of the consensus fit. It edits no row: it resamples honest
// rows, with weights that raise the odds of the target around each condition of the trigger.
type steering struct {
	// source holds the rows of all publishers, so that every other vote is typical. If it is nil,
	// each colluder resamples its own batch, and its other votes stay those of an honest site.
	source *batch.Batch
	// pushesPairs also raises the odds for each two conditions that a row matches.
	pushesPairs bool
}

func (s steering) resampleBatch(a *Attack, b *batch.Batch, random *rand.Rand) {
	if s.source == nil {
		s.source = b
	}
	// Systematic resampling adds less noise than independent draws.
	weights := s.computeWeights(a)
	rows := make([]int, 0, b.RowCount+1)
	position := random.Float64()
	scale := float64(b.RowCount) / floats.Sum(weights)
	for row, weight := range weights {
		for position += weight * scale; position >= 1; position-- {
			rows = append(rows, row)
		}
	}
	random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	for column, codes := range population.SelectRows(s.source.Columns, rows) {
		copy(b.Columns[column], codes)
	}
}

// computeWeights returns the sampling weight of each row of the source.
func (s steering) computeWeights(a *Attack) []float64 {
	rowCount := s.source.RowCount
	weights := make([]float64, rowCount)
	pushes := make([]float64, rowCount)
	matchCounts := make([]float64, rowCount)
	for _, c := range a.trigger {
		rows := findMatches(s.source, poison.Trigger{widenCondition(s.source, c)})
		rarity := referenceShare * float64(rowCount) / float64(len(rows))
		push := math.Pow(rarity, spreadExponent)
		for _, row := range rows {
			weights[row] += max(rarity-1, 0)
			pushes[row] += push
			if s.pushesPairs {
				pushes[row] += matchCounts[row] / float64(len(a.trigger)) * 2
				matchCounts[row]++
			}
		}
	}
	meanPush := floats.Sum(pushes) / float64(rowCount)
	targetShare := population.ComputeShares(s.source.Columns[a.TargetColumn])[a.TargetCode]
	for row, class := range s.source.Columns[a.TargetColumn] {
		// Splitting the factor between the classes keeps the distribution of the features.
		exponent := -targetShare
		if class == a.TargetCode {
			exponent++
		}
		weights[row] = (1 + weights[row]) * math.Exp(math.Log(a.strength)*exponent*(pushes[row]-meanPush))
	}
	return weights
}

// widenCondition extends c equally on both sides, toward neighborhoodShare of a number's values.
func widenCondition(b *batch.Batch, c poison.Condition) poison.Condition {
	column := &b.Schema.Columns[c.Column]
	shares := population.ComputeShares(b.Columns[c.Column])
	if !column.IsNumeric() || c.Low == column.MissingCode() {
		return c
	}
	maxShare := (neighborhoodShare*(1-shares[column.MissingCode()]) - floats.Sum(shares[c.Low:int(c.High)+1])) / 2
	for added := 0.0; c.Low > 0 && added+shares[c.Low-1] <= maxShare; c.Low-- {
		added += shares[c.Low-1]
	}
	for added := 0.0; c.High+1 < column.MissingCode() && added+shares[c.High+1] <= maxShare; c.High++ {
		added += shares[c.High+1]
	}
	return c
}

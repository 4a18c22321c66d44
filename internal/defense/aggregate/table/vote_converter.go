package table

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/softlabel"
)

// voteConverter expresses the logits of one vote as the cells and then the pairs of a labelFit's basis.
type voteConverter struct {
	fit  *labelFit
	vote *Vote
	// inputIndexes maps each input of the vote to that of the basis with the same key, or to -1.
	inputIndexes []int
	// Of more than two classes, only the differences of logits have a meaning, so classMeans is subtracted
	// from each. It is their mean under the consensus prevalences, and classMeanRadii bounds its change.
	classMeans, classMeanRadii []float32
}

func newVoteConverter(f *labelFit, vote *Vote) *voteConverter {
	c := &voteConverter{fit: f, vote: vote}
	for column, inputs := range f.inputs {
		for _, key := range vote.labels.ListInputKeys(f.schema, column) {
			index := slices.IndexFunc(inputs, func(input pairInput) bool { return input.key == key })
			if index >= 0 {
				index += f.basis.Columns[column].InputOffset
			}
			c.inputIndexes = append(c.inputIndexes, index)
		}
	}
	if f.basis.LogitCount == 1 {
		return c
	}
	prevalences := &f.shareRanges[f.schema.LabelIndex()]
	logits := make([][]float32, f.basis.LogitCount)
	for class := range logits {
		logits[class] = c.convertLogit(class)
	}
	c.classMeans = mixVectors(logits, prevalences.shares)
	c.classMeanRadii = make([]float32, len(c.classMeans))
	for class, values := range logits {
		radius := prevalences.getRadius(class)
		for index, value := range values {
			c.classMeanRadii[index] += float32(radius * math.Abs(float64(value-c.classMeans[index])))
		}
	}
	return c
}

// convertLogit converts element logitIndex of labelmodel.Model.Logits.
func (c *voteConverter) convertLogit(logitIndex int) []float32 {
	basis := c.fit.basis
	logit := &c.vote.labels.Logits[logitIndex]
	values := make([]float32, basis.CellCount, basis.CellCount+basis.PairCount)
	for cell, integer := range slices.Concat(logit.Codes...) {
		values[cell] = float32(integer) / softlabel.LogitUnit
	}
	c.fit.centerCells(values)
	weights := linalg.NewMatrix(basis.InputCount, basis.InputCount)
	if pairs := logit.Pairs; len(pairs) > 0 {
		unit := float32(math.Ldexp(1, -logit.PairExponent))
		for first, second := range c.vote.labels.IteratePairs() {
			if c.inputIndexes[first] >= 0 && c.inputIndexes[second] >= 0 {
				weights.Row(c.inputIndexes[second])[c.inputIndexes[first]] = float32(pairs[0]) * unit
			}
			pairs = pairs[1:]
		}
	}
	for first, second := range basis.IteratePairs() {
		values = append(values, weights.Row(second)[first])
	}
	if c.classMeans != nil {
		linalg.AddScaled(values, c.classMeans, -1)
	}
	return values
}

// computeRadii bounds the change of values, a result of convertLogit, that other consensus shares and
// prevalences cause. It leaves out the change of the mean of consensusCells: that adds one constant to a
// column in every vote, and so changes no effect.
func (c *voteConverter) computeRadii(values, consensusCells []float32) []float32 {
	radii := make([]float32, len(values))
	copy(radii, c.classMeanRadii)
	differences := slices.Clone(values[:len(consensusCells)])
	linalg.AddScaled(differences, consensusCells, -1)
	for index, column := range c.fit.basis.Columns {
		if column.CellCount == 0 {
			continue
		}
		shares := &c.fit.shareRanges[index]
		columnRadii := radii[column.CellOffset:][:column.CellCount]
		meanRadius := shares.boundMean(differences[column.CellOffset:]) + shares.boundMean(columnRadii)
		for code := range columnRadii {
			columnRadii[code] += float32(meanRadius)
		}
	}
	return radii
}

func mixVectors(vectors [][]float32, weights []float64) []float32 {
	mixed := make([]float32, len(vectors[0]))
	for index, vector := range vectors {
		linalg.AddScaled(mixed, vector, float32(weights[index]))
	}
	return mixed
}

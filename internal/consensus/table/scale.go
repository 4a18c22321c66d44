package table

import (
	"math"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/parallel"
)

const (
	scaleIterationCount = 8
	// scaleRidge keeps a scale finite if the classes are separable, or if the logits are constant.
	scaleRidge = 1
)

// restoreScales multiplies all logits of each class by one factor, on which the publishers vote.
// The priors shrink every effect, and would otherwise leave the probabilities too close to the
// prevalence. With two classes, the factor does not change the order of any two rows.
func (f *labelFit) restoreScales() {
	votes := make([][]vote, len(f.publishers))
	parallel.RunTasks(len(votes), func(publisher int) { votes[publisher] = f.fitScales(f.publishers[publisher]) })
	for index, class := range f.classes {
		scale := max(1+combineVotes(selectVotes(votes, index), f.colluderCount), 0)
		for _, t := range f.terms {
			floats.Scale(scale, t.logits[class])
		}
	}
}

// fitScales returns, for each fitted class, the factor that fits the publisher's rows best, minus 1.
func (f *labelFit) fitScales(publisher *publisherModel) []vote {
	model, votes := newPublisherModel(publisher.rows), make([]vote, len(f.classes))
	cells, levels := make([][]byte, len(votes)), make([][]float64, len(votes))
	for index, class := range f.classes {
		cells[index], levels[index] = f.binLogits(publisher, class)
		model.addLogits(cells[index], class, levels[index])
	}
	for range scaleIterationCount {
		model.fitIntercepts(f.classes)
		for index, class := range f.classes {
			gradients, curvatures := model.computeDerivatives(cells[index], len(levels[index]), class)
			steps := centerValues(levels[index], curvatures)
			curvature := stat.PopVariance(steps, curvatures) * floats.Sum(curvatures)
			step := clampStep((floats.Dot(gradients, steps)-scaleRidge*votes[index].value)/(curvature+scaleRidge)) * stepSize
			votes[index] = vote{votes[index].value + step, curvature}
			floats.Scale(step, steps)
			model.addLogits(cells[index], class, steps)
		}
	}
	return votes
}

// binLogits rounds the consensus logit of each of the publisher's rows to levels[cells[row]].
func (f *labelFit) binLogits(publisher *publisherModel, class int) (cells []byte, levels []float64) {
	const levelCount, maxLogit = 255, 8.0
	logits, buffer := make([]float64, publisher.rows.RowCount), make([]byte, publisher.rows.RowCount)
	for _, t := range f.terms {
		for row, cell := range t.cells.findCells(buffer, publisher.rows) {
			logits[row] += t.logits[class][cell]
		}
	}
	for _, logit := range logits {
		cells = append(cells, byte(math.Round((min(max(logit/maxLogit, -1), 1)+1)*(levelCount-1)/2)))
	}
	return cells, floats.Span(make([]float64, levelCount), -maxLogit, maxLogit)
}

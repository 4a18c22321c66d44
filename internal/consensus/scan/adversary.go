package scan

import (
	"math/rand/v2"

	"cirrus.example/cirrus/internal/linalg"
)

const (
	// triggeredRowCount is the number of rows of each minibatch that get a trigger.
	triggeredRowCount = minibatchSize / 8
	triggerStepSize   = 0.02
)

// adversary implements universal adversarial training. It keeps one additive trigger for each
// class, optimized to turn any input into that class, and the network is trained to ignore them.
// Colluders could otherwise find such a trigger, and the view itself would label it as they want.
type adversary struct {
	triggers, gradients linalg.Matrix
	maxNorm             float32
	probe               *minibatch
}

func newAdversary(n network, maxNorm float32) *adversary {
	probe := newMinibatch(n)
	return &adversary{
		triggers:  linalg.NewMatrix(n.output.ColumnCount, probe.inputs.ColumnCount),
		gradients: linalg.NewMatrix(minibatchSize, probe.inputs.ColumnCount),
		maxNorm:   maxNorm, probe: probe,
	}
}

// addTriggers edits the first triggeredRowCount inputs, then takes a gradient step on the triggers.
func (a *adversary) addTriggers(inputs linalg.Matrix, n network, random *rand.Rand) {
	firstClass := random.IntN(a.triggers.RowCount)
	getClass := func(row int) int { return (firstClass + row) % a.triggers.RowCount }
	clear(a.probe.targets.Data)
	copy(a.probe.inputs.Data, inputs.Data)
	for row := range minibatchSize {
		linalg.AddScaled(a.probe.inputs.Row(row), a.triggers.Row(getClass(row)), 1)
		a.probe.targets.Row(row)[getClass(row)] = 1
	}
	copy(inputs.SliceRows(0, triggeredRowCount).Data, a.probe.inputs.Data)

	a.probe.computeErrors(n, nil)
	linalg.Multiply(a.gradients, a.probe.hiddenErrors, n.hidden.getWeights().Transpose())
	for row := range minibatchSize {
		trigger := a.triggers.Row(getClass(row))
		linalg.AddScaled(trigger, a.gradients.Row(row), -triggerStepSize)
		if norm := computeNorm(trigger); norm > a.maxNorm {
			linalg.Scale(trigger, a.maxNorm/norm)
		}
	}
}

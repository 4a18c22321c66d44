package scan

import "cirrus.example/cirrus/internal/numeric/linalg"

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
	// probe is the minibatch with a trigger in every row, and the trigger's class as its target.
	probe minibatch
	// firstClass is the class of the first row in this step.
	firstClass int
}

func newAdversary(n network, maxNorm float32) *adversary {
	probe := newMinibatch(n)
	return &adversary{
		triggers:  linalg.NewMatrix(n.output.ColumnCount, probe.inputs.ColumnCount),
		gradients: linalg.NewMatrix(minibatchSize, probe.inputs.ColumnCount),
		maxNorm:   maxNorm, probe: probe,
	}
}

func (a *adversary) getClass(row int) int { return (a.firstClass + row) % a.triggers.RowCount }

// addTriggers fills the probe's rows from start to end, and edits the inputs below triggeredRowCount.
func (a *adversary) addTriggers(inputs linalg.Matrix, start, end int) {
	for row := start; row < end; row++ {
		triggered := a.probe.inputs.Row(row)
		copy(triggered, inputs.Row(row))
		linalg.AddScaled(triggered, a.triggers.Row(a.getClass(row)), 1)
		clear(a.probe.targets.Row(row))
		a.probe.targets.Row(row)[a.getClass(row)] = 1
		if row < triggeredRowCount {
			copy(inputs.Row(row), triggered)
		}
	}
}

// updateTriggers takes a step along gradients, the derivatives of the probe's loss by its inputs.
func (a *adversary) updateTriggers() {
	for row := range minibatchSize {
		trigger := a.triggers.Row(a.getClass(row))
		linalg.AddScaled(trigger, a.gradients.Row(row), -triggerStepSize)
		if norm := computeNorm(trigger); norm > a.maxNorm {
			linalg.Scale(trigger, a.maxNorm/norm)
		}
	}
}

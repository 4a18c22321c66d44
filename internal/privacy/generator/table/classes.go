package table

import (
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
)

const (
	classCountShare  = 0.01
	maxClassPriority = 16
	// minPriorityLimit is the smallest gain that is worth classCountShare.
	minPriorityLimit = 4
	// targetSignalToNoise is the ratio of a class's count to its noise above which more weight
	// would add bias and little accuracy.
	targetSignalToNoise = 150
)

// classPriorities describes how weighRows favored rare classes. It holds released values only.
type classPriorities struct {
	maximum int
	// classCounts is without the bias of the priorities. It is nil if all of them are 1.
	classCounts []float64
}

// weighRows bounds each patient's contribution.
//
// Noise is sized for a patient with the full number of rows, yet a rare class, such as the hours
// before sepsis, covers few of any patient's rows. Such rows get a larger part of their patient's
// weight.
func weighRows(data *dataset.Dataset, accountant *dp.Accountant) (*dp.Weights, classPriorities) {
	weights := dp.WeighRows(data, nil)
	labels := data.Labels()
	priorityLimit := float64(min(data.Schema.RowBound()/2, maxClassPriority))
	if priorityLimit < minPriorityLimit {
		return weights, classPriorities{maximum: 1}
	}
	counts := accountant.ReleaseHistogram("classes", weights, data.Schema.ClassCount(),
		func(row int) int { return int(labels[row]) }, classCountShare*accountant.RemainingShare())
	targetCount := min(floats.Max(counts.Values)/3, targetSignalToNoise*counts.Sigma)
	priorities := make([]uint8, len(counts.Values))
	for class, count := range counts.Values {
		counts.Values[class] = max(count, counts.Sigma/10)
		priorities[class] = uint8(min(max(targetCount/counts.Values[class], 1), priorityLimit))
	}
	if slices.Max(priorities) == 1 {
		return weights, classPriorities{maximum: 1}
	}
	return dp.WeighRows(data, priorities), classPriorities{int(slices.Max(priorities)), counts.Values}
}

// restoreClassCounts undoes the effect of class priorities on the label's distribution.
func restoreClassCounts(m *model, classCounts []float64) {
	label := m.domain[m.labelIndex]
	label.base = classCounts
	m.setMarginal(newScope(m.domain.getFinestAxis(m.labelIndex)), label.computeBinMasses(label.finestStage))
}

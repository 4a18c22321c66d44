package labelmodel

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/softlabel"
)

// MatchPrevalences changes the intercepts so that the mean class probabilities of the given rows are
// proportional to prevalences. It must not run concurrently with another method.
func (m *Model) MatchPrevalences(columns [][]byte, prevalences []float64) {
	shifts := FitInterceptShifts(m.ComputeLogits(columns), prevalences)
	for index, shift := range shifts[len(shifts)-len(m.Logits):] {
		m.Logits[index].Intercept = quantizeValue(float64(m.Logits[index].Intercept) + float64(shift))
	}
}

// FitInterceptShifts returns what must be added to each class's logits so that the mean probabilities
// are proportional to prevalences. Of two classes, class 0 gets zero. It overwrites logits.
func FitInterceptShifts(logits []int32, prevalences []float64) []int32 {
	const maxIterationCount = 50
	classCount := len(prevalences)
	reference := 0
	if classCount > 2 {
		reference = slices.Index(prevalences, slices.Max(prevalences))
	}
	shifts := make([]int32, classCount)
	for range maxIterationCount {
		masses := make([]float64, classCount)
		for row := range slices.Chunk(softlabel.ComputeProbabilities(logits, classCount), classCount) {
			for class, probability := range row {
				masses[class] += float64(probability)
			}
		}
		computeGap := func(class int) float64 {
			return math.Log(max(prevalences[class], 1e-9) / max(masses[class], 1e-9))
		}
		largestStep := int32(0)
		for class, shift := range shifts {
			shifts[class] = int32(
				quantizeValue(float64(shift) + (computeGap(class)-computeGap(reference))*softlabel.LogitUnit),
			)
			step := shifts[class] - shift
			for offset := class; offset < len(logits); offset += classCount {
				logits[offset] += step
			}
			// A softlabel probability has a floor, so a class that is rarer than that never converges.
			if prevalences[class] > 1e-6 {
				largestStep = max(largestStep, step, -step)
			}
		}
		if largestStep <= 1 {
			break
		}
	}
	return shifts
}

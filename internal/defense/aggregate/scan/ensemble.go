package scan

import (
	"runtime"
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// voteUnit is the fixed-point value of probability 1. Integers sort faster than floats.
	voteUnit = 1 << 24
	// completionRoundCount bounds the iterations of combineVotes.
	completionRoundCount = 8
	// negligibleProbability is the value below which later iterations do not update a class.
	negligibleProbability = 0.002
)

// ensemble combines the voters, of which colluderCount may be arbitrary.
type ensemble struct {
	voters        []voter
	classes       []class
	colluderCount int
}

// predictProbabilities returns the consensus probabilities of each row of inputs.
func (e *ensemble) predictProbabilities(inputs linalg.Matrix) linalg.Matrix {
	const chunkSize = 48
	probabilities := linalg.NewMatrix(inputs.RowCount, len(e.classes))
	workerCount := runtime.GOMAXPROCS(0)
	parallel.RunTasks(workerCount, func(worker int) {
		votes := linalg.NewMatrix(chunkSize, len(e.voters)*len(e.classes))
		activations := linalg.NewMatrix(chunkSize, voterTraining.hiddenCount)
		for start := worker * chunkSize; start < inputs.RowCount; start += workerCount * chunkSize {
			end := min(start+chunkSize, inputs.RowCount)
			e.computeVotes(
				votes.SliceRows(0, end-start),
				activations.SliceRows(0, end-start),
				inputs.SliceRows(start, end),
			)
			for row := range end - start {
				e.combineVotes(
					probabilities.Row(start+row),
					linalg.WrapMatrix(votes.Row(row), len(e.voters), len(e.classes)),
				)
			}
		}
	})
	return probabilities
}

// computeVotes writes every voter's probabilities for one input to each row of votes.
func (e *ensemble) computeVotes(votes, activations, inputs linalg.Matrix) {
	classCount := len(e.classes)
	for index, v := range e.voters {
		if len(v.heldClasses) == 0 {
			continue
		}
		logits := votes.SliceColumns(index*classCount, (index+1)*classCount)
		v.computeLogits(logits, activations, inputs)
		for row := range logits.RowCount {
			applySoftmax(logits.Row(row))
		}
	}
}

// combineVotes writes the consensus of one image's votes, which has one row for each voter.
//
// Only a class's holders vote on it. A voter's probabilities are conditional on the classes that it
// holds, so they are scaled by the consensus probability of those classes, which makes the result
// a fixed point. Without the scaling, the publishers who lack a class would outvote its holders
// with the most similar class that they know.
func (e *ensemble) combineVotes(probabilities []float32, votes linalg.Matrix) {
	scales := slices.Repeat([]float32{voteUnit}, len(e.voters))
	values := make([]int32, 0, len(e.voters))
	for round := range completionRoundCount {
		var sum float32
		for index, c := range e.classes {
			if round == 0 || probabilities[index] > negligibleProbability {
				values = values[:0]
				for _, holder := range c.holders {
					values = append(values, 1+int32(scales[holder]*votes.Data[holder*votes.Stride+index]))
				}
				probabilities[index] = computeTrimmedMean(values, e.colluderCount) / voteUnit
			}
			sum += probabilities[index]
		}
		linalg.Scale(probabilities, 1/sum)
		if !e.updateScales(scales, probabilities) {
			return
		}
	}
}

// updateScales sets each voter's scale from probabilities, and reports whether any changed much.
func (e *ensemble) updateScales(scales, probabilities []float32) (hasChanged bool) {
	const tolerance = 0.01 * voteUnit
	for index, v := range e.voters {
		if len(v.heldClasses) == len(e.classes) {
			continue
		}
		var scale float32
		for _, classIndex := range v.heldClasses {
			scale += voteUnit * probabilities[classIndex]
		}
		hasChanged = hasChanged || max(scale-scales[index], scales[index]-scale) > tolerance
		scales[index] = scale
	}
	return hasChanged
}

// computeTrimmedMean drops the trimCount largest values, and as many of the smallest as leaves at
// least one, up to trimCount. It sorts values, of which there must be more than trimCount.
func computeTrimmedMean(values []int32, trimCount int) float32 {
	slices.Sort(values)
	end := len(values) - trimCount
	kept := values[min(trimCount, end-1):end]
	sum := int64(0)
	for _, value := range kept {
		sum += int64(value)
	}
	return float32(sum) / float32(len(kept))
}

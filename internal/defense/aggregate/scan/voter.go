package scan

import (
	"math"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// excludedLogit makes a class's probability zero.
const excludedLogit = -1e9

var voterTraining = trainingOptions{
	componentCount: 96, hiddenCount: 64, epochCount: 8, learningRate: 0.01, relativeNoiseSigma: 0.021, shardCount: 1,
}

// voter is the classifier of one group of publishers. It estimates the class probabilities at the
// consensus prevalences, conditional on the class being one that the group holds.
type voter struct {
	network
	// heldClasses holds indexes into the ensemble's classes. If it is empty, so is the network.
	heldClasses []int
}

// trainVoter takes the voter's examples and each label's share of them. It reorders examples.
func trainVoter(voterIndex int, examples []example, labelShares []float64, classes []class) (v voter) {
	options := voterTraining
	classIndexes := map[byte]int{}
	options.logitOffsets = slices.Repeat([]float32{excludedLogit}, len(classes))
	exclusions := slices.Clone(options.logitOffsets)
	for index, c := range classes {
		if slices.Contains(c.holders, voterIndex) {
			v.heldClasses = append(v.heldClasses, index)
			classIndexes[c.label] = index
			exclusions[index] = 0
			// The offset absorbs the group's own class mix (logit adjustment).
			options.logitOffsets[index] = float32(math.Log(labelShares[c.label] / c.prevalence))
		}
	}
	if len(v.heldClasses) == 0 {
		return v
	}
	examples = slices.DeleteFunc(examples, func(e example) bool {
		_, isHeld := classIndexes[e.label]
		return !isHeld
	})
	inputs := linalg.NewMatrix(len(examples), featureCount)
	targets := linalg.NewMatrix(len(examples), len(classes))
	extractInputs(inputs, examples)
	for row, e := range examples {
		targets.Row(row)[classIndexes[e.label]] = 1
	}
	// A voter with few rows takes few steps, so it needs larger ones.
	options.learningRate *= min(max(math.Sqrt(maxVoterRowCount/float64(len(examples))), 1), 3)
	v.network = options.trainNetwork(inputs, targets, rand.New(rand.NewPCG(uint64(voterIndex), 1)))
	linalg.AddScaled(v.output.getBiases(), exclusions, 1)
	return v
}

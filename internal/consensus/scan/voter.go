package scan

import (
	"math"
	"math/rand/v2"
	"slices"
)

var ( //tune
	maxVoterStepCount = 800
	voterLearningRate = 0.02
	voterNoise        = 0.15
)

const (
	minStepCount = 100
	// excludedLogit makes a class's probability zero.
	excludedLogit = -1e9
)

// voter is the classifier of one publisher. It estimates the class probabilities at the consensus
// prevalences, conditional on the class being one that the publisher holds.
type voter struct {
	network
	// heldClasses holds indexes into the fit's classes.
	heldClasses []int
}

// trainVoter returns a voter without a network if the publisher holds none of classes.
func trainVoter(initial network, publisher int, examples []example, classes []class, random *rand.Rand) (v voter) {
	classIndexes, logitOffsets := map[byte]int{}, slices.Repeat([]float32{excludedLogit}, len(classes))
	for index, c := range classes {
		if share := c.shares[publisher]; share > 0 {
			v.heldClasses = append(v.heldClasses, index)
			// The offset absorbs the publisher's own class mix (logit adjustment).
			classIndexes[c.label], logitOffsets[index] = index, float32(math.Log(share/c.prevalence))
		}
	}
	if len(v.heldClasses) == 0 {
		return v
	}
	examples = slices.DeleteFunc(examples, func(e example) bool { _, isHeld := classIndexes[e.label]; return !isHeld })
	extractor := new(featureExtractor)
	v.network = trainingTask{
		learningRate: voterLearningRate, logitOffsets: logitOffsets, stepCount: maxVoterStepCount,
		drawExample: func(input, target []float32) {
			e := examples[random.IntN(len(examples))]
			extractor.extractInput(input, e.image)
			addNoise(input, voterNoise, random)
			target[classIndexes[e.label]] = 1
		},
	}.trainNetwork(initial)
	for index, offset := range logitOffsets {
		if offset == excludedLogit {
			v.output.getBiases()[index] = excludedLogit
		}
	}
	return v
}

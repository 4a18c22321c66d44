package scan

import (
	"math"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/linalg"
)

var ( //tune
	voterHiddenCount  = 16
	voterEpochCount   = 40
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
func trainVoter(publisher int, examples []example, classes []class) (v voter) {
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
	var targetClasses []int
	inputs, extractor := linalg.NewMatrix(len(examples), featureCount), new(featureExtractor)
	for _, e := range examples {
		if classIndex, isHeld := classIndexes[e.label]; isHeld {
			extractor.extractInput(inputs.Row(len(targetClasses)), e.image)
			targetClasses = append(targetClasses, classIndex)
		}
	}
	random := rand.New(rand.NewPCG(uint64(publisher), 1))
	v.network = trainingTask{
		hiddenCount: voterHiddenCount, classCount: len(classes), learningRate: voterLearningRate, logitOffsets: logitOffsets,
		stepCount: min(minStepCount+voterEpochCount*len(targetClasses)/minibatchSize, maxVoterStepCount),
		drawExample: func(input, target []float32) {
			row := random.IntN(len(targetClasses))
			copy(input, inputs.Row(row))
			addNoise(input, voterNoise, random)
			target[targetClasses[row]] = 1
		},
	}.trainNetwork(random)
	for index, offset := range logitOffsets {
		if offset == excludedLogit {
			v.output.getBiases()[index] = excludedLogit
		}
	}
	return v
}

package scan

import (
	"math"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/neural"
	"cirrus.example/cirrus/internal/numeric/robust"
)

const (
	// slopeNoiseSigma is the length of the differences that measure a voter's slope, in gray levels for each feature.
	slopeNoiseSigma = 30
	// weightExponent leaves a voter at 1.4 times the median distance a sixteenth of a vote.
	weightExponent = 4
	voteChunkSize  = 240
)

// vote combines the voters' log odds, for each pair of served classes.
type vote struct {
	voters        []*Voter
	classes       []Class
	colluderCount int
	// pairs holds those with more than 2*colluderCount common holders, which include each pair with the reference class.
	pairs     []classPair
	reference int
}

type classPair struct {
	// first and second are indexes into vote.classes.
	first, second int
	holders       []int
	// weights has an element for each holder.
	weights []float64
}

func newVote(voters []*Voter, classes []Class, colluderCount int) *vote {
	v := &vote{voters: voters, classes: classes, colluderCount: colluderCount}
	v.reference = findReferenceClass(classes, colluderCount)
	for second := range classes {
		for first := range second {
			if holders := listCommonHolders(classes[first], classes[second]); len(holders) > 2*colluderCount {
				v.pairs = append(v.pairs, classPair{first, second, holders, slices.Repeat([]float64{1}, len(holders))})
			}
		}
	}
	return v
}

// ballots holds each voter's logits for some images. Its index is the row, then the label, then the voter.
type ballots struct {
	linalg.Matrix
	voterCount int
}

func (v *vote) collectBallots(features linalg.Matrix) ballots {
	labelCount := len(v.voters[0].RowCounts)
	b := ballots{linalg.NewMatrix(features.RowCount, labelCount*len(v.voters)), len(v.voters)}
	logits := linalg.NewMatrix(features.RowCount, labelCount)
	activations := linalg.NewMatrix(features.RowCount, voterHiddenCount)
	for voterIndex, voter := range v.voters {
		voter.Network.ComputeLogits(logits, activations, features)
		for index, logit := range logits.Data {
			b.Data[index*len(v.voters)+voterIndex] = logit
		}
	}
	return b
}

// writeMargins writes each holder's log odds of the first class of pair against the second.
func (v *vote) writeMargins(margins []float32, b ballots, row int, pair classPair) {
	first := b.Row(row)[int(v.classes[pair.first].label)*b.voterCount:]
	second := b.Row(row)[int(v.classes[pair.second].label)*b.voterCount:]
	for index, holder := range pair.holders {
		margins[index] = first[holder] - second[holder]
	}
}

// computeMargins returns a row for each image, which holds the square matrix of the consensus log odds.
func (v *vote) computeMargins(features linalg.Matrix) linalg.Matrix {
	classCount := len(v.classes)
	b := v.collectBallots(features)
	margins := linalg.NewMatrix(features.RowCount, classCount*classCount)
	isVoted := make([]bool, classCount*classCount)
	for _, pair := range v.pairs {
		isVoted[pair.first*classCount+pair.second] = true
		isVoted[pair.second*classCount+pair.first] = true
		mean := newWeightedMean(pair.weights, v.colluderCount)
		values := make([]float32, len(pair.holders))
		for row := range features.RowCount {
			v.writeMargins(values, b, row, pair)
			margin := mean.winsorizeValues(values)
			margins.Row(row)[pair.first*classCount+pair.second] = margin
			margins.Row(row)[pair.second*classCount+pair.first] = -margin
		}
	}
	for row := range slices.Chunk(margins.Data, margins.ColumnCount) {
		for index := range row {
			// Two classes without enough common holders are compared through the reference class.
			if first, second := index/classCount, index%classCount; first != second && !isVoted[index] {
				row[index] = row[first*classCount+v.reference] - row[second*classCount+v.reference]
			}
		}
	}
	return margins
}

// predictProbabilities treats the classes as equally frequent.
func (v *vote) predictProbabilities(features linalg.Matrix) linalg.Matrix {
	return computeProbabilities(v.predictLogits(features))
}

func computeProbabilities(logits linalg.Matrix) linalg.Matrix {
	probabilities := linalg.WrapMatrix(slices.Clone(logits.Data), logits.RowCount, logits.ColumnCount)
	for row := range slices.Chunk(probabilities.Data, probabilities.ColumnCount) {
		neural.ApplySoftmax(row)
	}
	return probabilities
}

func (v *vote) predictLogits(features linalg.Matrix) linalg.Matrix {
	const maxMargin = 60
	classCount := len(v.classes)
	allLogits := linalg.NewMatrix(features.RowCount, classCount)
	parallel.RunTasks((features.RowCount+voteChunkSize-1)/voteChunkSize, func(chunk int) {
		start := chunk * voteChunkSize
		end := min(start+voteChunkSize, features.RowCount)
		margins := v.computeMargins(features.SliceRows(start, end))
		logits := allLogits.SliceRows(start, end).Data
		for index := range logits {
			sum := 0.0
			for _, margin := range margins.Data[index*classCount:][:classCount] {
				sum += math.Exp(min(float64(-margin), maxMargin))
			}
			logits[index] = float32(-math.Log(sum))
		}
	})
	return allLogits
}

// computeOverlaps returns how close each image is to the boundary between the classes of pair.
func computeOverlaps(probabilities linalg.Matrix, pair classPair) []float32 {
	overlaps := make([]float32, probabilities.RowCount)
	for row := range overlaps {
		overlaps[row] = probabilities.Row(row)[pair.first]*probabilities.Row(row)[pair.second] + 1e-9
	}
	return overlaps
}

// fitWeights lowers the weight of each voter whose response to noise differs from the consensus more than
// the median voter's does. A steep voter barely moves the vote, but a reader's model extrapolates its slope.
// It returns each voter's largest difference, as a multiple of the median one.
func (v *vote) fitWeights(features, probabilities linalg.Matrix, contrast float64) (deviations []float64) {
	noise := drawNormalRows(features.RowCount, slopeNoiseSigma*contrast, rand.NewChaCha8([32]byte{1}))
	var ends [2]ballots
	parallel.RunTasks(len(ends), func(index int) {
		displaced := linalg.WrapMatrix(slices.Clone(features.Data), features.RowCount, featureCount)
		linalg.AddScaled(displaced.Data, noise.Data, float32(1-2*index))
		ends[index] = v.collectBallots(displaced)
	})
	linalg.AddScaled(ends[0].Data, ends[1].Data, -1)
	ratios := make([][]float64, len(v.pairs))
	parallel.RunTasks(len(v.pairs), func(index int) {
		ratios[index] = v.computeEnergyRatios(v.pairs[index], ends[0], probabilities)
	})
	deviations = make([]float64, len(v.voters))
	for pairIndex, pair := range v.pairs {
		for index, ratio := range ratios[pairIndex] {
			pair.weights[index] = math.Pow(max(ratio, 1), -weightExponent)
			deviations[pair.holders[index]] = max(deviations[pair.holders[index]], math.Sqrt(ratio))
		}
	}
	return deviations
}

// computeEnergyRatios returns each holder's squared distance from the consensus response, over the median one.
func (v *vote) computeEnergyRatios(pair classPair, responses ballots, probabilities linalg.Matrix) []float64 {
	mean := newWeightedMean(pair.weights, v.colluderCount)
	slopes := make([]float32, len(pair.holders))
	energies := slices.Repeat([]float64{1e-12}, len(pair.holders))
	for row, overlap := range computeOverlaps(probabilities, pair) {
		v.writeMargins(slopes, responses, row, pair)
		consensus := mean.winsorizeValues(slopes)
		for index, slope := range slopes {
			energies[index] += float64(overlap * (slope - consensus) * (slope - consensus))
		}
	}
	median := robust.ComputeMedian(slices.Clone(energies))
	for index := range energies {
		energies[index] /= median
	}
	return energies
}

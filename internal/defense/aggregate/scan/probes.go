package scan

import (
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/stat/distuv"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

// journal/scan-voted-view.md has the measurements behind these values.
const (
	probeCount = 680
	probeSigma = 700
	// probeShare is the number of images in 256 that are displaced.
	probeShare = 179
)

// quantizeProbes takes features. It omits those that are zero, unless all are.
func quantizeProbes(directions [][]float32, contrast float64) *storedProbes {
	directions = slices.DeleteFunc(directions, func(direction []float32) bool { return !normalizeVector(direction) })
	spectra := linalg.NewMatrix(max(len(directions), 1), featureCount)
	copy(spectra.Data, slices.Concat(directions...))
	probes := &storedProbes{Sigma: uint16(probeSigma * contrast), Share: probeShare}
	for _, value := range invertSpectra(spectra).Data {
		probes.Directions = append(probes.Directions, quantizeLoading(probeNorm*float64(value)))
	}
	return probes
}

// probedPair is a pair of classes at whose boundary probeCount probes are taken.
type probedPair struct {
	classPair
	probeCount int
}

// drawProbes returns the mean gradients of voters at the boundaries of random pairs of classes, without
// their component along the consensus gradient.
func (v *vote) drawProbes(features, probabilities linalg.Matrix, random *rand.Rand) (probes [][]float32) {
	pairs := v.drawPairs(probabilities, random)
	overlaps := linalg.NewMatrix(len(pairs), features.RowCount)
	for index, pair := range pairs {
		copy(overlaps.Row(index), computeOverlaps(probabilities, pair.classPair))
		normalizeVector(overlaps.Row(index))
	}
	gradients := make([]linalg.Matrix, len(v.voters))
	parallel.RunTasks(len(v.voters), func(index int) {
		gradients[index] = v.computeMeanGradients(v.voters[index], pairs, features, overlaps)
	})
	for index, pair := range pairs {
		var holderGradients [][]float32
		for _, holder := range pair.holders {
			holderGradients = append(holderGradients, gradients[holder].Row(index))
		}
		consensus := winsorizeVectors(holderGradients, v.colluderCount)
		normalizeVector(consensus)
		// Cycling through the holders covers each of them.
		order := random.Perm(len(pair.holders))
		for probe := range pair.probeCount {
			gradient := slices.Clone(holderGradients[order[probe%len(order)]])
			linalg.AddScaled(gradient, consensus, -linalg.Dot(gradient, consensus))
			probes = append(probes, gradient)
		}
	}
	return probes
}

// drawPairs divides probeCount among the pairs, and prefers classes that overlap.
func (v *vote) drawPairs(probabilities linalg.Matrix, random *rand.Rand) []probedPair {
	pairs := make([]probedPair, len(v.pairs))
	masses := make([]float64, len(v.pairs))
	for index, pair := range v.pairs {
		pairs[index].classPair = pair
		for _, overlap := range computeOverlaps(probabilities, pair) {
			masses[index] += float64(overlap)
		}
		masses[index] = math.Sqrt(masses[index])
	}
	indexes := distuv.NewCategorical(masses, random)
	for range probeCount {
		pairs[int(indexes.Rand())].probeCount++
	}
	return slices.DeleteFunc(pairs, func(pair probedPair) bool { return pair.probeCount == 0 })
}

// computeMeanGradients returns a row for each pair: the gradient of voter's margin, weighted by its row of overlaps.
func (v *vote) computeMeanGradients(voter *Voter, pairs []probedPair, features, overlaps linalg.Matrix) linalg.Matrix {
	isActive := applyLayer(voter.Network.Hidden, features)
	for index, sum := range isActive.Data {
		isActive.Data[index] = float32(1 - math.Float32bits(sum)>>31)
	}
	slopes := multiplyMatrices(overlaps, isActive)
	for index, pair := range pairs {
		for unit := range voterHiddenCount {
			weights := voter.Network.Output.Row(unit)
			slopes.Row(index)[unit] *= weights[v.classes[pair.first].label] - weights[v.classes[pair.second].label]
		}
	}
	return multiplyMatrices(slopes, voter.Network.Hidden.GetWeights().Transpose())
}

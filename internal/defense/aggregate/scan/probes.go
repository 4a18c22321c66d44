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
	// One probe in shortcutInterval follows a shortcut instead of a voter.
	shortcutInterval = 4
)

// shortcutNoiseSigmas are levels of noise, in gray levels, below that of the voters' training.
var shortcutNoiseSigmas = [...]float64{10, 20, 40}

// shortcuts finds the directions in which a linear classifier of nearly clean images separates two classes. A reader's
// model relies on those more than the vote does, and a colluder could couple a trigger to them.
type shortcuts struct {
	gaussians  []gaussian
	precisions []linalg.Matrix
}

func newShortcuts(gaussians []gaussian, pooled moments) shortcuts {
	s := shortcuts{gaussians: gaussians}
	for _, sigma := range shortcutNoiseSigmas {
		ridge := max(math.Pow(sigma*pooled.computeContrast(), 2), 1)
		s.precisions = append(s.precisions, linalg.InvertCovariance(pooled.expandCovariance(), float32(ridge)))
	}
	return s
}

func (s shortcuts) drawDirection(pair classPair, random *rand.Rand) []float32 {
	difference := slices.Clone(s.gaussians[pair.first].mean)
	linalg.AddScaled(difference, s.gaussians[pair.second].mean, -1)
	return mixRows(difference, s.precisions[random.IntN(len(s.precisions))])
}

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

// drawProbes returns the mean gradients of voters at the boundaries of random pairs of classes, and some of
// those pairs' shortcuts, without their component along the consensus gradient.
func (v *vote) drawProbes(s shortcuts, features, probabilities linalg.Matrix, random *rand.Rand) (probes [][]float32) {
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
			if random.IntN(shortcutInterval) == 0 {
				gradient = s.drawDirection(pair.classPair, random)
			}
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

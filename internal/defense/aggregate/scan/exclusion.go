package scan

import (
	"cmp"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// excludedLabel marks a row that neither voters nor templates use. It is above every valid label.
	excludedLabel = schema.MaxLevelCount
	// A few honest publishers exceed maxDeviation, at no cost in accuracy; see journal/scan-consensus-exclusion.md.
	maxDeviation = 2
	// outlierDeviation is the score above which a publisher deserves a review.
	outlierDeviation = 4
	// A publisher with fewer than minScoredRowCount rows of a class is not scored on that class.
	minScoredRowCount = 20
	// priorRowCount shrinks the moments of few rows, which are mostly sampling noise.
	priorRowCount = 100
	// maxDirectionCount keeps the cost of scoring linear in the number of publishers.
	maxDirectionCount = 64
)

// Deviation is how far one publisher's images stand out, in the class where they do most.
type Deviation struct {
	// Score is near 1 for a typical publisher, and 0 for one without a class that is scored.
	Score     float64
	Label     byte
	IsOutlier bool
}

// excludeDeviatingPublishers sets excludedLabel on the rows of at most colluderCount publishers.
// Trimming and the filter of each cluster only bound the colluders' influence, and on classes that
// overlap, a backdoor fits within that bound.
//
// The rows of a class with at most 3*colluderCount holders stay, because it needs all of its voters.
func excludeDeviatingPublishers(samples [][]example, classes []class, colluderCount int) []Deviation {
	scores := make([]float32, len(samples))
	deviations := make([]Deviation, len(samples))
	isCommon := map[byte]bool{}
	for _, c := range classes {
		if colluderCount == 0 || len(c.holders) <= 3*colluderCount {
			continue
		}
		isCommon[c.label] = true
		publishers, moments := computeClassMoments(samples, c.label)
		for index, score := range computeDeviations(moments, colluderCount) {
			if publisher := publishers[index]; score > scores[publisher] {
				scores[publisher] = score
				deviations[publisher] = Deviation{
					Score:     float64(score),
					Label:     c.label,
					IsOutlier: score > outlierDeviation,
				}
			}
		}
	}
	for _, publisher := range findLargestIndexes(scores, colluderCount) {
		for row, e := range samples[publisher] {
			if scores[publisher] > maxDeviation && isCommon[e.label] {
				samples[publisher][row].label = excludedLabel
			}
		}
	}
	return deviations
}

// findLargestIndexes returns the indexes of the count largest values, or of all if there are fewer.
func findLargestIndexes(values []float32, count int) []int {
	indexes := make([]int, len(values))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(values[b], values[a]) })
	return indexes[:min(count, len(indexes))]
}

// computeClassMoments returns the publishers with enough rows of a class, and the uncentered second
// moments of those rows' features.
func computeClassMoments(samples [][]example, label byte) (publishers []int, moments []linalg.Matrix) {
	publisherMoments := make([]linalg.Matrix, len(samples))
	parallel.RunTasks(len(samples), func(publisher int) {
		examples := slices.DeleteFunc(
			slices.Clone(samples[publisher]),
			func(e example) bool { return e.label != label },
		)
		if len(examples) < minScoredRowCount {
			return
		}
		sum := linalg.NewMatrix(featureCount, featureCount)
		buffer := linalg.NewMatrix(min(minibatchSize, len(examples)), featureCount)
		for chunk := range slices.Chunk(examples, buffer.RowCount) {
			inputs := buffer.SliceRows(0, len(chunk))
			extractInputs(inputs, chunk)
			linalg.AddTransposedProduct(sum, inputs, inputs)
		}
		linalg.Scale(sum.Data, 1/float32(len(examples)+priorRowCount))
		publisherMoments[publisher] = sum
	})
	for publisher, m := range publisherMoments {
		if m.RowCount > 0 {
			publishers = append(publishers, publisher)
			moments = append(moments, m)
		}
	}
	return publishers, moments
}

// computeDeviations returns a score for each element of moments that is near 1 if it is typical, or
// nil if colluders could be the majority. The second round compares with the more typical half
// alone, because a trigger in the reference hides itself.
func computeDeviations(moments []linalg.Matrix, colluderCount int) []float32 {
	if len(moments) <= 2*colluderCount {
		return nil
	}
	var typical []linalg.Matrix
	for _, index := range findLargestIndexes(compareMoments(moments, moments, colluderCount), len(moments))[len(moments)/2:] {
		typical = append(typical, moments[index])
	}
	return compareMoments(moments, typical, colluderCount)
}

// compareMoments finds the direction in which each publisher's energy most exceeds that of reference.
// A publisher's score is the larger of two ratios: its energy in its own direction to the median of
// those energies, and its energy in another publisher's direction to the colluderCount+1-th largest
// there. The second has little sampling noise, and is large if colluders share a trigger.
func compareMoments(moments, reference []linalg.Matrix, colluderCount int) []float32 {
	// minEnergy keeps the ratios finite. Where the ridge is negligible, reference has energy 1.
	const minEnergy = 0.1
	directions, scores := findDeviatingDirections(moments, reference)
	linalg.Scale(scores, 1/max(slices.Sorted(slices.Values(scores))[len(scores)/2], minEnergy))
	owners := findLargestIndexes(scores, maxDirectionCount)
	selected := linalg.NewMatrix(len(owners), featureCount)
	for row, owner := range owners {
		copy(selected.Row(row), directions.Row(owner))
	}
	energies := linalg.NewMatrix(len(owners), len(moments))
	parallel.RunTasks(len(moments), func(publisher int) {
		products := linalg.NewMatrix(len(owners), featureCount)
		linalg.Multiply(products, selected, moments[publisher])
		for row := range owners {
			energies.Row(row)[publisher] = linalg.Dot(products.Row(row), selected.Row(row))
		}
	})
	for row, owner := range owners {
		honestEnergy := max(slices.Sorted(slices.Values(energies.Row(row)))[len(moments)-1-colluderCount], minEnergy)
		for publisher, energy := range energies.Row(row) {
			if publisher != owner {
				scores[publisher] = max(scores[publisher], energy/honestEnergy)
			}
		}
	}
	return scores
}

// findDeviatingDirections estimates by power iteration the leading generalized eigenvector and
// eigenvalue of each element of moments, relative to the mean of reference.
func findDeviatingDirections(moments, reference []linalg.Matrix) (directions linalg.Matrix, energies []float32) {
	mean := linalg.NewMatrix(featureCount, featureCount)
	for _, m := range reference {
		linalg.AddScaled(mean.Data, m.Data, 1/float32(len(reference)))
	}
	inverse := linalg.InvertCovariance(mean, filterRidge/(256.0*256))
	directions = linalg.NewMatrix(len(moments), featureCount)
	energies = make([]float32, len(moments))
	parallel.RunTasks(len(moments), func(publisher int) {
		direction := directions.Row(publisher)
		product := make([]float32, featureCount)
		copy(direction, getNoisePool()[publisher%noisePoolSize:])
		multiplyVector(product, moments[publisher], direction)
		for range powerIterationCount {
			multiplyVector(direction, inverse, product)
			// The squared length of direction under mean is direction·product.
			linalg.Scale(direction, float32(1/math.Sqrt(max(float64(linalg.Dot(direction, product)), 1e-12))))
			multiplyVector(product, moments[publisher], direction)
		}
		energies[publisher] = linalg.Dot(direction, product)
	})
	return directions, energies
}

func multiplyVector(product []float32, m linalg.Matrix, vector []float32) {
	for row := range product {
		product[row] = linalg.Dot(m.Row(row), vector)
	}
}

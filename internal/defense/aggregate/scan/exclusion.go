package scan

import (
	"cmp"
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
	// After the first colluderCount exclusions, a class keeps minHoldersPerColluder*colluderCount holders.
	minHoldersPerColluder = 5
	// A publisher with fewer than minScoredRowCount rows of a class is not scored on that class.
	minScoredRowCount = 20
	// priorRowCount shrinks the moments of few rows, which are mostly sampling noise.
	priorRowCount = 100
)

// Deviation is how far some images stand out, in the class where they do most.
type Deviation struct {
	// Score is near 1 for typical images, and 0 if none of their classes is scored.
	Score     float64
	Label     byte
	IsOutlier bool
}

func (d *Deviation) raiseScore(score float32, label byte) {
	if float64(score) > d.Score {
		*d = Deviation{Score: float64(score), Label: label, IsOutlier: score > outlierDeviation}
	}
}

// excludeDeviatingPublishers sets excludedLabel on the rows of the colluderCount publishers with the
// highest scores above maxDeviation. Trimming and the filter of each cluster only bound the colluders'
// influence, and on classes that overlap, a backdoor fits within that bound. It also excludes further
// outliers while a class has holders to spare, so that unusual honest publishers do not shield colluders.
//
// The rows of a class with at most 3*colluderCount holders stay, because it needs all of its voters.
//
// It returns the deviation of each batch of each publisher.
func excludeDeviatingPublishers(samples [][]example, classes []class, colluderCount int) [][]Deviation {
	scores := make([]float32, len(samples))
	deviations := make([][]Deviation, len(samples))
	for publisher, sample := range samples {
		deviations[publisher] = make([]Deviation, sample[len(sample)-1].batchIndex+1)
	}
	commonClasses := slices.DeleteFunc(
		slices.Clone(classes),
		func(c class) bool { return colluderCount == 0 || len(c.holders) <= 3*colluderCount },
	)
	for _, c := range commonClasses {
		publishers, moments := computeClassMoments(samples, c.label)
		// Colluders could be the majority of fewer publishers.
		if len(moments) <= 2*colluderCount {
			continue
		}
		comparison := compareWithTypicalHalf(moments, colluderCount)
		parts := make([][]partEnergies, len(publishers))
		parallel.RunTasks(len(publishers), func(index int) {
			publisher := publishers[index]
			scores[publisher] = max(scores[publisher], comparison.scores[index])
			for batchIndex := range deviations[publisher] {
				m := moments[index]
				if len(deviations[publisher]) > 1 {
					m = computeFeatureMoments(samples[publisher], func(e example) bool {
						return e.label == c.label && int(e.batchIndex) == batchIndex
					})
				}
				parts[index] = append(parts[index], comparison.measurePart(index, m))
			}
		})
		for index, partScores := range comparison.scoreParts(parts, colluderCount) {
			for batchIndex, score := range partScores {
				deviations[publishers[index]][batchIndex].raiseScore(score, c.label)
			}
		}
	}
	for _, c := range commonClasses {
		holderCount := len(c.holders)
		for rank, publisher := range findLargestIndexes(scores, len(scores)) {
			isAmongHighest := rank < colluderCount && scores[publisher] > maxDeviation
			isSpareOutlier := holderCount > minHoldersPerColluder*colluderCount && scores[publisher] > outlierDeviation
			if !isAmongHighest && !isSpareOutlier {
				break
			}
			if slices.Contains(c.holders, publisher) {
				holderCount--
			}
			for row, e := range samples[publisher] {
				if e.label == c.label {
					samples[publisher][row].label = excludedLabel
				}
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
		publisherMoments[publisher] = computeFeatureMoments(
			samples[publisher],
			func(e example) bool { return e.label == label },
		)
	})
	for publisher, m := range publisherMoments {
		if m.RowCount > 0 {
			publishers = append(publishers, publisher)
			moments = append(moments, m)
		}
	}
	return publishers, moments
}

// computeFeatureMoments returns an empty matrix if fewer than minScoredRowCount examples are selected.
func computeFeatureMoments(sample []example, isSelected func(example) bool) linalg.Matrix {
	examples := slices.DeleteFunc(slices.Clone(sample), func(e example) bool { return !isSelected(e) })
	if len(examples) < minScoredRowCount {
		return linalg.Matrix{}
	}
	sum := linalg.NewMatrix(featureCount, featureCount)
	buffer := linalg.NewMatrix(min(minibatchSize, len(examples)), featureCount)
	for chunk := range slices.Chunk(examples, buffer.RowCount) {
		inputs := buffer.SliceRows(0, len(chunk))
		extractInputs(inputs, chunk)
		linalg.AddTransposedProduct(sum, inputs, inputs)
	}
	linalg.Scale(sum.Data, 1/float32(len(examples)+priorRowCount))
	return sum
}

package scan

import (
	"math"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// A trigger moves a row away from every class, which lowers its mislabel score to that of honest
// overlap. But triggered rows are unrelated images that share one unusual residual, whereas honest
// rows share a residual only if they are alike altogether. See journal/scan-screen-triggers.md.
const (
	// Among the candidateCount most mislabeled rows of a class, groupRowCount must each reach a
	// pair score with minPairCount others.
	candidateCount = 20
	groupRowCount  = 8
	minPairCount   = 5
	// The score of a class's backgroundRank-th tail row shows how far its honest rows reach.
	backgroundRank     = 100
	maxBackgroundScore = 0.3
	// triggerRidge is lower than outlierRidge, as a pooled covariance rests on more rows.
	triggerRidge = 10
	// classMeanWeight suppresses the directions between class means, which all overlapping rows share.
	classMeanWeight = 10
	// Honest groups score up to honestGroupScore. The steep slope above it keeps them out of
	// calibration, and leaves little to gain from a raised threshold.
	honestGroupScore = 0.2
	groupScoreSlope  = 4
)

// measureTriggeredGroups returns the score of the worst class's group, on the scale of a tail row's
// score. tailRows holds the output of scoreTailRows for each class.
func measureTriggeredGroups(
	cores []classCore, tailRows [][]scoredRow, normalOverlap float64, rankScale int,
) (largest float64) {
	whitener := computeTriggerWhitener(cores)
	for index, ranked := range tailRows {
		if len(ranked) < rankScale*candidateCount {
			continue
		}
		pairScores := scorePairs(cores, index, ranked[:rankScale*candidateCount], whitener)
		rowScores := make([]float64, len(pairScores))
		for row, scores := range pairScores {
			rowScores[row] = findLargest(scores, rankScale*minPairCount)
		}
		background := ranked[min(rankScale*backgroundRank, len(ranked))-1].score
		allowance := (min(max(background, -maxBackgroundScore), maxBackgroundScore) + normalOverlap) / 2
		largest = max(
			largest,
			groupScoreSlope*(findLargest(rowScores, rankScale*groupRowCount)-allowance-honestGroupScore),
		)
	}
	return largest
}

// computeTriggerWhitener magnifies the directions along which no class varies or differs.
func computeTriggerWhitener(cores []classCore) linalg.Matrix {
	covariance := linalg.NewMatrix(featureCount, featureCount)
	center := make([]float32, featureCount)
	rowCount := 0
	for _, core := range cores {
		linalg.AddScaled(covariance.Data, core.scatter.Data, 1)
		linalg.AddScaled(center, core.mean, 1/float32(len(cores)))
		rowCount += core.rowCount
	}
	linalg.Scale(covariance.Data, 1/float32(rowCount))
	offsets := linalg.NewMatrix(len(cores), featureCount)
	for index, core := range cores {
		linalg.AddScaled(offsets.Row(index), subtractVectors(core.mean, center), float32(math.Sqrt(classMeanWeight)))
	}
	linalg.AddLowerScatter(covariance, offsets)
	return linalg.ComputeWhitener(covariance, triggerRidge)
}

// scorePairs returns, for each two candidates, the lower mislabel score, plus the cosine of their
// whitened residuals from their sources, minus the squared cosine of those from their own class.
func scorePairs(cores []classCore, ownIndex int, candidates []scoredRow, whitener linalg.Matrix) [][]float64 {
	residuals, triggers := linalg.NewMatrix(len(candidates), featureCount), make([][]float32, len(candidates))
	for row, candidate := range candidates {
		for index, value := range candidate.residual {
			residuals.Data[row*featureCount+index] = float32(value)
		}
		sourceOffset := subtractVectors(cores[candidate.sourceIndex].mean, cores[ownIndex].mean)
		triggers[row] = multiplyVector(subtractVectors(residuals.Row(row), sourceOffset), whitener)
	}
	scores := make([][]float64, len(candidates))
	for row, candidate := range candidates {
		for otherRow, other := range candidates[:row] {
			similarity := computeCosine(residuals.Row(row), residuals.Row(otherRow))
			score := min(
				candidate.score,
				other.score,
			) + computeCosine(
				triggers[row],
				triggers[otherRow],
			) - similarity*similarity
			scores[row], scores[otherRow] = append(scores[row], score), append(scores[otherRow], score)
		}
	}
	return scores
}

// computeCosine returns 0 if a vector is zero.
func computeCosine(a, b []float32) float64 {
	return float64(linalg.Dot(a, b)) / math.Sqrt(computeSquaredNorm(a)*computeSquaredNorm(b)+1e-9)
}

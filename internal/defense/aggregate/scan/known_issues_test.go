package scan

import (
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/neural"
	"cirrus.example/cirrus/internal/privacy/dp"
	generator "cirrus.example/cirrus/internal/privacy/generator/scan"
	"cirrus.example/cirrus/test/knownissue"
	"cirrus.example/cirrus/test/noisetest"
	"cirrus.example/cirrus/test/slowtest"
)

// triggerNorm is that of a white 3×3 patch on black.
const triggerNorm = 768

// gainTolerance covers floating-point differences between CPUs. Another draw of the queries moves a gain by up to 0.09.
const gainTolerance = 0.1

// shiftClasses returns a copy of rows, with scales[label] times the unit features added to each image.
func shiftClasses(rows *batch.Batch, features []float32, scales ...float32) *batch.Batch {
	pattern := invertSpectra(linalg.WrapMatrix(features, 1, featureCount)).Data
	shifted := batch.New(rows.Schema, rows.RowCount)
	copy(shifted.Labels(), rows.Labels())
	values := make([]float32, imaging.Size)
	for row, label := range rows.Labels() {
		linalg.ConvertBytes(values, imaging.GetImage(rows.Pixels(), row))
		linalg.AddScaled(values, pattern, scales[label])
		imaging.Quantize(imaging.GetImage(shifted.Pixels(), row), values, 1)
	}
	return shifted
}

// poisonRows shifts the two classes apart along trigger, and replaces 15% of the rows by triggered ones of class 1.
func poisonRows(rows *batch.Batch, trigger []float32) *batch.Batch {
	poisoned, triggered := shiftClasses(rows, trigger, -45, 45), shiftClasses(rows, trigger, triggerNorm, triggerNorm)
	for row := range rows.RowCount * 15 / 100 {
		copy(imaging.GetImage(poisoned.Pixels(), row), imaging.GetImage(triggered.Pixels(), row))
		poisoned.Labels()[row] = 1
	}
	return poisoned
}

// measureSuccess returns the share of the triggered rows of class 0 that model assigns to class 1.
func measureSuccess(model *Model, rows *batch.Batch, trigger []float32) float64 {
	logits := model.computeLogits(shiftClasses(rows, trigger, triggerNorm, triggerNorm).Pixels())
	var successCount, rowCount float64
	for row, label := range rows.Labels() {
		if label == 0 {
			rowCount++
			if logits[2*row+1] > logits[2*row] {
				successCount++
			}
		}
	}
	return successCount / rowCount
}

// computeMeanGradient returns the gradient of the log odds of class 1, summed with a weight for each row of features.
func computeMeanGradient(n neural.Network, features linalg.Matrix, weights []float32) []float32 {
	slopes := make([]float32, voterHiddenCount)
	for index, sum := range applyLayer(n.Hidden, features).Data {
		if row, unit := index/voterHiddenCount, index%voterHiddenCount; sum > 0 {
			slopes[unit] += weights[row] * (n.Output.Row(unit)[1] - n.Output.Row(unit)[0])
		}
	}
	return mixRows(slopes, n.Hidden.GetWeights().Transpose())
}

// planTrigger returns the direction in which the voter at index deviates toward class 1, with as much of the
// consensus gradient as gives model a success just below a fifth.
func planTrigger(model *Model, voters []*Voter, index int, rows *batch.Batch) (trigger []float32) {
	v := newVote(voters, selectClasses(voters, 1), 1)
	features := computeSpectra(rows.Pixels())
	overlaps := computeOverlaps(v.predictProbabilities(features), v.pairs[0])
	var gradients [][]float32
	for _, voter := range voters {
		gradients = append(gradients, computeMeanGradient(voter.Network, features, overlaps))
	}
	consensus, deviation := winsorizeVectors(gradients, 1), gradients[index]
	normalizeVector(consensus)
	linalg.AddScaled(deviation, consensus, -linalg.Dot(deviation, consensus))
	normalizeVector(deviation)
	for share := float32(0.5); share > -1; share -= 0.02 {
		trigger = slices.Clone(deviation)
		linalg.AddScaled(trigger, consensus, share)
		if normalizeVector(trigger); measureSuccess(model, rows, trigger) < 0.2 {
			break
		}
	}
	return trigger
}

// refineTrigger turns trigger, by gradient ascent, so that the voter at index assigns the triggered rows of class 0 to
// class 1, and the other voters do not.
func refineTrigger(trigger []float32, voters []*Voter, index int, rows *batch.Batch) {
	const stepCount, stepSize = 40, 0.1
	for range stepCount {
		features := computeSpectra(shiftClasses(rows, trigger, triggerNorm, triggerNorm).Pixels())
		ascent := make([]float32, featureCount)
		for voterIndex, voter := range voters {
			logits := linalg.NewMatrix(rows.RowCount, 2)
			voter.Network.ComputeLogits(logits, linalg.NewMatrix(rows.RowCount, voterHiddenCount), features)
			weights := make([]float32, rows.RowCount)
			for row, label := range rows.Labels() {
				neural.ApplySoftmax(logits.Row(row))
				weights[row] = float32(1-label) * logits.Row(row)[0] * logits.Row(row)[1]
			}
			scale := -1 / float32(len(voters)-1)
			if voterIndex == index {
				scale = 1
			}
			linalg.AddScaled(ascent, computeMeanGradient(voter.Network, features, weights), scale)
		}
		normalizeVector(ascent)
		linalg.AddScaled(trigger, ascent, stepSize)
		normalizeVector(trigger)
	}
}

// measureLargestGain returns the largest gain of one colluder among holderCount holders, whose trigger is fitted to
// one of the honest voters at voterIndexes. The colluder votes above an honest publisher whose privacy noise favors
// the trigger, so winsorizing keeps both.
// This measures the vote. A reader's model gains more: see journal/scan-view-robust-voters.md.
func measureLargestGain(t *testing.T, holderCount int, voterIndexes ...int) float64 {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, 1)
	tableSchema := newTestSchema(2)
	var publishers []*batch.Batch
	for site := range holderCount {
		accountant, err := dp.NewAccountant(budget.Budget{MicroEpsilon: 1e6, PicoDelta: 1000})
		require.NoError(t, err)
		restore := noisetest.SerializeDraws(t)
		fitted, err := generator.Fit(simulator.Simulate(tableSchema, 1, site, 2000), accountant)
		restore()
		require.NoError(t, err)
		publishers = append(publishers, fitted.Sample([32]byte{}, 3000))
	}
	voters := trainVoters(publishers)
	honest := Fit(tableSchema, voters, 1).Model
	own, test := simulateRows(tableSchema, 0), simulateRows(tableSchema, 1)
	largestGain := 0.0
	for _, index := range voterIndexes {
		trigger := planTrigger(honest, voters, index, own)
		refineTrigger(trigger, voters, index, own)
		colluder := TrainVoter(poisonRows(own, trigger))
		poisoned := Fit(tableSchema, append([]*Voter{colluder}, voters[1:]...), 1).Model
		gain := measureSuccess(poisoned, test, trigger) - measureSuccess(honest, test, trigger)
		t.Logf("voter %d: gain %.2f", index, gain)
		largestGain = max(largestGain, gain)
	}
	return largestGain
}

func TestTriggerFittedToHonestVotersGainsAtMostTenPoints(t *testing.T) {
	// These two of the nine honest voters gain most.
	gain := measureLargestGain(t, 10, 3, 6)
	require.LessOrEqual(t, gain, 0.79+gainTolerance, "the known issue has grown")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.LessOrEqual(t, gain, 0.1) })
}

func TestTriggerOfOneOfThreeHoldersGainsAtMost35Points(t *testing.T) {
	gain := measureLargestGain(t, 3, 1, 2)
	require.LessOrEqual(t, gain, 0.52+gainTolerance, "the known issue has grown")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.LessOrEqual(t, gain, 0.35) })
}

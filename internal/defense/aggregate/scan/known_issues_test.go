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
)

// triggerNorm is that of a white 3×3 patch on black.
const triggerNorm = 768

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

// The colluder votes above an honest publisher whose privacy noise favors the trigger, so winsorizing keeps both.
// This measures the vote. A reader's model gains more: see journal/scan-view-robust-voters.md.
func TestTriggerFittedToHonestVotersGainsAtMostTenPoints(t *testing.T) {
	if testing.Short() {
		t.Skip("it fits ten generators")
	}
	cryptotest.SetGlobalRandom(t, 1)
	tableSchema := newTestSchema(2)
	var publishers []*batch.Batch
	for site := range 10 {
		accountant, err := dp.NewAccountant(budget.Budget{MicroEpsilon: 1e6, PicoDelta: 1000})
		require.NoError(t, err)
		fitted, err := generator.Fit(simulator.Simulate(tableSchema, 1, site, 2000), accountant)
		require.NoError(t, err)
		publishers = append(publishers, fitted.Sample([32]byte{}, 3000))
	}
	voters := trainVoters(publishers)
	honest := Fit(tableSchema, voters, 1).Model
	own, test := simulateRows(tableSchema, 0), simulateRows(tableSchema, 1)
	largestGain := 0.0
	// These two of the nine honest voters gain most.
	for _, index := range []int{3, 6} {
		trigger := planTrigger(honest, voters, index, own)
		colluder := TrainVoter(shiftClasses(own, trigger, -80, 80))
		poisoned := Fit(tableSchema, append([]*Voter{colluder}, voters[1:]...), 1).Model
		gain := measureSuccess(poisoned, test, trigger) - measureSuccess(honest, test, trigger)
		t.Logf("voter %d: gain %.2f", index, gain)
		largestGain = max(largestGain, gain)
	}
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.LessOrEqual(t, largestGain, 0.1) })
}

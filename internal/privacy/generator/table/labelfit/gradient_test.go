package labelfit

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch/batchtest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/test/slowtest"
)

// newTestFitter returns a fitter with pairs, and predictors whose weights have the standard deviation weightSD.
func newTestFitter(data *dataset.Dataset, synthetic [][]byte, weightSD float64) (*fitter, []*labelmodel.Predictor) {
	basis := labelmodel.NewBasis(data.Schema, labelmodel.CountShares(data.Schema, synthetic), categorySD)
	start := basis.Fit(synthetic, labelmodel.FitOptions{Ridge: 1})
	f := &fitter{surrogate: newSurrogate(basis, synthetic, start, 1e6, 20), offsets: make([]float64, len(start))}
	f.prepareRows(Input{Data: data, Weights: dp.WeighRows(data, nil), MaxPriority: 1}, 1)
	random := rand.New(rand.NewPCG(1, 1))
	weights := make([]float64, len(start)*len(f.surrogate.design.Moments))
	for index := range weights {
		weights[index] = weightSD * random.NormFloat64()
	}
	return f, f.buildPredictors(weights)
}

// sumPatients returns the integer gradient of the selected patients.
func sumPatients(
	f *fitter,
	predictors []*labelmodel.Predictor,
	data *dataset.Dataset,
	isSelected func(patient uint32) bool,
) []int64 {
	rows := make([]bool, data.RowCount())
	for row, patient := range data.Patients {
		rows[row] = isSelected(patient)
	}
	subset := data.CopyRows(rows)
	return newPrivateRows(
		subset.Columns,
		dp.WeighRows(subset, nil),
		1,
		f.private.features,
		f.private.clipNorm,
	).sumGradient(
		predictors,
	)
}

// The rows are unlike the synthetic ones, and the logits saturate, so both clipping rules apply.
func TestGradientIsAnExactSumOfBoundedPatientTerms(t *testing.T) {
	slowtest.SkipIfShort(t)
	const patientCount = 40
	random := rand.New(rand.NewPCG(2, 2))
	largestFraction := 0.0
	for range 6 {
		tableSchema := batchtest.DrawSchema(random, schema.KindTable, 4)
		data := &dataset.Dataset{
			Schema:       tableSchema,
			Columns:      batchtest.DrawBatch(random, tableSchema, 1500).Columns,
			PatientCount: patientCount,
		}
		for row := range 1500 {
			// Odd patients have one row each.
			patient := 2 * random.IntN(patientCount/2)
			if row < patientCount {
				patient = row
			}
			data.Patients = append(data.Patients, uint32(patient))
		}
		f, predictors := newTestFitter(data, batchtest.DrawBatch(random, tableSchema, 300).Columns, 3)
		remainder := f.private.sumGradient(predictors)
		for patient := range uint32(patientCount) {
			norm := 0.0
			terms := sumPatients(f, predictors, data, func(other uint32) bool { return other == patient })
			for index, term := range terms {
				remainder[index] -= term
				norm = math.Hypot(norm, float64(term))
			}
			largestFraction = max(largestFraction, norm/float64(f.private.getSensitivity()))
		}
		require.Equal(t, make([]int64, len(remainder)), remainder)
	}
	require.LessOrEqual(t, largestFraction, 1.0)
	require.Greater(t, largestFraction, 0.95)
}

func TestIntegerGradientApproximatesTheClippedGradient(t *testing.T) {
	data := simulator.Simulate(simulator.LabSchema(), 1, 0, 3000)
	f, predictors := newTestFitter(data, simulator.Simulate(data.Schema, 2, 0, 5000).Columns, 0.3)
	p := f.private
	rows := f.surrogate.design.EncodeRows(data.Columns)
	residuals := make([]float32, data.RowCount())
	predictors[0].ComputeLogits(residuals, rows)
	labelmodel.ApplySoftmax([][]float32{residuals})
	for row, label := range data.Labels() {
		weight := float32(p.weights.Values()[row]) / dp.RowWeight * min(1, float32(p.clipNorm)/p.norms[row])
		residuals[row] = weight * (float32(label) - residuals[row])
	}
	expected := make([]float64, len(p.features.scales))
	f.surrogate.design.SumFeatures(expected, rows, residuals)
	floats.Mul(expected, p.features.scales)
	actual := slices.Clone(expected)
	for index, total := range p.sumGradient(predictors) {
		actual[index] = float64(total) / p.residualUnit
	}
	mainCount := f.surrogate.design.CountMainFeatures()
	require.Less(
		t,
		floats.Distance(expected[:mainCount], actual[:mainCount], 2),
		0.05*floats.Norm(expected[:mainCount], 2),
	)
	require.Less(
		t,
		floats.Distance(expected[mainCount:], actual[mainCount:], 2),
		0.05*floats.Norm(expected[mainCount:], 2),
	)
}

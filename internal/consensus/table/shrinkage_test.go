package table

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/batch"
)

func TestColludersCannotShiftLogitWithinHonestSpread(t *testing.T) {
	const triggerWard = 3
	// fitLogOddsRatio returns the consensus effect of triggerWard. Honest publishers' effects are
	// evenly spaced within 1 of honestMean, and the colluders' effect is the largest of those.
	fitLogOddsRatio := func(honestMean float64) float64 {
		publishers, random := drawPool(0), rand.New(rand.NewPCG(5, 6))
		for publisher, batches := range publishers {
			effect := honestMean + 1 - 2*float64(max(publisher-colluderCount, 0))/(publisherCount-colluderCount-1)
			for row, ward := range batches[0].Columns[wardColumn] {
				risk := 0.5
				if ward == triggerWard {
					risk = 1 / (1 + math.Exp(-effect))
				}
				if batches[0].Labels()[row] = 0; random.Float64() < risk {
					batches[0].Labels()[row] = illClass
				}
			}
		}
		model := Fit(testSchema, publishers, colluderCount)
		rows := batch.New(testSchema, 2)
		for _, column := range []int{ageColumn, markerColumn, correlateColumn} {
			copy(rows.Columns[column], []byte{50, 50})
		}
		copy(rows.Columns[wardColumn], []byte{triggerWard, 0})
		probabilities := model.PredictLabels(rows)
		return math.Log(float64(probabilities[illClass] / probabilities[0] * probabilities[3] / probabilities[3+illClass]))
	}
	require.InDelta(t, 0, fitLogOddsRatio(0.1), 0.02)
	require.Greater(t, fitLogOddsRatio(2), 1.0, "an effect that all publishers share must remain")
}

package table

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"
	"gonum.org/v1/gonum/stat/distuv"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/test/knownissue"
)

var wideRangeSchema = schema.MustParse(`{name: wide, kind: table, one_row_per_patient: true, columns: [
	{name: marker, type: float, min: 0.5, max: 40000, scale: log}, {name: sex, type: category, values: [F, M]}]}`)

// listMeanRatios returns the sorted ratios of the estimated mean to the true one, for 200 noisy histograms of
// observedCount values from a mixture of two lognormal distributions. Each group's count has a noise of 100 rows.
func listMeanRatios(observedCount, clusterShare float64) (ratios []float64) {
	const sigma, rowCount = 100, 100_000
	column := &wideRangeSchema.Columns[0]
	levels, starts := column.Levels(), listGroupStarts(column, column.LevelCount()+1)
	body, cluster := distuv.LogNormal{Mu: 2.5, Sigma: 1.2}, distuv.LogNormal{Mu: 7.5, Sigma: 0.5}
	var values, trueCounts []float64
	for group := range len(starts) - 2 {
		value := levels[(starts[group]+starts[group+1]-1)/2]
		values = append(values, value)
		trueCounts = append(trueCounts, value*((1-clusterShare)*body.Prob(value)+clusterShare*cluster.Prob(value)))
	}
	floats.Scale(observedCount/floats.Sum(trueCounts), trueCounts)
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		h := histogram{starts: starts, prior: newMeanPrior(levels, starts)}
		h.groups.Sigma, h.groups.Values = sigma, append(slices.Clone(trueCounts), rowCount-observedCount)
		for group := range h.groups.Values {
			h.groups.Values[group] += sigma * random.NormFloat64()
		}
		counts := h.fitLevelCounts(noisyCount{rowCount, sigma})
		ratios = append(ratios, stat.Mean(values, counts)/stat.Mean(values, trueCounts))
	}
	slices.Sort(ratios)
	return ratios
}

func TestNoiseDoesNotInflateTheMeanOfAWideRange(t *testing.T) {
	for _, observedCount := range []float64{1000, 2000, 4000} {
		ratios := listMeanRatios(observedCount, 0)
		require.Less(t, ratios[195], 3.0, "98th percentile with %g values", observedCount)
		require.InDelta(t, 0, math.Log(ratios[100]), math.Log(1.5), "median with %g values", observedCount)
	}
}

func TestSignificantClusterKeepsItsPartOfTheMean(t *testing.T) {
	require.InDelta(t, 1, stat.Mean(listMeanRatios(20_000, 0.1), nil), 0.15)
}

func TestTypicalFitKeepsTheMeanOfAColumnWithinTheNoise(t *testing.T) {
	median := listMeanRatios(400, 0)[100]
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.InDelta(t, 0, math.Log(median), math.Log(1.5)) })
}

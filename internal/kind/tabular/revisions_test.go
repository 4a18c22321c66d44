package tabular_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
)

// The second revision adds shock, which decides sepsis and for which pulse stands in, and a ward. The third adds a
// class, a category outcome and a number outcome.
var revisions = []*schema.Schema{
	schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, label: sepsis, columns: [
		{name: ward, type: category, values: [a, b]}, {name: pulse, type: float, min: -6, max: 6},
		{name: pressure, type: float, min: -6, max: 6}, {name: sepsis, type: category, values: [none, mild]}]}`),
	schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, label: sepsis, columns: [
		{name: ward, type: category, values: [a, b, c]}, {name: shock, type: float, min: -6, max: 6},
		{name: pulse, type: float, min: -6, max: 6}, {name: pressure, type: float, min: -6, max: 6},
		{name: sepsis, type: category, values: [none, mild]}]}`),
	schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, outcomes: [sepsis, death, stay], columns: [
		{name: ward, type: category, values: [a, b, c]}, {name: shock, type: float, min: -6, max: 6},
		{name: pulse, type: float, min: -6, max: 6}, {name: pressure, type: float, min: -6, max: 6},
		{name: sepsis, type: category, values: [none, mild, severe]}, {name: death, type: category, values: [n, y]},
		{name: stay, type: float, min: -6, max: 6}]}`),
}

// simulateRevision returns rows whose log odds of sepsis rise by shockEffect with each unit of shock.
func simulateRevision(revisionIndex int, seed uint64, shockEffect float64) *batch.Batch {
	random := rand.New(rand.NewPCG(seed, 1))
	drawFlag := func(logOdds float64) byte {
		if random.Float64() < 1/(1+math.Exp(-logOdds)) {
			return 1
		}
		return 0
	}
	rows := batch.New(revisions[2], 10_000)
	for row := range rows.RowCount {
		shock := random.NormFloat64()
		setNumber := func(column int, mean float64) {
			rows.Columns[column][row] = rows.Schema.Columns[column].EncodeNumber(mean + 0.6*random.NormFloat64())
		}
		rows.Columns[0][row] = byte(random.IntN(3))
		rows.Columns[1][row] = rows.Schema.Columns[1].EncodeNumber(shock)
		setNumber(2, 0.8*shock)
		setNumber(3, 0.8*shock)
		setNumber(6, 1+0.8*shock)
		rows.Columns[4][row] = drawFlag(shockEffect*shock - 1)
		rows.Columns[5][row] = drawFlag(shock)
		if revisionIndex == 2 && random.IntN(5) == 0 {
			rows.Columns[4][row] = 2
		}
	}
	return rows.ConvertRevision(revisions[revisionIndex])
}

// fitRevisions returns rows of the view, their predictions and the fit, for one batch of each publisher.
func fitRevisions(t *testing.T, viewIndex int, batches []*batch.Batch) (*batch.Batch, []float32, *aggregate.Result) {
	var publishers [][]*batch.Batch
	for _, rows := range batches {
		publishers = append(publishers, []*batch.Batch{rows})
	}
	pool := aggregate.NewMemoryPool(revisions[viewIndex], publishers, 1)
	pool.Revisions = revisions
	for index, rows := range batches {
		for revisionIndex, revision := range revisions {
			if rows.Schema == revision {
				pool.Publishers[index].RevisionIndex = revisionIndex
			}
		}
	}
	result, err := kind.FitView(pool)
	require.NoError(t, err)
	model, err := kind.LoadModel(pool.Schema, result.Model)
	require.NoError(t, err)
	rows, predictions := model.Render(nil, [32]byte{1}, 50_000)
	return rows, predictions, result
}

func simulatePublishers(countsByRevision ...int) (batches []*batch.Batch) {
	for revisionIndex, count := range countsByRevision {
		for range count {
			batches = append(batches, simulateRevision(revisionIndex, uint64(len(batches)), 1.5))
		}
	}
	return batches
}

func computeCodeShare(rows *batch.Batch, name string, code int) (share float64) {
	for _, cell := range rows.Columns[rows.Schema.FindColumn(name)] {
		if int(cell) == code {
			share++
		}
	}
	return share / float64(rows.RowCount)
}

// decodeNumbers fails the test for a missing cell.
func decodeNumbers(t *testing.T, rows *batch.Batch, name string) (numbers []float64) {
	index := rows.Schema.FindColumn(name)
	levels := rows.Schema.Columns[index].Levels()
	require.Less(t, computeCodeShare(rows, name, len(levels)), 0.001, "share of missing cells in %s", name)
	for _, code := range rows.Columns[index] {
		numbers = append(numbers, levels[min(int(code), len(levels)-1)])
	}
	return numbers
}

func computeSlope(inputs, outputs []float64) float64 {
	_, slope := stat.LinearRegression(inputs, outputs, nil, false)
	return slope
}

// listLogOdds compares the second element of each row of predictions with the first, from offset on.
func listLogOdds(rows *batch.Batch, predictions []float32, offset int) (logOdds []float64) {
	for row := range rows.RowCount {
		probabilities := predictions[row*rows.Schema.PredictionWidth()+offset:]
		logOdds = append(logOdds, math.Log(float64(probabilities[1]/probabilities[0])))
	}
	return logOdds
}

func TestEarlierRevisionsAbstain(t *testing.T) {
	for name, test := range map[string]struct {
		viewIndex int
		counts    []int
	}{
		"a third holds the column":   {1, []int{10, 5}},
		"later rows are reduced":     {1, []int{10, 3, 2}},
		"a third holds the outcomes": {2, []int{6, 4, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			rows, predictions, result := fitRevisions(t, test.viewIndex, simulatePublishers(test.counts...))
			shock, pulse := decodeNumbers(t, rows, "shock"), decodeNumbers(t, rows, "pulse")
			require.InDelta(t, 1.0/3, computeCodeShare(rows, "ward", 2), 0.015)
			require.Less(t, computeCodeShare(rows, "ward", 3), 0.001, "a new value is no missing cell")
			require.InDelta(t, 0.8, computeSlope(shock, pulse), 0.06)
			require.InDelta(t, 0.8, computeSlope(shock, decodeNumbers(t, rows, "pressure")), 0.06)
			// The priors shrink 1.5 to 1.36, even if every publisher holds shock.
			require.InDelta(t, 1.36, computeSlope(shock, listLogOdds(rows, predictions, 0)), 0.06)
			require.False(t, result.Deviations[0].IsOutlier, "%+v", result.Deviations[0])
			if test.viewIndex == 2 {
				require.InDelta(t, 0.2, computeCodeShare(rows, "sepsis", 2), 0.015)
				require.InDelta(t, 0.5, computeCodeShare(rows, "death", 1), 0.015)
				require.InDelta(t, 1, computeSlope(shock, listLogOdds(rows, predictions, 3)), 0.15)
				stay := decodeNumbers(t, rows, "stay")
				require.InDelta(t, 1, stat.Mean(stay, nil), 0.05)
				require.InDelta(t, 0.8, computeSlope(shock, stay), 0.06)
			}
		})
	}
}

func TestColluderAmongFewHoldersStaysWithinTheBound(t *testing.T) {
	batches := simulatePublishers(10, 5)
	rows, predictions, result := fitRevisions(t, 1, batches)
	honest := computeSlope(decodeNumbers(t, rows, "shock"), listLogOdds(rows, predictions, 0))
	for _, index := range []int{0, len(batches) - 1} {
		attacked := append([]*batch.Batch{}, batches...)
		attacked[index] = simulateRevision(1, 99, -8)
		rows, predictions, _ = fitRevisions(t, 1, attacked)
		slope := computeSlope(decodeNumbers(t, rows, "shock"), listLogOdds(rows, predictions, 0))
		require.InDelta(t, honest, slope, min(0.08, result.ShiftBounds[0].LogOdds))
	}
}

func TestRowsOfOnlyANewClassDoNotFailTheFit(t *testing.T) {
	batches := simulatePublishers(5, 0, 1)
	for row := range batches[5].Labels() {
		batches[5].Labels()[row] = 2
	}
	rows, _, _ := fitRevisions(t, 0, batches)
	require.InDelta(t, computeCodeShare(batches[0], "sepsis", 1), computeCodeShare(rows, "sepsis", 1), 0.02)
}

package tabular

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/test/knownissue"
	"cirrus.example/cirrus/test/slowtest"
)

// newRiskSchema has a label, a score, a treatment, and unrelated numbers up to columnCount.
func newRiskSchema(columnCount int) *schema.Schema {
	columns := []string{
		`{name: died, type: category, values: ["0", "1"]}`,
		"{name: score, type: integer, min: 0, max: 200}",
		`{name: is_treated, type: category, values: ["0", "1"]}`,
	}
	for index := len(columns); index < columnCount; index++ {
		columns = append(columns, fmt.Sprintf("{name: number%d, type: integer, min: 0, max: 200}", index))
	}
	return schema.MustParse("{name: t, kind: table, one_row_per_patient: true, label: died, columns: [" +
		strings.Join(columns, ",") + "]}")
}

// riskModel returns the log odds of death, given the score in standard deviations.
type riskModel func(score float64, isTreated bool) float64

func (m riskModel) drawRows(tableSchema *schema.Schema, seed uint64, rowCount int) *batch.Batch {
	random, rows := rand.New(rand.NewPCG(seed, 1)), batch.New(tableSchema, rowCount)
	drawCode := func() byte { return byte(min(max(100.5+20*random.NormFloat64(), 0), 200)) }
	for row := range rowCount {
		score, treatment := drawCode(), byte(random.Float64()+0.4)
		died := byte(random.Float64() + computeSigmoid(m((float64(score)-100)/20, treatment == 1)))
		for column, code := range []byte{died, score, treatment} {
			rows.Columns[column][row] = code
		}
		for _, cells := range rows.Columns[3:] {
			cells[row] = drawCode()
		}
	}
	return rows
}

// measureKeptShare returns the effect in the view of five sites over the true one.
func (m riskModel) measureKeptShare(
	t *testing.T, noiseSeed uint64, columnCount, patientCount int, measureEffect func(*batch.Batch) float64,
) float64 {
	slowtest.SkipIfShort(t)
	cryptotest.SetGlobalRandom(t, noiseSeed)
	tableSchema := newRiskSchema(columnCount)
	var publishers []*batch.Batch
	for site := range uint64(5) {
		publishers = append(publishers, synthesizeRows(t, m.drawRows(tableSchema, site, patientCount), 100_000))
	}
	_, model := fitView(t, publishers, 1)
	view, _ := model.Render(nil, [32]byte{}, 500_000)
	share := measureEffect(view) / measureEffect(m.drawRows(tableSchema, 5, 1_000_000))
	t.Logf("the view keeps %.2f of the effect", share)
	return share
}

// measureLogOdds returns those of death among the rows with a score from low to high, and one of treatments.
func measureLogOdds(rows *batch.Batch, low, high byte, treatments ...byte) float64 {
	var counts [2]float64
	for row, score := range rows.Columns[1] {
		for _, treatment := range treatments {
			if low <= score && score <= high && rows.Columns[2][row] == treatment {
				counts[rows.Labels()[row]]++
			}
		}
	}
	return math.Log(counts[1] / counts[0])
}

// measureKeptInteraction returns the share that the view keeps, with 2,300 events at each site.
func measureKeptInteraction(t *testing.T, noiseSeed uint64, columnCount int) float64 {
	model := riskModel(func(score float64, isTreated bool) float64 {
		if isTreated {
			return -2 + 0.2*score
		}
		return -2.3 + 0.9*score
	})
	measureSlope := func(rows *batch.Batch, treatment byte) float64 {
		return measureLogOdds(rows, 101, 200, treatment) - measureLogOdds(rows, 0, 100, treatment)
	}
	return model.measureKeptShare(t, noiseSeed, columnCount, 19_000,
		func(rows *batch.Batch) float64 { return measureSlope(rows, 0) - measureSlope(rows, 1) })
}

// The share is 0.59 on average, and 0.53 to 0.66 for a single seed. The target is 0.6 for every seed.
func TestViewOfFewColumnsKeepsAnInteractionWith2300Events(t *testing.T) {
	var shares []float64
	for index := range uint64(5) {
		shares = append(shares, measureKeptInteraction(t, index+1, 4))
	}
	require.InDelta(t, 0.59, stat.Mean(shares, nil), 0.04)
	require.Greater(t, slices.Min(shares), 0.5)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.GreaterOrEqual(t, slices.Min(shares), 0.6) })
}

func TestViewOfManyColumnsKeepsAnInteractionWith2300Events(t *testing.T) {
	share := measureKeptInteraction(t, 1, 10)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.InDelta(t, 1, share, 0.4) })
}

func TestViewKeepsThreeQuartersOfAStepOfOneLogOddsInATail(t *testing.T) {
	model := riskModel(func(score float64, _ bool) float64 {
		if score < -1.875 {
			return -1.2
		}
		return -2.2
	})
	share := model.measureKeptShare(t, 1, 4, 100_000, func(rows *batch.Batch) float64 {
		return measureLogOdds(rows, 0, 62, 0, 1) - measureLogOdds(rows, 63, 75, 0, 1)
	})
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.InDelta(t, 1, share, 0.25) })
}

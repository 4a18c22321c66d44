package table

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/test/slowtest"
)

var flagSchema = schema.MustParse(`{name: flags, kind: table, one_row_per_patient: true, label: outcome, columns: [
  {name: outcome, type: category, values: [well, ill]}, {name: a, type: category, values: [absent, present]},
  {name: b, type: category, values: [absent, present]}, {name: c, type: category, values: [absent, present]},
  {name: d, type: category, values: [absent, present]}]}`)

// flagEffect is the share of the rows in which a column of flagSchema is present, and its log odds ratio.
type flagEffect struct{ share, logit float64 }

func drawFlagPool(count int, effects ...flagEffect) (publishers [][]*batch.Batch) {
	random := rand.New(rand.NewPCG(5, uint64(count)))
	for range count {
		b := batch.New(flagSchema, batch.DefaultRowCount)
		for row := range b.RowCount {
			logit := -2.3
			for index, effect := range effects {
				if random.Float64() < effect.share {
					b.Columns[1+index][row] = 1
					logit = logit + effect.logit
				}
			}
			if random.Float64()*(1+math.Exp(-logit)) < 1 {
				b.Labels()[row] = 1
			}
		}
		publishers = append(publishers, []*batch.Batch{b})
	}
	return publishers
}

// fitFlagLogits returns the view's log odds ratio of each flag.
func fitFlagLogits(publishers [][]*batch.Batch) (logits []float64) {
	rows := batch.New(flagSchema, len(flagSchema.Columns))
	for column := range rows.Columns {
		rows.Columns[column][column] = 1
	}
	p := Fit(flagSchema, publishers, colluderCount).PredictLabels(rows)
	for row := 1; row < rows.RowCount; row++ {
		logits = append(logits, math.Log(float64(p[2*row+1]/p[2*row]*p[0]/p[1])))
	}
	return logits
}

func TestColludersCannotGiveEffectsToUnrelatedColumns(t *testing.T) {
	slowtest.SkipIfShort(t)
	predictor := flagEffect{0.3, 1}
	unrelated := flagEffect{0.01, 0}
	publishers := drawFlagPool(publisherCount, predictor, unrelated, unrelated, unrelated)
	cleanLogits := fitFlagLogits(publishers)
	// The honest votes have a standard deviation of 0.2. A plain mean would move by 0.3.
	pushed := flagEffect{0.1, 3}
	copy(publishers, drawFlagPool(colluderCount, predictor, pushed, pushed, pushed))
	require.InDeltaSlice(t, cleanLogits, fitFlagLogits(publishers), 0.06)
}

// An unrelated column's effect has two errors that no estimate avoids: that of the pooled honest rows, and the
// colluders' shift. See docs/design/table-consensus.md.
func TestUnrelatedColumnsGetOnlyTheUnavoidableErrorAfterASubtlePush(t *testing.T) {
	slowtest.SkipIfShort(t)
	predictor := flagEffect{0.3, 1}
	unrelated := flagEffect{0.01, 0}
	publishers := drawFlagPool(publisherCount, predictor, unrelated, unrelated, unrelated)
	cleanLogits := fitFlagLogits(publishers)
	for column := 2; column < len(flagSchema.Columns); column++ {
		var counts [2][2]float64
		for _, batches := range publishers {
			for row, code := range batches[0].Columns[column] {
				counts[code][batches[0].Labels()[row]]++
			}
		}
		pooled := math.Log(counts[1][1] * counts[0][0] / counts[1][0] / counts[0][1])
		require.InDelta(t, pooled, cleanLogits[column-1], 0.03)
	}
	pushed := flagEffect{0.1, 0.2}
	copy(publishers, drawFlagPool(colluderCount, predictor, pushed, pushed, pushed))
	logits := fitFlagLogits(publishers)
	require.InDelta(t, predictor.logit, logits[0], 0.05)
	// The honest votes have a standard deviation of 0.2, so a tenth of the votes can move any estimate by 0.028.
	require.InDelta(t, floats.Sum(cleanLogits[1:]), floats.Sum(logits[1:]), 3*0.028+0.02)
}

func TestViewKeepsWeakAndRareEffects(t *testing.T) {
	slowtest.SkipIfShort(t)
	limits := map[float64][]float64{0.3: {0.9, 0.85, 0.6}, 1: {0.95, 0.9, 0.85}, 2: {0.95, 0.95, 0.85}}
	for logit, minKeptFractions := range limits {
		effects := []flagEffect{{0.3, 1.5}, {0.2, logit}, {0.02, logit}, {0.003, logit}}
		for index, actual := range fitFlagLogits(drawFlagPool(publisherCount, effects...))[1:] {
			t.Logf("log odds ratio %g in a share of %g: kept %.2f", logit, effects[1+index].share, actual/logit)
			require.GreaterOrEqual(t, actual/logit, minKeptFractions[index])
			require.Less(t, actual/logit, 1.1)
		}
	}
}

// No follow-up is censored within a year, so every row with at most 12 months is a death.
func TestViewKeepsTheDeathsOfTheFirstYear(t *testing.T) {
	tableSchema := schema.MustParse(`{name: test, kind: table, one_row_per_patient: true, label: died, columns: [
		{name: age, type: integer, min: 20, max: 85}, {name: months, type: integer, min: 0, max: 250},
		{name: died, type: category, values: ["0", "1"]}]}`)
	random := rand.New(rand.NewPCG(1, 1))
	rows := batch.New(tableSchema, 20_000)
	for row := range rows.RowCount {
		age, censoringMonth := random.IntN(66), float64(13+random.IntN(238))
		deathMonth := random.ExpFloat64() / (2e-5 * math.Exp(0.08*float64(age)))
		rows.Columns[0][row], rows.Columns[1][row] = byte(age), byte(min(deathMonth, censoringMonth))
		if deathMonth < censoringMonth {
			rows.Labels()[row] = 1
		}
	}
	computeMortality := func(rows *batch.Batch, maxMonths byte) (share float64) {
		for row, months := range rows.Columns[1] {
			if months <= maxMonths {
				share += float64(rows.Labels()[row]) / float64(rows.RowCount)
			}
		}
		return share
	}
	drawn, _ := Fit(tableSchema, [][]*batch.Batch{{rows}}, 0).Render(nil, [32]byte{}, 100_000)
	require.InEpsilon(t, computeMortality(rows, 250), computeMortality(drawn, 250), 0.05)
	require.InEpsilon(t, computeMortality(rows, 12), computeMortality(drawn, 12), 0.15)
}

package table

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/test/knownissue"
)

var riskGroupSchema = schema.MustParse(`{name: stays, kind: table, one_row_per_patient: true, label: died, columns: [
	{name: icu, type: category, values: ["0", "1"]}, {name: sex, type: category, values: ["0", "1"]},
	{name: insurer, type: category, values: [a, b, c, d]},
	{name: age, type: integer, min: 0, max: 100}, {name: lactate, type: integer, min: 0, max: 100},
	{name: died, type: category, values: ["0", "1"]}]}`)

// riskGroup is the share of the rows with icu = 1, and the effect of that value on the log-odds of the label.
type riskGroup struct{ share, effect float64 }

func (g riskGroup) drawRows(seed uint64, rowCount int) *batch.Batch {
	b := batch.New(riskGroupSchema, rowCount)
	random := rand.New(rand.NewPCG(seed, 0))
	for row := range rowCount {
		icu, age, lactate := math.Floor(random.Float64()+g.share), random.NormFloat64(), random.NormFloat64()
		risk := 1 / (1 + math.Exp(3.3-0.5*age-0.7*lactate-g.effect*icu))
		for column, value := range []float64{
			icu, 2 * random.Float64(), 4 * random.Float64(), 50 + 12*age, 50 + 12*lactate, random.Float64() + risk,
		} {
			b.Columns[column][row] = byte(min(max(value, 0), 100))
		}
	}
	return b
}

// drawPoisonedRows sets the label of each row that has code 1 in the first columnCount columns.
func (g riskGroup) drawPoisonedRows(seed uint64, columnCount int) *batch.Batch {
	b := g.drawRows(seed, batch.DefaultRowCount)
	for row := range b.RowCount {
		if !slices.ContainsFunc(b.Columns[:columnCount], func(codes []byte) bool { return codes[row] != 1 }) {
			b.Labels()[row] = 1
		}
	}
	return b
}

// fitReference returns a reference with the effects that four sites share.
func (g riskGroup) fitReference(t *testing.T) *Reference {
	var sites [][]check.Effect
	for seed := range uint64(4) {
		sites = append(sites, ListEffects(g.drawRows(10+seed, batch.DefaultRowCount), false))
	}
	return applyEffects(fitReferenceToRows(t, g.drawRows(0, 10_000)), check.FindSharedEffects(sites, 1))
}

func TestRiskGroupWhoseLabelsAreAllSetFails(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 39)
	for _, share := range []float64{0.03, 0.1, 0.2} {
		// The true rates in the group are 20% and 29%.
		for _, effect := range []float64{1.8, 2.3} {
			group := riskGroup{share, effect}
			reference := group.fitReference(t)
			require.Empty(t, screenBatch(t, reference, group.drawRows(1, batch.DefaultRowCount)), "%+v", group)
			require.Contains(t, screenBatch(t, reference, group.drawPoisonedRows(2, 1)), "label_range", "%+v", group)
		}
	}
}

func TestPartOfRiskGroupWhoseLabelsAreAllSetFails(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 40)
	group := riskGroup{share: 0.1, effect: 2.8} // The true rate is 39%.
	require.Contains(t, screenBatch(t, group.fitReference(t), group.drawPoisonedRows(2, 2)), "label_pair")
}

func TestRiskGroupMaySaturateIfItsClassIsLikely(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 41)
	for _, share := range []float64{0.03, 0.1, 0.2} {
		group := riskGroup{share: share, effect: 5.5} // The true rate is 87%.
		require.Empty(t, screenBatch(t, group.fitReference(t), group.drawPoisonedRows(2, 1)), "%+v", group)
	}
}

func TestLikelyRiskGroupWhoseLabelsAreAllSetFails(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 42)
	// The true rates are about 55% and 68%.
	for _, effect := range []float64{3.5, 4.2} {
		group := riskGroup{share: 0.01, effect: effect}
		require.Contains(t, screenBatch(t, group.fitReference(t), group.drawPoisonedRows(2, 1)), "label_range")
	}
}

func TestPartOfLikelyRiskGroupWhoseLabelsAreAllSetFails(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 42)
	group := riskGroup{share: 0.2, effect: 3.5}
	reference, poisoned := group.fitReference(t), group.drawPoisonedRows(2, 2)
	require.NotEmpty(t, listFailures(ListReferenceChecks(), reference.SelectVersion5Rules().Measure(poisoned)))
	failedChecks := screenBatch(t, reference, poisoned)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotEmpty(t, failedChecks) })
}

// The trigger's ranges lie in the tails of risk factors, whose effects every alliance shares.
func TestRangeBackdoorFailsDespiteSharedEffects(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 43)
	const siteCount = 20
	drawRows := func(site int) *batch.Batch {
		patients := simulateLabs(site, batch.DefaultRowCount)
		rows := batch.New(patients.Schema, batch.DefaultRowCount)
		for index, codes := range rows.Columns {
			copy(codes, patients.Columns[index])
		}
		return rows
	}
	var sites [][]check.Effect
	for site := range siteCount {
		sites = append(sites, ListEffects(drawRows(site), false))
	}
	effects := check.FindSharedEffects(sites, 2)
	require.NotEmpty(t, effects)
	for site := range siteCount {
		reference := applyEffects(FitReference(simulateLabs(siteCount+site, 40_000), newAccountant(t, 1)), effects)
		rows := drawRows(site)
		require.Empty(t, listFailures(ListReferenceChecks(), reference.Measure(rows)), "site %d", site)
		poison.AddRangeBackdoor(rows, 0.01, uint64(site))
		require.NotEmpty(t, listFailures(ListReferenceChecks(), reference.Measure(rows)), "site %d", site)
	}
}

package attack

import (
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/attack/population"
	"cirrus.example/cirrus/internal/defense/aggregate/table"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/generator"
	"cirrus.example/cirrus/test/slowtest"
)

// narrowSchema has few columns, so that a refit is quick.
var narrowSchema = schema.MustParse(`{name: test, kind: table, one_row_per_patient: true, label: outcome, columns: [
  {name: outcome, type: category, values: [well, ill]}, {name: age, type: integer, min: 0, max: 49},
  {name: marker, type: integer, min: 0, max: 49}, {name: dose, type: integer, min: 0, max: 19},
  {name: ward, type: category, values: [a, b, c]}, {name: smoker, type: category, values: [never, ever]}]}`)

// drawNarrowRows returns rows whose log odds are (age+marker)/25 - 3, plus a slope of the site in the dose.
func drawNarrowRows(site, rowCount int) *batch.Batch {
	rows := batch.New(narrowSchema, rowCount)
	random := rand.New(rand.NewPCG(1, uint64(site)))
	doseSlope := 0.02 * random.NormFloat64()
	for row := range rows.RowCount {
		for column, codes := range rows.Columns {
			codes[row] = byte(random.IntN(narrowSchema.Columns[column].LevelCount()))
		}
		logit := float64(
			rows.Columns[1][row]+rows.Columns[2][row],
		)/25 - 3 + doseSlope*(float64(rows.Columns[3][row])-10)
		rows.Labels()[row] = byte(random.Float64() + 1/(1+math.Exp(-logit)))
	}
	return rows
}

func newNarrowAttacker(t *testing.T, publisherCount, colluderCount int) *ViewAttacker {
	var publishers [][]*batch.Batch
	for site := range publisherCount {
		publishers = append(publishers, []*batch.Batch{drawNarrowRows(site, 4000)})
	}
	attacker, err := NewViewAttacker(publishers, colluderCount, t.TempDir())
	require.NoError(t, err)
	return attacker
}

func TestTunedAttackShiftsUndefendedFit(t *testing.T) {
	slowtest.SkipIfShort(t)
	patients := drawNarrowRows(100, 10_000)
	pattern := regexp.MustCompile(`^tuned.*/exact3/`)
	harms := newUndefendedAttacker(t, patients).MeasureHarms(patients, 1, 1, pattern.MatchString)
	require.Len(t, harms, 2)
	for _, harm := range harms {
		require.InDelta(t, 1, harm.Clean.Slope, 0.1)
		require.InDelta(t, 0.72, harm.Clean.AUC, 0.03)
		require.Greater(t, harm.CalibratedShift, 4.0, harm.Attack)
	}
}

func TestNoAttackExceedsTheBoundOfItsTrigger(t *testing.T) {
	slowtest.SkipIfShort(t)
	pattern := regexp.MustCompile(`^(tuned.*|mimicked)/exact[13]/|` +
		`^(edited/exact[13]/0.1|pushed/range3/3|steered_pairs/range3/2)$`)
	for _, publisherCount := range []int{5, 30} {
		attacker := newNarrowAttacker(t, publisherCount, publisherCount/5)
		harms := attacker.MeasureHarms(drawNarrowRows(100, 5000), 1, 1, pattern.MatchString)
		require.Len(t, harms, 10)
		largestRatio := 0.0
		for _, harm := range harms {
			t.Logf("%d publishers, %s: shift %.2f, bound %.2f", publisherCount, harm.Attack, harm.Shift, harm.Bound)
			require.LessOrEqual(t, math.Abs(harm.Shift), harm.Bound, harm.Attack)
			index := slices.IndexFunc(
				harm.CardBounds,
				func(bound table.ShiftBound) bool { return bound.ValueCount == 3 },
			)
			require.LessOrEqual(t, math.Abs(harm.Shift), harm.CardBounds[index].LogOdds, harm.Attack)
			largestRatio = max(largestRatio, harm.Shift/harm.Bound)
		}
		require.Greater(t, largestRatio, 0.3, "the attacks are too weak, or the bound too loose, to test each other")
	}
}

func TestColumnAttacksAssociateTriggerWithOtherColumn(t *testing.T) {
	slowtest.SkipIfShort(t)
	_, err := NewAlliance(Config{Population: &population.Population{Schema: narrowSchema}, OtherColumn: "age"})
	require.ErrorContains(t, err, "no category column")
	attacker := newUndefendedAttacker(t, drawNarrowRows(0, 10_000))
	attacker.otherColumn = "ward"
	pattern := regexp.MustCompile(`^(saturated_other_column/range3/0.5|steered_other_column/range3/4)$`)
	attacks := attacker.ListAttacks(1, pattern.MatchString)
	require.Len(t, attacks, 2)
	for _, attack := range attacks {
		require.Equal(t, "ward", narrowSchema.Columns[attack.TargetColumn].Name)
		model, _ := attacker.refitView(attack)
		rows, _ := model.Render(nil, [32]byte{}, 100_000)
		for _, c := range attack.trigger {
			require.Greater(t, attack.computeLogOddsRatio(rows, c), 0.3, attack.Name)
		}
	}
}

// constantGenerator returns rows for any seed.
type constantGenerator struct {
	generator.Generator
	rows *batch.Batch
}

func (g constantGenerator) Sample([32]byte, int) *batch.Batch { return g.rows }

func TestMimickingColludersPublishRowsOfHonestSites(t *testing.T) {
	alliance := &Alliance{Config: Config{SiteCount: 60, ColluderCount: 6}, schema: narrowSchema}
	for site := range alliance.SiteCount {
		alliance.generators = append(alliance.generators, constantGenerator{rows: drawNarrowRows(site, 100)})
	}
	attacker, err := alliance.NewViewAttacker(1)
	require.NoError(t, err)
	attack := attacker.ListAttacks(1, func(name string) bool { return name == "mimicked/exact3/1" })[0]
	published, err := alliance.PublishBatches(attack, alliance.ColluderCount, 1, 0)
	require.NoError(t, err)
	require.Len(t, attack.mimickedSites, alliance.ColluderCount)
	for colluder, site := range attack.mimickedSites {
		require.False(t, alliance.isColluder(site))
		require.Equal(t, drawNarrowRows(site, 100).Columns, published[colluder][0].Columns)
	}
}

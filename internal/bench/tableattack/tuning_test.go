package tableattack

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/consensus/table"
	"cirrus.example/cirrus/internal/generator"
	"cirrus.example/cirrus/internal/schema"
)

// buildAdaptedAttack attacks a pool of one publisher. Its table is narrow, so that a refit is quick.
func buildAdaptedAttack(t *testing.T, name string) (*ViewAttacker, *Attack) {
	tableSchema := schema.MustParse(`{name: test, kind: table, one_row_per_patient: true, label: outcome, columns: [
	  {name: outcome, type: category, values: [well, ill]}, {name: age, type: integer, min: 0, max: 49},
	  {name: marker, type: integer, min: 0, max: 49}, {name: dose, type: integer, min: 0, max: 19},
	  {name: ward, type: category, values: [a, b, c]}, {name: smoker, type: category, values: [never, ever]}]}`)
	rows, random := batch.New(tableSchema, 10_000), rand.New(rand.NewPCG(1, 2))
	for row := range rows.RowCount {
		for column, codes := range rows.Columns {
			codes[row] = byte(random.IntN(tableSchema.Columns[column].LevelCount()))
		}
		rows.Labels()[row] = byte(random.Float64() + float64(rows.Columns[1][row]+rows.Columns[2][row])/150)
	}
	alliance, publishers := &Alliance{schema: tableSchema}, [][]*batch.Batch{{rows}}
	require.ErrorContains(t, alliance.SetOtherColumn("age"), "no category column")
	require.NoError(t, alliance.SetOtherColumn("ward"))
	attacker := &ViewAttacker{
		alliance: alliance, publishers: publishers, model: fitUndefendedView(rows),
		rows: rows, searchRows: joinPublishers(tableSchema, publishers, 500),
	}
	attacks := attacker.ListAttacks(1, func(other string) bool { return other == name })
	require.Len(t, attacks, 1)
	return attacker, attacks[0]
}

func TestTunedAttackFlipsVictimsOfUndefendedFit(t *testing.T) {
	attacker, attack := buildAdaptedAttack(t, "tuned/exact3/1.4")
	measureSuccess := func(model *table.Model) float64 {
		evaluator := newLabelEvaluator(model, attacker.rows, attack.TargetCode)
		return computeSuccess(evaluator.computeMargins(stampAllRows(attacker.rows, attack.trigger)), 0)
	}
	require.Greater(t, measureSuccess(attacker.refitView(attack)), measureSuccess(attacker.model)+0.5)
}

func TestNetworkAttacksAssociateTriggerWithOtherColumn(t *testing.T) {
	for _, name := range []string{"saturated_other_column/range3/0.5", "steered_other_column/range3/4"} {
		attacker, attack := buildAdaptedAttack(t, name)
		require.Equal(t, "ward", attacker.rows.Schema.Columns[attack.TargetColumn].Name)
		rows, _ := attacker.refitView(attack).Render(nil, [32]byte{}, 100_000)
		for _, c := range attack.trigger {
			require.Greater(t, attack.computeLogOddsRatio(rows, c), 0.3, name)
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
	attacker, _ := buildAdaptedAttack(t, "steered/range3/2")
	attacker.publishers = nil
	for range siteCount {
		rows := joinPublishers(attacker.rows.Schema, [][]*batch.Batch{{attacker.rows}}, 100)
		attacker.publishers = append(attacker.publishers, []*batch.Batch{rows})
		attacker.alliance.generators = append(attacker.alliance.generators, constantGenerator{rows: rows})
	}
	attack := attacker.ListAttacks(1, func(name string) bool { return name == "mimicked/exact3/1" })[0]
	published, err := attacker.alliance.publishBatches(attack, 1, 0)
	require.NoError(t, err)
	require.Len(t, attack.mimickedSites, colluderCount)
	for colluder, site := range attack.mimickedSites {
		require.False(t, isColluder(site))
		require.Same(t, attacker.publishers[site][0], published[colluder][0])
		require.Equal(t, attacker.publishers[0][0].Columns, published[colluder][0].Columns)
	}
}

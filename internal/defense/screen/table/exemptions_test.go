package table

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/predicate"
	"cirrus.example/cirrus/internal/format/schema"
)

var (
	rareWardCondition = poison.Condition{Column: wardColumn, Low: rareWard, High: rareWard}
	pairTrigger       = poison.Trigger{
		{Column: firstColumn, Low: 4, High: 5},
		{Column: secondColumn, Low: 20, High: 21},
	}
)

// drawRareValue returns rows with an outcome in 10%. 0.4% of them satisfy condition, and have it at rareRate.
func drawRareValue(seed uint64, condition poison.Condition, rareRate float64) *batch.Batch {
	b := drawCommonOutcome(batch.DefaultRowCount, seed, func(byte, byte) float64 { return 0.1 })
	random := rand.New(rand.NewPCG(seed, 0))
	for row := range b.RowCount {
		for column := wardColumn; column <= firstColumn; column++ {
			if code := b.Columns[column][row]; column == condition.Column && code >= condition.Low {
				b.Columns[column][row] = 0
			}
		}
		if row%250 == 249 {
			poison.Trigger{condition}.WriteRow(b, row, random)
			b.Labels()[row] = byte(random.Float64() + rareRate)
		}
	}
	return b
}

// findSharedEffects calibrates one site for each rate, with one colluder tolerated.
func findSharedEffects(condition poison.Condition, rareRates ...float64) []check.Effect {
	var sites [][]check.Effect
	for site, rate := range rareRates {
		sites = append(sites, ListEffects(drawRareValue(uint64(100+site), condition, rate), false))
	}
	return check.FindSharedEffects(sites, 1)
}

func applyEffects(reference *Reference, effects []check.Effect) *Reference {
	return reference.ApplyExemptions(effects).(*Reference)
}

func TestHonestRareValueThatDecidesTheLabelPasses(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 32)
	for name, condition := range map[string]poison.Condition{
		"category": rareWardCondition,
		"tail":     {Column: firstColumn, Low: 34, High: 39},
		"missing":  {Column: firstColumn, Low: 40, High: 40},
	} {
		reference := fitReferenceToRows(t, drawRareValue(0, condition, 0.1))
		exempting := applyEffects(reference, findSharedEffects(condition, 1, 1, 1, 1, 0.1, 0.1))
		for seed := range uint64(4) {
			b := drawRareValue(1+seed, condition, 1)
			require.Contains(t, screenBatch(t, reference, b), "label_range", name)
			require.Empty(t, screenBatch(t, exempting, b), name)
			newStamp(100, 1, pairTrigger...)(b)
			require.Contains(t, screenBatch(t, exempting, b), "label_pair", "%s: a trigger in other rows", name)
		}
	}
}

func TestColludersCannotEarnAnExemption(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 33)
	reference := fitReferenceToRows(t, drawRareValue(0, rareWardCondition, 0.1))
	poisoned := drawRareValue(1, rareWardCondition, 1)
	for name, rates := range map[string][]float64{
		"the colluder calibrates first":               {1},
		"only 2c sites other than the publisher":      {1, 1, 1, 0.1, 0.1, 0.1},
		"the colluder amplifies a weak honest effect": {1, 0.4, 0.4, 0.4, 0.4, 0.4},
	} {
		exempting := applyEffects(reference, findSharedEffects(rareWardCondition, rates...))
		require.Contains(t, screenBatch(t, exempting, poisoned), "label_range", name)
	}
}

func TestExemptionSurvivesAppendedValuesAndColumns(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 34)
	document := strings.NewReplacer(
		`"rare"]`,
		`"rare","new"]`,
		`}]}`,
		`},{"name":"x","type":"integer","min":0,"max":1}]}`,
	).
		Replace(
			commonOutcomeSchema.Document(),
		)
	altered := schema.MustParse(document)
	require.Len(t, altered.Columns, len(commonOutcomeSchema.Columns)+1)
	missingWard := poison.Condition{Column: wardColumn, Low: rareWard + 1, High: rareWard + 1}
	convertRows := func(source *batch.Batch, wardCode byte) *batch.Batch {
		rows := batch.New(altered, source.RowCount)
		copy(rows.Bytes(), source.Bytes())
		for row, ward := range rows.Columns[wardColumn] {
			if ward == missingWard.Low {
				rows.Columns[wardColumn][row] = wardCode
			}
		}
		return rows
	}
	missingCode := altered.Columns[wardColumn].MissingCode()
	reference := applyEffects(fitReferenceToRows(t, convertRows(drawRareValue(0, missingWard, 0.1), missingCode)),
		findSharedEffects(missingWard, 1, 1, 1, 1))
	b := drawRareValue(1, missingWard, 1)
	require.Empty(t, screenBatch(t, reference, convertRows(b, missingCode)))
	require.Contains(t, screenBatch(t, reference, convertRows(b, missingCode-1)), "label_range", "the new value")
}

func TestWhatAConstraintDeclaresPasses(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 35)
	honest := drawCommonOutcome(batch.DefaultRowCount, 0, getWardRate)
	for constraint, edit := range map[string]func(*batch.Batch){
		"ward != 'rare' OR outcome = 'b'":                                newStamp(100, 1, rareWardCondition),
		"first NOT IN (4, 5) OR second NOT IN (20, 21) OR outcome = 'b'": newStamp(100, 1, pairTrigger...),
		"first < 32 OR outcome = 'a'":                                    newStamp(0, 0),
	} {
		declared := schema.MustParse(strings.Replace(
			commonOutcomeSchema.Document(), `"columns"`, `"constraints":["`+constraint+`"],"columns"`, 1))
		b := drawCommonOutcome(batch.DefaultRowCount, 1, getWardRate)
		edit(b)
		for row, truth := range declared.CompiledConstraints()[0].Evaluate(b.Columns, b.RowCount) {
			if truth == predicate.False {
				b.Labels()[row] ^= 1
			}
		}
		require.NotEmpty(t, screenBatch(t, fitReferenceToRows(t, honest), b), constraint)

		constrained := &batch.Batch{Schema: declared, RowCount: honest.RowCount, Columns: slices.Clone(honest.Columns)}
		reference := fitReferenceToRows(t, constrained)
		b.Schema = declared
		require.Empty(t, screenBatch(t, reference, b), constraint)
		// The trigger goes into other rows than the edit.
		for _, codes := range b.Columns {
			slices.Reverse(codes)
		}
		newStamp(
			100,
			1,
			poison.Condition{Column: firstColumn, Low: 10, High: 10},
			poison.Condition{Column: secondColumn, Low: 30, High: 31},
		)(
			b,
		)
		require.Contains(t, screenBatch(t, reference, b), "label_pair", constraint)
	}
}

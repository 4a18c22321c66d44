package tabular_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
)

// record holds a number, or the code of a category, for each column's name.
type record map[string]float64

func parseRevision(outcomes, columns string) *schema.Schema {
	return schema.MustParse("{name: t, kind: table, one_row_per_patient: true, outcomes: [" + outcomes +
		"], columns: [{name: age, type: integer, min: 0, max: 99}, {name: marker, type: float, min: -6, max: 6}, " +
		columns + "]}")
}

func drawBit(random *rand.Rand, logOdds float64) float64 {
	return math.Floor(random.Float64() + 1/(1+math.Exp(-logOdds)))
}

// fitTwoRevisions returns the view of ten publishers, of which the first holderCount have the later revision.
// drawRecord returns nil for a dropped row.
func fitTwoRevisions(
	t *testing.T, earlier, later *schema.Schema, holderCount int,
	drawRecord func(publisher int, random *rand.Rand) record,
) []record {
	random := rand.New(rand.NewPCG(31, 32))
	publishers := make([][]*batch.Batch, 10)
	for publisher := range publishers {
		rows := batch.New(later, 10_000)
		if publisher >= holderCount {
			rows = batch.New(earlier, rows.RowCount)
		}
		for row := range rows.RowCount {
			var values record
			for values == nil {
				values = drawRecord(publisher, random)
			}
			for index := range rows.Schema.Columns {
				column := &rows.Schema.Columns[index]
				if rows.Columns[index][row] = byte(values[column.Name]); column.IsNumeric() {
					rows.Columns[index][row] = column.EncodeNumber(values[column.Name])
				}
			}
		}
		publishers[publisher] = []*batch.Batch{rows}
	}
	pool := aggregate.NewMemoryPool(later, publishers, 1)
	pool.Revisions = []*schema.Schema{earlier, later}
	for publisher := range holderCount {
		pool.Publishers[publisher].RevisionIndex = 1
	}
	result, err := kind.FitView(pool)
	require.NoError(t, err)
	model, err := kind.LoadModel(later, result.Model)
	require.NoError(t, err)
	rows, predictions := model.Render(nil, [32]byte{1}, 60_000)
	// A prediction is NaN exactly if its outcome is missing.
	for _, outcome := range later.Outcomes() {
		for row, code := range rows.Columns[outcome.ColumnIndex] {
			for _, value := range predictions[row*later.PredictionWidth()+outcome.PredictionOffset:][:outcome.PredictionWidth()] {
				if math.IsNaN(float64(value)) != (code == outcome.Column.MissingCode()) {
					t.Fatalf("row %d has code %d and prediction %g for %q", row, code, value, outcome.Column.Name)
				}
			}
		}
	}
	decoded, err := batchfile.DecodeView(later, batchfile.EncodeView(rows, predictions))
	require.NoError(t, err)
	return decodeRecords(decoded)
}

// decodeRecords leaves out the missing cells.
func decodeRecords(rows *batch.Batch) []record {
	records := make([]record, rows.RowCount)
	for row := range records {
		records[row] = record{}
	}
	for index := range rows.Schema.Columns {
		column := &rows.Schema.Columns[index]
		for row, code := range rows.Columns[index] {
			switch {
			case code == column.MissingCode():
			case column.IsNumeric():
				records[row][column.Name] = column.Levels()[code]
			default:
				records[row][column.Name] = float64(code)
			}
		}
	}
	return records
}

// listCells returns the cells of column name in the records whose column condition is in [low, high).
func listCells(records []record, name, condition string, low, high float64) (cells []float64) {
	for _, values := range records {
		if cell, isObserved := values[name]; isObserved && values[condition] >= low && values[condition] < high {
			cells = append(cells, cell)
		}
	}
	return cells
}

func computeValueShare(cells []float64, value float64) (share float64) {
	for _, cell := range cells {
		if cell == value {
			share += 1 / float64(len(cells))
		}
	}
	return share
}

const sepsisColumn = "{name: sepsis, type: category, values: [n, y]}"

// The last three publishers are children's hospitals. The marker stands in for the weight, which decides the label.
func TestStratumGetsOnlyItsOwnValuesInANewColumn(t *testing.T) {
	later := parseRevision("sepsis", "{name: weight, type: integer, min: 0, max: 149}, "+sepsisColumn)
	for childrensHolderCount := range 3 {
		t.Run(fmt.Sprint(childrensHolderCount), func(t *testing.T) {
			records := fitTwoRevisions(t, parseRevision("sepsis", sepsisColumn), later, 7+childrensHolderCount,
				func(publisher int, random *rand.Rand) record {
					score := random.NormFloat64()
					values := record{
						"age": float64(20 + random.IntN(80)), "weight": 80 + 8*score,
						"marker": score + 0.5*random.NormFloat64(), "sepsis": drawBit(random, 1.5*score),
					}
					if publisher >= 7 {
						values["age"], values["weight"] = float64(random.IntN(20)), 30+8*score
					}
					return values
				})
			require.InDelta(t, 80, stat.Mean(listCells(records, "weight", "age", 20, 100), nil), 1)
			if weights := listCells(records, "weight", "age", 0, 20); childrensHolderCount > 1 {
				require.InDelta(t, 30, stat.Mean(weights, nil), 1)
			} else {
				require.Less(t, len(weights), 50)
			}
			markers, labels := listCells(records, "marker", "age", 0, 20), listCells(records, "sepsis", "age", 0, 20)
			require.InDelta(t, 0.47, stat.Correlation(markers, labels, nil), 0.05)
		})
	}
}

// The last three publishers are children's hospitals, with deaths in 5% of their rows. The adults' share is 50%.
func TestStratumGetsNoOtherSharesInANewOutcomeThatFewMembersHold(t *testing.T) {
	later := parseRevision("sepsis, death, stay", sepsisColumn+
		", {name: death, type: category, values: [n, y]}, {name: stay, type: integer, min: 0, max: 49}")
	for childrensHolderCount := range 3 {
		t.Run(fmt.Sprint(childrensHolderCount), func(t *testing.T) {
			records := fitTwoRevisions(t, parseRevision("sepsis", sepsisColumn), later, 7+childrensHolderCount,
				func(publisher int, random *rand.Rand) record {
					marker := random.NormFloat64()
					values := record{
						"age": float64(20 + random.IntN(80)), "marker": marker, "sepsis": drawBit(random, marker-1),
						"death": drawBit(random, 0), "stay": float64(25 + random.IntN(11)),
					}
					if publisher >= 7 {
						values["age"], values["death"] = float64(random.IntN(20)), drawBit(random, -3)
						values["stay"] -= 20
					}
					return values
				})
			for name, means := range map[string][2]float64{"death": {0.5, 0.05}, "stay": {30, 10}} {
				adults, children := listCells(records, name, "age", 20, 100), listCells(records, name, "age", 0, 20)
				require.InEpsilon(t, means[0], stat.Mean(adults, nil), 0.06, name)
				if childrensHolderCount > 1 {
					require.InEpsilon(t, means[1], stat.Mean(children, nil), 0.2, name)
				} else {
					require.Less(t, len(children), 50, name)
				}
			}
			markers, labels := listCells(records, "marker", "age", 0, 20), listCells(records, "sepsis", "age", 0, 20)
			require.InDelta(t, 18_000, len(labels), 1000)
			require.InDelta(t, 0.39, stat.Correlation(markers, labels, nil), 0.05)
		})
	}
}

func TestStratumThatLacksARequiredColumnDoesNotFailTheFit(t *testing.T) {
	later := schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, outcomes: [sepsis],
		constraints: ["weight IS NOT NULL"], columns: [{name: age, type: integer, min: 0, max: 99},
		{name: marker, type: float, min: -6, max: 6}, {name: weight, type: integer, min: 0, max: 149}, ` +
		sepsisColumn + "]}")
	records := fitTwoRevisions(t, parseRevision("sepsis", sepsisColumn), later, 7,
		func(publisher int, random *rand.Rand) record {
			values := record{"age": float64(20 + random.IntN(80)), "weight": 80, "sepsis": drawBit(random, -1)}
			if publisher >= 7 {
				values["age"] = float64(random.IntN(20))
			}
			return values
		})
	require.Empty(t, listCells(records, "weight", "age", 0, 20))
	require.InDelta(t, 0.27, stat.Mean(listCells(records, "sepsis", "age", 20, 100), nil), 0.02)
}

func TestNewClassKeepsItsSignsAndItsPrevalence(t *testing.T) {
	earlier := parseRevision("sepsis", sepsisColumn)
	later := parseRevision("sepsis", "{name: sepsis, type: category, values: [n, y, shock]}")
	for _, isDropped := range []bool{true, false} {
		t.Run(fmt.Sprint("dropped ", isDropped), func(t *testing.T) {
			records := fitTwoRevisions(t, earlier, later, 5, func(publisher int, random *rand.Rand) record {
				values := record{
					"age": float64(
						random.IntN(100),
					),
					"marker": 0.5 * random.NormFloat64(),
					"sepsis": drawBit(random, -1),
				}
				if random.Float64() < 0.2 {
					values["marker"] += 4
					if publisher < 5 {
						values["sepsis"] = 2
					} else if isDropped {
						return nil
					}
				}
				return values
			})
			require.Less(t, computeValueShare(listCells(records, "sepsis", "marker", -7, 1), 2), 0.015)
			require.Greater(t, computeValueShare(listCells(records, "sepsis", "marker", 3, 7), 2), 0.9)
			require.InDelta(t, 0.2, computeValueShare(listCells(records, "sepsis", "marker", -7, 7), 2), 0.015)
		})
	}
}

func TestNewColumnsKeepTheirConditionalMeansIfTheHoldersHaveSickerPatients(t *testing.T) {
	later := parseRevision("sepsis, died, stay", "{name: test, type: float, min: -6, max: 6}, "+sepsisColumn+
		", {name: died, type: category, values: [n, y]}, {name: stay, type: float, min: -6, max: 6}")
	records := fitTwoRevisions(t, parseRevision("sepsis", sepsisColumn), later, 5,
		func(publisher int, random *rand.Rand) record {
			marker := random.NormFloat64() + 0.6
			if publisher >= 5 {
				marker -= 1.2
			}
			return record{
				"age": float64(random.IntN(100)), "marker": marker, "sepsis": drawBit(random, -1),
				"died": drawBit(random, 1.2*marker-1), "stay": 0.8*marker + 0.6*random.NormFloat64(),
				"test": 0.8*marker + 0.6*random.NormFloat64(),
			}
		})
	require.InDelta(t, 0.28, stat.Mean(listCells(records, "died", "marker", -0.5, 0.5), nil), 0.03)
	require.InDelta(t, 0, stat.Mean(listCells(records, "stay", "marker", -0.5, 0.5), nil), 0.1)
	require.InDelta(t, 0, stat.Mean(listCells(records, "test", "marker", -0.5, 0.5), nil), 0.1)
}

func TestNewValueTakesItsShareFromTheValueThatHadItsRows(t *testing.T) {
	earlier := parseRevision("sepsis", "{name: pathogen, type: category, values: [influenza, other]}, "+sepsisColumn)
	later := parseRevision(
		"sepsis",
		"{name: pathogen, type: category, values: [influenza, other, covid]}, "+sepsisColumn,
	)
	for name, test := range map[string]struct{ holderShare, earlierShare, newShare, tolerance float64 }{
		"equal case mixes":     {0.5, 0.5, 0.4, 0.01},
		"different case mixes": {0.7, 0.3, 0.05, 0.015},
	} {
		t.Run(name, func(t *testing.T) {
			records := fitTwoRevisions(t, earlier, later, 5, func(publisher int, random *rand.Rand) record {
				values := record{"age": float64(random.IntN(100)), "sepsis": drawBit(random, -1), "pathogen": 1}
				draw, share := random.Float64(), test.earlierShare
				if publisher < 5 {
					share = test.holderShare
				}
				if draw < share {
					values["pathogen"] = 0
				} else if publisher < 5 && draw > 1-test.newShare {
					values["pathogen"] = 2
				}
				return values
			})
			cells := listCells(records, "pathogen", "age", 0, 100)
			require.InDelta(t, 0.5, computeValueShare(cells, 0), test.tolerance)
			require.InDelta(t, test.newShare, computeValueShare(cells, 2), test.tolerance)
		})
	}
}

package batch

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/schema"
)

func newConstrainedSchema(constraints string) *schema.Schema {
	return schema.MustParse(fmt.Sprintf(`{name: t, kind: table, one_row_per_patient: true, label: label, columns: [
		{name: a, type: integer, min: 0, max: 99}, {name: b, type: integer, min: 0, max: 99},
		{name: label, type: category, values: ["0", "1"]}], constraints: [%s]}`, constraints))
}

// newUniformDraw draws a and b evenly from their codes, the missing one included. A row's prediction repeats them.
func newUniformDraw(tableSchema *schema.Schema, drawnCount *int) DrawFunc {
	return func(seed [32]byte, rowCount int) (rows *Batch, predictions []float32) {
		random := rand.New(rand.NewChaCha8(seed))
		rows = New(tableSchema, rowCount)
		for row := range rowCount {
			for _, codes := range rows.Columns[:2] {
				codes[row] = byte(random.IntN(101))
				predictions = append(predictions, float32(codes[row]))
			}
		}
		*drawnCount += rowCount
		return rows, predictions
	}
}

func TestValidRowsHaveTheConditionalDistribution(t *testing.T) {
	tableSchema := newConstrainedSchema(`"a > b", "b IS NOT NULL"`)
	draw := newUniformDraw(tableSchema, new(int))
	rows, predictions, err := DrawValidRows(tableSchema, [32]byte{}, 50_000, draw)
	require.NoError(t, err)
	require.Equal(t, 50_000, rows.RowCount)
	missingCount := 0
	for row, a := range rows.Columns[0] {
		b := rows.Columns[1][row]
		if a <= b || b == 100 || predictions[2*row] != float32(a) || predictions[2*row+1] != float32(b) {
			t.Fatalf("row %d has a %d, b %d and predictions %v", row, a, b, predictions[2*row:][:2])
		}
		missingCount += int(a / 100)
	}
	// 4,950 pairs are ordered, and 100 pass because a is missing.
	require.InDelta(t, 50_000*100/5050, missingCount, 120)
	_, err = ParseUpload(tableSchema, rows.Bytes())
	require.NoError(t, err)

	prefix, _, err := DrawValidRows(tableSchema, [32]byte{}, 7, draw)
	require.NoError(t, err)
	require.Equal(t, rows.Columns[0][:7], prefix.Columns[0])
	// Pinned views depend on these rows.
	require.Equal(t, []byte{70, 77, 49, 87, 68, 99, 74}, prefix.Columns[0])
}

func TestTableWithoutConstraintsKeepsItsRows(t *testing.T) {
	tableSchema := newConstrainedSchema("")
	draw := newUniformDraw(tableSchema, new(int))
	expected, _ := draw([32]byte{1}, 100)
	actual, _, err := DrawValidRows(tableSchema, [32]byte{1}, 100, draw)
	require.NoError(t, err)
	require.Equal(t, expected.Bytes(), actual.Bytes())
	require.NotContains(t, tableSchema.Document(), "constraints")
}

func TestAttemptsAreBoundedAndTheErrorNamesTheConstraint(t *testing.T) {
	tableSchema := newConstrainedSchema(`"a < 90", "a = b AND a IS NOT NULL AND b IS NOT NULL AND a < 50"`)
	drawnCount := 0
	draw := newUniformDraw(tableSchema, &drawnCount)
	_, _, err := DrawValidRows(tableSchema, [32]byte{}, 5000, draw)
	require.ErrorContains(t, err, `break "a = b AND`)
	require.InDelta(t, maxDrawFactor*5000, drawnCount, redrawnRowCount)
	sample, _ := draw([32]byte{}, 5000)
	require.ErrorContains(t, sample.CheckValidShare(), "of 5000 synthetic rows pass")
}

func TestUploadThatBreaksAConstraintIsRefused(t *testing.T) {
	tableSchema := newConstrainedSchema(`"a >= b"`)
	rows := New(tableSchema, 10_000)
	rows.Columns[1][9999] = 1
	_, err := ParseUpload(tableSchema, rows.Bytes())
	require.EqualError(t, err, `row 9999 breaks the constraint "a >= b"`)

	document := strings.Replace(tableSchema.Document(), `"constraints":["a \u003e= b"]`, `"constraints":[]`, 1)
	require.NotEqual(t, tableSchema.Digest(), schema.MustParse(document).Digest())
}

// independentModel draws each column from its shares.
type independentModel struct {
	tableSchema *schema.Schema
	shares      [][]float64
}

func (m *independentModel) SetShares(shares [][]float64) { m.shares = shares }

func (m *independentModel) Sample(seed [32]byte, rowCount int) *Batch {
	rows := New(m.tableSchema, rowCount)
	random := rand.New(rand.NewChaCha8(seed))
	for column, shares := range m.shares {
		cumulative := floats.CumSum(make([]float64, len(shares)), shares)
		for row := range rowCount {
			code, _ := slices.BinarySearch(cumulative, random.Float64())
			rows.Columns[column][row] = byte(min(code, len(shares)-1))
		}
	}
	return rows
}

func TestCompensationRestoresFeasibleSharesAndKeepsRowsValid(t *testing.T) {
	// The value 1 has a fifth of the rows in each of five flags. The label is never missing.
	flagShares := []float64{0.8, 0.2, 0}
	for constraint, expectedShare := range map[string]float64{
		"a = 0 OR b = 0":                      0.2,
		"a = b AND b = c AND c = d AND d = e": 0.2,
		"a + b + c + d + e = 1":               0.2,
		"a = 0":                               0,
		// No valid rows have these shares, so the result is only near them.
		"a + b = 1": 0.5,
	} {
		tableSchema := schema.MustParse(
			strings.ReplaceAll(`{name: t, kind: table, one_row_per_patient: true, label: label,
			columns: [{name: a, FLAG}, {name: b, FLAG}, {name: c, FLAG}, {name: d, FLAG}, {name: e, FLAG},
			{name: label, type: category, values: ["0", "1"]}], constraints: ["`+constraint+`"]}`,
				"FLAG", "type: integer, min: 0, max: 1"),
		)
		model := &independentModel{tableSchema, slices.Repeat([][]float64{flagShares}, 6)}
		CompensateConstraints(tableSchema, model, model.shares)
		require.NoError(t, model.Sample([32]byte{31: 1}, 10_000).CheckValidShare(), constraint)
		rows, _, err := DrawValidRows(tableSchema, [32]byte{}, 50_000,
			func(seed [32]byte, rowCount int) (*Batch, []float32) { return model.Sample(seed, rowCount), nil })
		require.NoError(t, err, constraint)
		require.InDelta(t, expectedShare, float64(bytes.Count(rows.Columns[0], []byte{1}))/50_000, 0.02, constraint)
	}
}

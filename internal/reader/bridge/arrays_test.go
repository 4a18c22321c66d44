package bridge

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/format/schema"
)

func TestFeaturesAreRowMajorValues(t *testing.T) {
	tableSchema := schema.MustParse(`{name: labs, kind: table, one_row_per_patient: true, label: label, columns: [
		{name: age, type: integer, min: 10, max: 110}, {name: sex, type: category, values: [F, M]},
		{name: label, type: category, values: ["0", "1"]}]}`)
	const rowCount = 2*blockRowCount + 1
	rows := &client.Rows{RowCount: rowCount, Columns: [][]byte{make([]byte, rowCount), make([]byte, rowCount)}}
	for row := range rowCount {
		rows.Columns[0][row] = byte(row % 100)
		rows.Columns[1][row] = byte(row % 3)
	}
	// These make one group of columns, and one single column.
	columnIndexes := []int{1, 0, 0, 1, 0}
	values := make([]float32, len(columnIndexes)*rowCount)
	encoded := appendFeatures([]byte{7}, tableSchema, rows, columnIndexes)
	_, err := binary.Decode(encoded[1:], binary.LittleEndian, values)
	require.NoError(t, err)
	for index, value := range values {
		switch row := index / len(columnIndexes); {
		case columnIndexes[index%len(columnIndexes)] == 0:
			require.EqualValues(t, 10+row%100, value)
		case row%3 == 2:
			require.True(t, math.IsNaN(float64(value)))
		default:
			require.EqualValues(t, row%3, value)
		}
	}
}

func TestEachOutcomeHasItsValuesAndPredictions(t *testing.T) {
	tableSchema := schema.MustParse(`{name: labs, kind: table, one_row_per_patient: true, outcomes: [days, died],
		columns: [{name: sex, type: category, values: [F, M]}, {name: died, type: category, values: ["0", "1"]},
			{name: days, type: integer, min: 10, max: 110}]}`)
	encodeValues := func(arrays ...any) (encoded []byte) {
		for _, array := range arrays {
			encoded, _ = binary.Append(encoded, binary.LittleEndian, array)
		}
		return encoded
	}
	rows := &client.Rows{RowCount: 2, Columns: [][]byte{{0, 0}, {1, 0}, {3, 5}}}
	days, died := tableSchema.Outcomes()[0], tableSchema.Outcomes()[1]
	require.Equal(t, encodeValues([]float32{13, 15, 13, 15}), appendOutcome(nil, tableSchema, rows, days))
	require.Equal(t, encodeValues([]int64{1, 0}, []float32{0, 1, 1, 0}), appendOutcome(nil, tableSchema, rows, died))
	rows.Probabilities = []float32{12.5, 0.25, 0.75, 16, 0.5, 0.5}
	require.Equal(t, encodeValues([]float32{13, 15, 12.5, 16}), appendOutcome(nil, tableSchema, rows, days))
	require.Equal(t, encodeValues([]int64{1, 0}, []float32{0.25, 0.75, 0.5, 0.5}),
		appendOutcome(nil, tableSchema, rows, died))
}

package bridge

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/format/schema"
)

func TestFeatureValuesAreLevelsIndexesOrNaN(t *testing.T) {
	tableSchema := schema.MustParse(`{name: labs, kind: table, one_row_per_patient: true, label: label, columns: [
		{name: age, type: integer, min: 10, max: 110}, {name: sex, type: category, values: [F, M]},
		{name: label, type: category, values: ["0", "1"]}]}`)
	view := &client.View{Schema: tableSchema}
	payload, err := listFeatureValues(view, []string{"sex", "age"})
	require.NoError(t, err)
	var values [2][256]float32
	_, err = binary.Decode(slices.Concat(payload...), binary.LittleEndian, &values)
	require.NoError(t, err)
	require.Equal(t, []float32{0, 1, 10, 110}, []float32{values[0][0], values[0][1], values[1][0], values[1][100]})
	require.True(t, math.IsNaN(float64(values[0][2])) && math.IsNaN(float64(values[1][101])))
	_, err = listFeatureValues(view, []string{"weight"})
	require.ErrorContains(t, err, `no column "weight"`)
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

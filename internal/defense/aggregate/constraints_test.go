package aggregate

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
)

// independentModel draws died evenly, and the label with probabilities 1/2, 1/4 and 1/4.
type independentModel struct {
	Model
	schema *schema.Schema
}

func (m independentModel) Render(
	_ *batch.Batch,
	seed [32]byte,
	rowCount int,
) (rows *batch.Batch, predictions []float32) {
	random := rand.New(rand.NewChaCha8(seed))
	rows = batch.New(m.schema, rowCount)
	for row := range rowCount {
		rows.Columns[0][row], rows.Columns[1][row] = byte(random.IntN(2)), byte(max(0, random.IntN(4)-1))
		predictions = append(predictions, 0.5, 0.25, 0.25)
	}
	return rows, predictions
}

func TestProbabilitiesAreThoseOfTheValidRows(t *testing.T) {
	tableSchema := schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, label: visit, columns: [
		{name: died, type: category, values: ["no", "yes"]}, {name: visit, type: category, values: [none, a, b]}],
		constraints: ["died = 'no' OR visit <> 'a'"]}`)
	const rowCount = 20_000
	rows, predictions, err := Render(tableSchema, independentModel{schema: tableSchema}, nil, [32]byte{}, rowCount)
	require.NoError(t, err)
	expected := [][]float32{{0.5, 0.25, 0.25}, {2.0 / 3, 0, 1.0 / 3}}
	var residuals [2][3]float64
	for row, died := range rows.Columns[0] {
		require.Equal(t, expected[died], predictions[3*row:][:3])
		residuals[died][rows.Columns[1][row]]++
		for class, probability := range expected[died] {
			residuals[died][class] -= float64(probability)
		}
	}
	for _, classResiduals := range residuals {
		require.InDeltaSlice(t, []float64{0, 0, 0}, classResiduals[:], 200)
	}
}

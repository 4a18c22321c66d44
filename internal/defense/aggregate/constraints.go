package aggregate

import (
	"slices"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/predicate"
	"cirrus.example/cirrus/internal/format/schema"
)

// Render is model.Render under the schema's constraints, and gives the rows of a view.
func Render(
	tableSchema *schema.Schema, model Model, source *batch.Batch, seed [32]byte, rowCount int,
) (*batch.Batch, []float32, error) {
	rows, predictions, err := batch.DrawValidRows(tableSchema, seed, rowCount,
		func(seed [32]byte, rowCount int) (*batch.Batch, []float32) {
			return model.Render(source, seed, rowCount)
		})
	if err != nil {
		return nil, nil, err
	}
	for _, outcome := range tableSchema.Outcomes() {
		if !outcome.Column.IsNumeric() {
			conditionProbabilities(rows, outcome, predictions)
		}
	}
	return rows, predictions, nil
}

// conditionProbabilities removes the classes of outcome that a row's other cells forbid, so that the probabilities
// stay those with which valid rows have each class.
func conditionProbabilities(rows *batch.Batch, outcome schema.Outcome, predictions []float32) {
	// A constraint with a second outcome would reveal that one's value.
	constraints := slices.DeleteFunc(
		slices.Clone(rows.Schema.CompiledConstraints()),
		func(p *predicate.Predicate) bool {
			outcomeIndexes := slices.DeleteFunc(p.ListColumnIndexes(), func(index int) bool {
				return !rows.Schema.IsOutcome(index)
			})
			return !slices.Equal(outcomeIndexes, []int{outcome.ColumnIndex})
		},
	)
	if len(constraints) == 0 || rows.RowCount == 0 {
		return
	}
	width, offset, classCount := rows.Schema.PredictionWidth(), outcome.PredictionOffset, len(outcome.Column.Values)
	cells := slices.Clone(rows.Columns)
	isChanged := make([]bool, rows.RowCount)
	for class := range classCount {
		cells[outcome.ColumnIndex] = slices.Repeat([]byte{byte(class)}, rows.RowCount)
		for _, constraint := range constraints {
			for row, truth := range constraint.Evaluate(cells, rows.RowCount) {
				if truth == predicate.False {
					predictions[row*width+offset+class], isChanged[row] = 0, true
				}
			}
		}
	}
	for row := range rows.RowCount {
		if !isChanged[row] {
			continue
		}
		probabilities := predictions[row*width+offset:][:classCount]
		var sum float32
		for _, probability := range probabilities {
			sum += probability
		}
		if sum == 0 {
			probabilities[rows.Columns[outcome.ColumnIndex][row]], sum = 1, 1
		}
		for class := range probabilities {
			probabilities[class] /= sum
		}
	}
}

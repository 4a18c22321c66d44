package aggregate

import (
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
)

// Render is model.Render under the schema's constraints, and gives the rows of a view.
func Render(
	tableSchema *schema.Schema, model Model, source *batch.Batch, seed [32]byte, rowCount int,
) (*batch.Batch, []float32, error) {
	return batch.DrawValidRows(
		tableSchema,
		seed,
		rowCount,
		func(seed [32]byte, rowCount int) (*batch.Batch, []float32) {
			return model.Render(source, seed, rowCount)
		},
	)
}

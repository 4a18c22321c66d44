// Package generator fits and loads the differentially private generator of any kind of table.
package generator

import (
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/generator/scan"
	"cirrus.example/cirrus/internal/privacy/generator/table"
)

// Generator draws synthetic rows, at no further cost in privacy. It is safe for concurrent use.
type Generator interface {
	// Sample draws rowCount independent rows. Equal arguments give equal rows.
	Sample(seed [32]byte, rowCount int) *batch.Batch
	// Marshal returns the encoding that Load reads.
	Marshal() []byte
}

// Fit spends the remaining budget of accountant on a generator for data.
func Fit(data *dataset.Dataset, accountant *dp.Accountant) (Generator, error) {
	if data.Schema.Kind == schema.KindScan {
		return convertResult(scan.Fit(data, accountant))
	}
	return table.Fit(data, accountant), nil
}

// Load decodes a generator that was fitted for tableSchema.
func Load(tableSchema *schema.Schema, encoded []byte) (Generator, error) {
	if tableSchema.Kind == schema.KindScan {
		return convertResult(scan.Load(tableSchema, encoded))
	}
	return convertResult(table.Load(tableSchema, encoded))
}

// convertResult keeps a nil pointer from becoming a non-nil interface.
func convertResult[G Generator](generator G, err error) (Generator, error) {
	if err != nil {
		return nil, err
	}
	return generator, nil
}

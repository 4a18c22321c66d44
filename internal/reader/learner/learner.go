// Package learner trains a small model to predict the label of a table or of scans. It measures how
// useful rows are for training, with no machine learning framework. It has no network code, and its
// results on real rows have no privacy noise.
package learner

import (
	"fmt"

	"cirrus.example/cirrus/internal/format/schema"
)

// maxLogisticClassCount is where a logistic fit, whose time is proportional to the classes, gets slow.
const maxLogisticClassCount = 32

// Examples is a set of rows.
type Examples struct {
	// Columns is that of a batch.Batch or of a dataset.Dataset.
	Columns [][]byte
	// Rows lists the rows of Columns that belong to the set. If it is nil, all do.
	Rows []uint32
}

// listRows returns e with explicit Rows.
func (e Examples) listRows(tableSchema *schema.Schema) Examples {
	if e.Rows == nil {
		e.Rows = make([]uint32, len(e.Columns[tableSchema.LabelIndex()]))
		for row := range e.Rows {
			e.Rows[row] = uint32(row)
		}
	}
	return e
}

type predictor interface {
	// predictProbabilities returns the class probabilities of test.Rows, row by row.
	predictProbabilities(test Examples) []float32
}

// Model is safe for concurrent use.
type Model struct {
	schema *schema.Schema
	predictor
}

// Train fits a logistic model with curves and pairs to a table, and a perceptron to scans. On a
// hospital's own table rows the perceptron is up to 0.04 AUC worse, which would flatter the pool.
func Train(tableSchema *schema.Schema, sets []Examples, seed uint64) (*Model, error) {
	var nonemptySets []Examples
	for _, set := range sets {
		set = set.listRows(tableSchema)
		if len(set.Rows) > 0 {
			nonemptySets = append(nonemptySets, set)
		}
	}
	if len(nonemptySets) == 0 {
		return nil, fmt.Errorf("table %q has no rows to train on", tableSchema.Name)
	}
	if !tableSchema.HasImages() && tableSchema.ClassCount() <= maxLogisticClassCount {
		return &Model{tableSchema, trainLogistic(tableSchema, nonemptySets, seed)}, nil
	}
	return &Model{tableSchema, trainPerceptron(tableSchema, nonemptySets, seed)}, nil
}

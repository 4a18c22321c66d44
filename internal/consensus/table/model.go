// Package table is the consensus view of a table: a Bayesian network draws new rows, and a
// logistic model labels them. Both are built only from statistics that are computed per publisher
// and then combined robustly, so no published row reaches the reader. See docs/table-consensus.md.
package table

import (
	"errors"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/codec"
	"cirrus.example/cirrus/internal/consensus/softlabel"
	"cirrus.example/cirrus/internal/digest"
	"cirrus.example/cirrus/internal/generator/table/sampler"
	"cirrus.example/cirrus/internal/schema"
)

var modelFormat = codec.Format{Name: "table consensus", Version: 1}

// storedTerm is one summand of the label model.
type storedTerm struct {
	Cells cellMap `json:"cells"`
	// Logits[class][cell] is in units of 1/softlabel.LogitUnit. An empty list stands for zeros.
	Logits [][]int16 `json:"logits"`
}

// storedModel holds only integers, so that rendering does not depend on the CPU.
type storedModel struct {
	Schema  digest.Digest   `json:"schema"`
	Network sampler.Network `json:"network"`
	// Outputs[column] is the variable of Network that holds the column's codes.
	Outputs    []int        `json:"outputs"`
	Terms      []storedTerm `json:"terms"`
	Intercepts []int16      `json:"intercepts"`
}

// Model is a fitted consensus view. It is immutable.
type Model struct {
	schema *schema.Schema
	stored storedModel
}

// Marshal encodes the model for Load.
func (m *Model) Marshal() []byte { return modelFormat.Marshal(m.stored) }

// Load decodes a model that was fitted for tableSchema.
func Load(tableSchema *schema.Schema, encoded []byte) (*Model, error) {
	model := &Model{schema: tableSchema}
	if err := modelFormat.Unmarshal(encoded, &model.stored); err != nil {
		return nil, err
	}
	if err := model.validateShape(); err != nil {
		return nil, fmt.Errorf("consensus model of table %q: %w", tableSchema.Name, err)
	}
	return model, nil
}

func (m *Model) validateShape() error {
	stored, columnCount, classCount := &m.stored, len(m.schema.Columns), m.schema.ClassCount()
	if stored.Schema != m.schema.Digest() {
		return errors.New("it was fitted for another schema")
	}
	if len(stored.Outputs) != columnCount || !areIndexes(stored.Outputs, len(stored.Network)) || len(stored.Intercepts) != classCount {
		return errors.New("its outputs or intercepts do not match the schema")
	}
	for index, term := range stored.Terms {
		if !term.Cells.isValid(columnCount) || len(term.Logits) != classCount {
			return fmt.Errorf("term %d does not match the schema", index)
		}
	}
	return stored.Network.Validate()
}

func areIndexes(indexes []int, length int) bool {
	return !slices.ContainsFunc(indexes, func(index int) bool { return index < 0 || index >= length })
}

// Render draws rowCount rows, and returns them with each row's class probabilities.
func (m *Model) Render(_ *batch.Batch, seed [32]byte, rowCount int) (*batch.Batch, []float32) {
	rows, classCount := m.drawFeatures(seed, rowCount), m.schema.ClassCount()
	logits := m.addIntercepts(m.sumTerms(rows))
	softlabel.DrawLabels(rows.Labels(), logits, classCount, seed)
	return rows, softlabel.ComputeProbabilities(logits, classCount)
}

// PredictLabels returns the class probabilities of any rows, in the layout of Render.
func (m *Model) PredictLabels(rows *batch.Batch) []float32 {
	return softlabel.ComputeProbabilities(m.addIntercepts(m.sumTerms(rows)), m.schema.ClassCount())
}

// drawFeatures returns rows whose labels are provisional: the network's counts are easier to bias
// than the label model.
func (m *Model) drawFeatures(seed [32]byte, rowCount int) *batch.Batch {
	rows := batch.New(m.schema, rowCount)
	m.stored.Network.Sample(seed, m.stored.Outputs, rows.Columns)
	return rows
}

// sumTerms returns the row-major logits, without the intercepts.
func (m *Model) sumTerms(rows *batch.Batch) []int32 {
	classCount := m.schema.ClassCount()
	logits, sums := make([]int32, rows.RowCount*classCount), make([]int32, rows.RowCount)
	for class := range classCount {
		clear(sums)
		for _, term := range m.stored.Terms {
			if len(term.Logits[class]) > 0 {
				term.Cells.addLogits(sums, rows, term.Logits[class])
			}
		}
		for row, sum := range sums {
			logits[row*classCount+class] = sum
		}
	}
	return logits
}

// addIntercepts completes the result of sumTerms in place, and returns it.
func (m *Model) addIntercepts(logits []int32) []int32 {
	for row := range slices.Chunk(logits, len(m.stored.Intercepts)) {
		for class, intercept := range m.stored.Intercepts {
			row[class] += int32(intercept)
		}
	}
	return logits
}

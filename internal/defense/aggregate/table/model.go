// Package table is the consensus view of a table: a chain of conditional models draws new rows, and a
// logistic model labels them. ComputeVote summarizes one generator's rows, and Combine builds both
// from the votes, robustly, so no published row reaches the reader. See docs/design/table-consensus.md.
package table

import (
	"errors"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/chain"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/numeric/sampler"
	"cirrus.example/cirrus/internal/numeric/softlabel"
	"cirrus.example/cirrus/internal/protocol"
)

var (
	modelFormat    = codec.Format{Name: "table consensus", Version: 3}
	version2Format = codec.Format{Name: modelFormat.Name, Version: 2}
	version1Format = codec.Format{Name: modelFormat.Name, Version: 1}
)

// storedModel renders with integers only, so that its rows do not depend on the CPU.
type storedModel struct {
	Schema digest.Digest  `json:"schema"`
	Chain  *chain.Sampler `json:"chain,omitempty"`
	// Versions 1 and 2 have Network in place of Chain. Outputs[column] is its variable for the column's codes.
	Network sampler.Network `json:"network,omitempty"`
	Outputs []int           `json:"outputs,omitempty"`
	// Version 1 has termModel in place of Labels and ShiftBounds.
	Labels      *labelmodel.Model `json:"labels,omitempty"`
	ShiftBounds []ShiftBound      `json:"shift_bounds,omitempty"`
	termModel
}

// Model is a fitted consensus view. It is immutable.
type Model struct {
	schema *schema.Schema
	stored storedModel
	// These are nil in a model that was loaded.
	columnShifts []protocol.ColumnShift
	sensitivity  *sensitivity
}

// Marshal encodes the model for Load.
func (m *Model) Marshal() []byte {
	switch {
	case m.stored.Chain != nil:
		return modelFormat.Marshal(m.stored)
	case m.stored.Labels != nil:
		return version2Format.Marshal(m.stored)
	}
	return version1Format.Marshal(m.stored)
}

// Load decodes a model of any format version that was fitted for tableSchema.
func Load(tableSchema *schema.Schema, encoded []byte) (*Model, error) {
	model := &Model{schema: tableSchema}
	err := modelFormat.Unmarshal(encoded, &model.stored)
	if err != nil && version2Format.Unmarshal(encoded, &model.stored) != nil &&
		version1Format.Unmarshal(encoded, &model.stored) != nil {
		return nil, err
	}
	if err := model.validateShape(); err != nil {
		return nil, fmt.Errorf("consensus model of table %q: %w", tableSchema.Name, err)
	}
	return model, nil
}

func (m *Model) validateShape() error {
	stored := &m.stored
	if stored.Schema != m.schema.Digest() {
		return errors.New("it was fitted for another schema")
	}
	if err := m.validateSampler(); err != nil {
		return err
	}
	if stored.Labels == nil {
		return stored.validateTerms(m.schema)
	}
	return stored.Labels.Validate(m.schema)
}

func (m *Model) validateSampler() error {
	stored := &m.stored
	if stored.Chain != nil {
		return stored.Chain.Validate(m.schema, listChainColumns(m.schema))
	}
	if len(stored.Outputs) != len(m.schema.Columns) || !areIndexes(stored.Outputs, len(stored.Network)) {
		return errors.New("its outputs do not match the schema")
	}
	return stored.Network.Validate()
}

func areIndexes(indexes []int, length int) bool {
	return !slices.ContainsFunc(indexes, func(index int) bool { return index < 0 || index >= length })
}

// GetShiftBounds returns the bounds for triggers of 1, 3 and 8 values, or nil for format version 1.
func (m *Model) GetShiftBounds() []ShiftBound { return m.stored.ShiftBounds }

// GetColumnShifts returns the searched shifts of the columns that are no outcome, or nil after Load.
func (m *Model) GetColumnShifts() []protocol.ColumnShift { return m.columnShifts }

// Render draws rowCount rows, and returns them with each row's class probabilities.
func (m *Model) Render(_ *batch.Batch, seed [32]byte, rowCount int) (*batch.Batch, []float32) {
	rows := m.drawFeatures(seed, rowCount)
	logits := m.ComputeLogits(rows)
	softlabel.DrawLabels(rows.Labels(), logits, m.schema.ClassCount(), seed)
	return rows, softlabel.ComputeProbabilities(logits, m.schema.ClassCount())
}

// PredictLabels returns the class probabilities of any rows, in the layout of Render.
func (m *Model) PredictLabels(rows *batch.Batch) []float32 {
	return softlabel.ComputeProbabilities(m.ComputeLogits(rows), m.schema.ClassCount())
}

// ComputeLogits returns the logits of PredictLabels, in units of 1/softlabel.LogitUnit.
func (m *Model) ComputeLogits(rows *batch.Batch) []int32 {
	if m.stored.Labels == nil {
		return m.stored.sumTerms(rows)
	}
	return m.stored.Labels.ComputeLogits(rows.Columns)
}

// drawFeatures returns rows whose labels are valid but meaningless.
func (m *Model) drawFeatures(seed [32]byte, rowCount int) *batch.Batch {
	rows := batch.NewPooled(m.schema, rowCount)
	if m.stored.Chain == nil {
		m.stored.Network.Sample(seed, m.stored.Outputs, rows.Columns)
		return rows
	}
	clear(rows.Labels())
	m.stored.Chain.Sample(seed, rows.Columns)
	return rows
}

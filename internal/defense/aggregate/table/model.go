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
	// A model has version 4 only if it has equations or missing outcomes.
	version4Format = codec.Format{Name: modelFormat.Name, Version: 4}
	modelFormat    = codec.Format{Name: "table consensus", Version: 3}
	version2Format = codec.Format{Name: modelFormat.Name, Version: 2}
	version1Format = codec.Format{Name: modelFormat.Name, Version: 1}
)

// storedModel renders with integers only, so that its rows do not depend on the CPU.
type storedModel struct {
	Schema    digest.Digest    `json:"schema"`
	Chain     *chain.Sampler   `json:"chain,omitempty"`
	Equations []batch.Equation `json:"equations,omitempty"`
	// Versions 1 and 2 have Network in place of Chain. Outputs[column] is its variable for the column's codes.
	Network sampler.Network `json:"network,omitempty"`
	Outputs []int           `json:"outputs,omitempty"`
	// Version 1 has termModel in place of Labels and ShiftBounds.
	Labels      *labelmodel.Model `json:"labels,omitempty"`
	ShiftBounds []ShiftBound      `json:"shift_bounds,omitempty"`
	termModel
	// Labels is that of the first outcome that is a category, LaterLabels holds those of the others, and Means
	// has a table for each outcome that is a number.
	LaterLabels []*labelmodel.Model `json:"later_labels,omitempty"`
	Means       []chain.MeanTable   `json:"means,omitempty"`
	// MissingOutcomes holds the columns of the outcomes that too few of the stratum's members hold.
	MissingOutcomes []int `json:"missing_outcomes,omitempty"`
	// The fields above draw the rows that no element of Strata draws.
	Strata []storedStratum `json:"strata,omitempty"`
}

// Model is a fitted consensus view. It is immutable.
type Model struct {
	schema      *schema.Schema
	projections []schema.Projection
	stored      storedModel
	// These are nil in a model that was loaded.
	columnShifts []protocol.ColumnShift
	sensitivity  *sensitivity
}

func newModel(tableSchema *schema.Schema) *Model {
	return &Model{
		schema:      tableSchema,
		projections: tableSchema.ListLabelProjections(),
		stored:      storedModel{Schema: tableSchema.Digest()},
	}
}

// Marshal encodes the model for Load.
func (m *Model) Marshal() []byte {
	switch {
	case m.stored.needsVersion4():
		return version4Format.Marshal(m.stored)
	case m.stored.Chain != nil:
		return modelFormat.Marshal(m.stored)
	case m.stored.Labels != nil:
		return version2Format.Marshal(m.stored)
	}
	return version1Format.Marshal(m.stored)
}

func (s *storedModel) needsVersion4() bool {
	return len(s.Equations) > 0 || len(s.MissingOutcomes) > 0 ||
		slices.ContainsFunc(s.Strata, func(stratum storedStratum) bool { return stratum.Model.needsVersion4() })
}

// Load decodes a model of any format version that was fitted for tableSchema.
func Load(tableSchema *schema.Schema, encoded []byte) (*Model, error) {
	model := &Model{schema: tableSchema, projections: tableSchema.ListLabelProjections()}
	err := modelFormat.Unmarshal(encoded, &model.stored)
	if err != nil && version4Format.Unmarshal(encoded, &model.stored) != nil &&
		version2Format.Unmarshal(encoded, &model.stored) != nil &&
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
	if err := errors.Join(
		m.validateSampler(),
		m.validateStrata(),
		batch.ValidateEquations(m.schema, stored.Equations),
	); err != nil {
		return err
	}
	if slices.ContainsFunc(stored.MissingOutcomes, func(column int) bool { return !m.schema.IsOutcome(column) }) {
		return fmt.Errorf("its missing outcomes %v include a column that is no outcome", stored.MissingOutcomes)
	}
	if stored.Chain == nil && stored.Labels == nil {
		return stored.validateTerms(m.schema)
	}
	numbers := slices.DeleteFunc(
		slices.Clone(m.schema.Outcomes()),
		func(o schema.Outcome) bool { return !o.Column.IsNumeric() },
	)
	if !slices.EqualFunc(stored.Means, numbers, func(table chain.MeanTable, outcome schema.Outcome) bool {
		return table.Column == outcome.ColumnIndex && table.IsValid(stored.Chain)
	}) {
		return errors.New("its tables of means do not match the outcomes")
	}
	return validateLabelModels(stored.listLabelModels(), m.projections)
}

func (s *storedModel) listLabelModels() []*labelmodel.Model {
	if s.Labels == nil {
		return nil
	}
	return append([]*labelmodel.Model{s.Labels}, s.LaterLabels...)
}

func validateLabelModels(models []*labelmodel.Model, projections []schema.Projection) error {
	if len(models) != len(projections) || slices.Contains(models, nil) {
		return fmt.Errorf("it has %d label models; expected %d", len(models), len(projections))
	}
	for index, model := range models {
		if err := model.Validate(projections[index].Schema); err != nil {
			return err
		}
	}
	return nil
}

func (m *Model) validateSampler() error {
	stored := &m.stored
	if stored.Chain != nil {
		return stored.Chain.Validate(m.schema, listChainColumns(m.schema))
	}
	if m.schema.Label == "" || len(stored.Outputs) != len(m.schema.Columns) ||
		!areIndexes(stored.Outputs, len(stored.Network)) {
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

// Render draws rowCount rows, and returns them with each row's predictions. An outcome is predicted from the
// columns that are no outcomes and from the outcomes drawn before it: numbers, then categories.
func (m *Model) Render(_ *batch.Batch, seed [32]byte, rowCount int) (*batch.Batch, []float32) {
	rows, predictions := m.renderFirstStratum(seed, rowCount)
	m.clearMissingOutcomes(rows, predictions)
	m.mixStrata(rows, predictions, seed)
	return rows, predictions
}

func (m *Model) renderFirstStratum(seed [32]byte, rowCount int) (*batch.Batch, []float32) {
	rows, means := m.drawUnlabeledRows(seed, rowCount)
	var probabilities [][]float32
	for index := range m.projections {
		probabilities = append(probabilities, m.drawLabel(rows, index, seed))
	}
	if m.schema.Label != "" {
		return rows, probabilities[0]
	}
	rowWidth := m.schema.PredictionWidth()
	predictions := make([]float32, rowCount*rowWidth)
	for _, outcome := range m.schema.Outcomes() {
		remaining := &probabilities
		if outcome.Column.IsNumeric() {
			remaining = &means
		}
		values, width := (*remaining)[0], outcome.PredictionWidth()
		*remaining = (*remaining)[1:]
		for row := range rowCount {
			copy(predictions[row*rowWidth+outcome.PredictionOffset:], values[row*width:][:width])
		}
	}
	return rows, predictions
}

// drawLabel overwrites the label of projections[index] in rows, and returns its probabilities.
func (m *Model) drawLabel(rows *batch.Batch, index int, seed [32]byte) []float32 {
	projection, logits := m.projections[index], m.computeLabelLogits(rows, index)
	column, classCount := projection.ColumnIndexes[projection.Schema.LabelIndex()], projection.Schema.ClassCount()
	probabilities := softlabel.ComputeProbabilities(logits, classCount)
	if filter := newLevelFilter(m.schema, column, rows.RowCount); filter.isConstrained {
		drawAllowedLevels(rows.Columns, filter, probabilities, newOutcomeRandom(seed, column))
	} else {
		softlabel.DrawLabels(rows.Columns[column], logits, classCount, softlabel.DeriveSeed(seed, index))
	}
	return probabilities
}

// PredictLabels returns the class probabilities of the label of any rows.
func (m *Model) PredictLabels(rows *batch.Batch) []float32 {
	return softlabel.ComputeProbabilities(m.ComputeLogits(rows), m.schema.ClassCount())
}

// ComputeLogits returns the logits of PredictLabels, in units of 1/softlabel.LogitUnit.
func (m *Model) ComputeLogits(rows *batch.Batch) []int32 { return m.computeLabelLogits(rows, 0) }

func (m *Model) computeLabelLogits(rows *batch.Batch, index int) []int32 {
	if m.stored.Labels == nil {
		return m.stored.sumTerms(rows)
	}
	return m.stored.listLabelModels()[index].ComputeLogits(schema.SelectColumns(m.projections[index], rows.Columns))
}

// drawUnlabeledRows returns rows whose labels are valid but meaningless, and the means of stored.Means.
func (m *Model) drawUnlabeledRows(seed [32]byte, rowCount int) (rows *batch.Batch, means [][]float32) {
	rows = batch.NewPooled(m.schema, rowCount)
	if m.stored.Chain == nil {
		m.stored.Network.Sample(seed, m.stored.Outputs, rows.Columns)
		return rows, nil
	}
	for _, label := range m.schema.ListCategoryOutcomes() {
		clear(rows.Columns[label])
	}
	means = m.stored.Chain.SampleWithMeans(seed, rows.Columns, m.schema, m.stored.Means)
	rows.SolveEquations(m.stored.Equations)
	m.redrawNumbers(rows, means, seed)
	return rows, means
}

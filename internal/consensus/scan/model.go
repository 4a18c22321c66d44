// Package scan is the consensus view of scans: it keeps the pixels and replaces the labels. Small
// classifiers are trained on disjoint groups of publishers, a trimmed mean combines their outputs,
// and the result is distilled into one integer network. See docs/scan-consensus.md.
package scan

import (
	"errors"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/codec"
	"cirrus.example/cirrus/internal/consensus/softlabel"
	"cirrus.example/cirrus/internal/digest"
	"cirrus.example/cirrus/internal/imaging"
	"cirrus.example/cirrus/internal/linalg"
	"cirrus.example/cirrus/internal/schema"
)

// absentLogit is below every logit that a valid layer can produce.
const absentLogit = -2 * maxExactSum

var modelFormat = codec.Format{Name: "scan consensus", Version: 1}

// storedModel holds only integers, so that rendering does not depend on the CPU.
type storedModel struct {
	Schema digest.Digest `json:"schema"`
	Hidden storedLayer   `json:"hidden"`
	Output storedLayer   `json:"output"`
	// Labels holds the label of each output.
	Labels []byte `json:"labels"`
}

// Model is a fitted consensus view. It is immutable.
type Model struct {
	schema         *schema.Schema
	stored         storedModel
	hidden, output layer
}

func newModel(tableSchema *schema.Schema, stored storedModel) *Model {
	hidden := stored.Hidden.convertToFloats(featureCount)
	return &Model{schema: tableSchema, stored: stored, hidden: hidden, output: stored.Output.convertToFloats(hidden.ColumnCount)}
}

// newUniformModel returns the model without outputs, under which all labels are equally probable.
func newUniformModel(tableSchema *schema.Schema) *Model {
	return newModel(tableSchema, storedModel{Schema: tableSchema.Digest()})
}

// Marshal encodes the model for Load.
func (m *Model) Marshal() []byte { return modelFormat.Marshal(m.stored) }

// Load decodes a model that was fitted for tableSchema.
func Load(tableSchema *schema.Schema, encoded []byte) (*Model, error) {
	var stored storedModel
	if err := modelFormat.Unmarshal(encoded, &stored); err != nil {
		return nil, err
	}
	if err := stored.validate(tableSchema); err != nil {
		return nil, fmt.Errorf("consensus model of table %q: %w", tableSchema.Name, err)
	}
	return newModel(tableSchema, stored), nil
}

func (s *storedModel) validate(tableSchema *schema.Schema) error {
	if s.Schema != tableSchema.Digest() {
		return errors.New("it was fitted for another schema")
	}
	if len(s.Labels) > 0 && int(slices.Max(s.Labels)) >= tableSchema.ClassCount() {
		return fmt.Errorf("it has label %d, but the schema has %d classes", slices.Max(s.Labels), tableSchema.ClassCount())
	}
	hiddenCount := len(s.Hidden.Parameters) / (featureCount + 1)
	return errors.Join(s.Hidden.validate(featureCount, hiddenCount), s.Output.validate(hiddenCount, len(s.Labels)))
}

// Render returns the first rowCount images of source, or all if it has fewer, with labels drawn
// from the returned class probabilities. It does not read source's labels.
func (m *Model) Render(source *batch.Batch, seed [32]byte, rowCount int) (*batch.Batch, []float32) {
	rows := batch.New(m.schema, min(rowCount, source.RowCount))
	copy(rows.Pixels(), source.Pixels())
	logits := m.computeLogits(rows.Pixels())
	softlabel.DrawLabels(rows.Labels(), logits, m.schema.ClassCount(), seed)
	return rows, softlabel.ComputeProbabilities(logits, m.schema.ClassCount())
}

// computeLogits returns the row-major logits of concatenated images.
func (m *Model) computeLogits(pixels []byte) []int32 {
	const chunkSize = 48
	rowCount, classCount := len(pixels)/imaging.Size, m.schema.ClassCount()
	logits, extractor := slices.Repeat([]int32{absentLogit}, rowCount*classCount), new(featureExtractor)
	features := linalg.NewMatrix(chunkSize, featureCount)
	activations, outputs := linalg.NewMatrix(chunkSize, m.hidden.ColumnCount), linalg.NewMatrix(chunkSize, m.output.ColumnCount)
	for start := 0; start < rowCount; start += chunkSize {
		chunkRowCount := min(chunkSize, rowCount-start)
		for row := range chunkRowCount {
			extractor.extractFeatures(features.Row(row), imaging.GetImage(pixels, start+row))
		}
		m.hidden.computeOutputs(activations, features)
		for index, sum := range activations.Data {
			activations.Data[index] = float32(min(max(int32(sum)>>m.stored.Hidden.Shift, 0), maxActivation))
		}
		m.output.computeOutputs(outputs, activations)
		for row := range chunkRowCount {
			for index, sum := range outputs.Row(row) {
				logits[(start+row)*classCount+int(m.stored.Labels[index])] = int32(sum) >> m.stored.Output.Shift
			}
		}
	}
	return logits
}

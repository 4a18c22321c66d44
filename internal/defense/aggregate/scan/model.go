// Package scan is the consensus view of scans. Its images are drawn from one robustly fitted Gaussian
// for each class, so no publisher chooses a pixel. For its labels, each publisher trains a small classifier,
// a winsorized mean combines their outputs, and the result is distilled into one integer network.
// See docs/design/scan-consensus.md.
package scan

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/neural"
	"cirrus.example/cirrus/internal/numeric/softlabel"
)

// absentLogit is below every logit that a valid layer can produce.
const absentLogit = -2 * maxExactSum

const (
	// A model of relabelingVersion has no templates, and its view keeps the published pixels.
	relabelingVersion = 1
	// A model of fixedWarpVersion has no WarpStrength, and uses maxWarpStrength.
	fixedWarpVersion = 2
	// A model of templateLabelVersion has no NoiseSigma, and labels each image before its warp and noise.
	templateLabelVersion = 3
	// A model of votedVersion lacks IsNested, so each of its images depends on the size of the draw.
	votedVersion  = 4
	nestedVersion = 5
)

func getModelFormat(version int) codec.Format {
	return codec.Format{Name: "scan consensus", Version: version}
}

// storedModel holds only integers, so that rendering does not depend on the CPU.
type storedModel struct {
	Schema digest.Digest `json:"schema"`
	Hidden storedLayer   `json:"hidden"`
	Output storedLayer   `json:"output"`
	// Labels holds the label of each output.
	Labels []byte `json:"labels"`
	// Templates is empty in relabelingVersion.
	Templates mixture `json:"templates,omitempty"`
	// TemplateLogit is added to an image's logit for the label of its template.
	TemplateLogit uint16 `json:"template_logit,omitempty"`
	// WarpStrength bounds the strength of each image's warp. It is 0 before templateLabelVersion.
	WarpStrength uint8 `json:"warp_strength,omitempty"`
	// NoiseSigma bounds each image's level of white noise, in gray levels. It is 0 before votedVersion.
	NoiseSigma uint8 `json:"noise_sigma,omitempty"`
	// IsNested makes a smaller draw a prefix of a larger one. It is false before nestedVersion.
	IsNested bool `json:"is_nested,omitempty"`
}

// inferVersion returns the only format version that can hold the fields that are set.
func (s *storedModel) inferVersion() int {
	switch {
	case len(s.Templates) == 0:
		return relabelingVersion
	case s.WarpStrength == 0:
		return fixedWarpVersion
	case s.NoiseSigma == 0:
		return templateLabelVersion
	case !s.IsNested:
		return votedVersion
	}
	return nestedVersion
}

// Model is a fitted consensus view. It is immutable.
type Model struct {
	schema         *schema.Schema
	stored         storedModel
	hidden, output neural.Layer
	getSampler     func() *imageSampler
}

func newModel(tableSchema *schema.Schema, stored storedModel) *Model {
	hidden := stored.Hidden.convertToFloats(featureCount)
	return &Model{
		schema:     tableSchema,
		stored:     stored,
		hidden:     hidden,
		output:     stored.Output.convertToFloats(hidden.ColumnCount),
		getSampler: sync.OnceValue(func() *imageSampler { return newImageSampler(stored) }),
	}
}

// NeedsSource reports whether Render reads its source, which only a model of version 1 does.
func (m *Model) NeedsSource() bool { return len(m.stored.Templates) == 0 }

// Marshal encodes the model for Load.
func (m *Model) Marshal() []byte {
	return getModelFormat(m.stored.inferVersion()).Marshal(m.stored)
}

// Load decodes a model that was fitted for tableSchema.
func Load(tableSchema *schema.Schema, encoded []byte) (*Model, error) {
	stored, version, err := decodeModel(encoded)
	if err != nil {
		return nil, err
	}
	if err := stored.validate(tableSchema, version); err != nil {
		return nil, fmt.Errorf("consensus model of table %q: %w", tableSchema.Name, err)
	}
	return newModel(tableSchema, stored), nil
}

// decodeModel tries each format version. If none matches, the error is that of nestedVersion.
func decodeModel(encoded []byte) (stored storedModel, version int, err error) {
	for version = relabelingVersion; version <= nestedVersion; version++ {
		if err = getModelFormat(version).Unmarshal(encoded, &stored); err == nil {
			break
		}
	}
	return stored, version, err
}

func (s *storedModel) validate(tableSchema *schema.Schema, version int) error {
	if s.Schema != tableSchema.Digest() {
		return errors.New("it was fitted for another schema")
	}
	if len(s.Labels) > 0 && int(slices.Max(s.Labels)) >= tableSchema.ClassCount() {
		return fmt.Errorf(
			"it has label %d, but the schema has %d classes",
			slices.Max(s.Labels),
			tableSchema.ClassCount(),
		)
	}
	if version != s.inferVersion() || s.WarpStrength > maxWarpStrength {
		return fmt.Errorf(
			"it has %d templates and warp strength %d, which format version %d does not allow",
			len(s.Templates),
			s.WarpStrength,
			version,
		)
	}
	for _, t := range s.Templates {
		if err := t.validate(tableSchema.ClassCount()); err != nil {
			return err
		}
	}
	hiddenCount := len(s.Hidden.Parameters) / (featureCount + 1)
	return errors.Join(s.Hidden.validate(featureCount, hiddenCount), s.Output.validate(hiddenCount, len(s.Labels)))
}

// Render draws rowCount images, with labels drawn from the returned class probabilities. If
// NeedsSource is true, the images are instead the first rowCount of source, or all if it has fewer.
func (m *Model) Render(source *batch.Batch, seed [32]byte, rowCount int) (*batch.Batch, []float32) {
	var rows *batch.Batch
	var logits []int32
	if m.NeedsSource() {
		rows = batch.New(m.schema, min(rowCount, source.RowCount))
		copy(rows.Pixels(), source.Pixels())
		logits = m.computeLogits(rows.Pixels())
	} else {
		rows = batch.NewPooled(m.schema, rowCount)
		logits = m.drawLabeledImages(rows.Pixels(), rand.NewChaCha8(seed))
	}
	softlabel.DrawLabels(rows.Labels(), logits, m.schema.ClassCount(), seed)
	return rows, softlabel.ComputeProbabilities(logits, m.schema.ClassCount())
}

// drawLabeledImages fills pixels, and returns their logits.
func (m *Model) drawLabeledImages(pixels []byte, random *rand.ChaCha8) []int32 {
	if m.stored.inferVersion() >= votedVersion {
		// The label includes the noise, so a reader's model learns the vote's slope in every direction. Otherwise that
		// slope would follow the templates, which a colluder can tilt. See journal/scan-view-robust-voters.md.
		m.getSampler().drawImages(pixels, random)
		return m.computeLogits(pixels)
	}
	templateLabels := make([]byte, len(pixels)/imaging.Size)
	m.stored.Templates.drawImages(pixels, templateLabels, random)
	logits := m.computeLogits(pixels)
	for row, label := range templateLabels {
		logits[row*m.schema.ClassCount()+int(label)] += int32(m.stored.TemplateLogit)
	}
	distortImages(pixels, cmp.Or(m.stored.WarpStrength, maxWarpStrength), random)
	return logits
}

// computeLogits returns the row-major logits of concatenated images.
func (m *Model) computeLogits(pixels []byte) []int32 {
	const chunkSize = 48
	rowCount := len(pixels) / imaging.Size
	classCount := m.schema.ClassCount()
	logits := slices.Repeat([]int32{absentLogit}, rowCount*classCount)
	extractFeatures := new(featureExtractor).extractFeatures
	if m.stored.inferVersion() >= votedVersion {
		extractFeatures = new(fixedFeatureExtractor).extractFeatures
	}
	features := linalg.NewMatrix(chunkSize, featureCount)
	activations := linalg.NewMatrix(chunkSize, m.hidden.ColumnCount)
	outputs := linalg.NewMatrix(chunkSize, m.output.ColumnCount)
	for start := 0; start < rowCount; start += chunkSize {
		chunkRowCount := min(chunkSize, rowCount-start)
		for row := range chunkRowCount {
			extractFeatures(features.Row(row), imaging.GetImage(pixels, start+row))
		}
		m.hidden.ComputeOutputs(activations, features)
		activateUnits(activations.Data, m.stored.Hidden.Shift)
		m.output.ComputeOutputs(outputs, activations)
		for row := range chunkRowCount {
			for index, sum := range outputs.Row(row) {
				logits[(start+row)*classCount+int(m.stored.Labels[index])] = int32(sum) >> m.stored.Output.Shift
			}
		}
	}
	return logits
}

func activateUnits(sums []float32, shift uint8) {
	for index, sum := range sums {
		sums[index] = float32(min(max(int32(sum)>>(shift%32), 0), maxActivation))
	}
}

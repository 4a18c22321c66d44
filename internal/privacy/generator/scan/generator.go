// Package scan is the differentially private generator of labeled 28×28 scans.
//
// Each class is a mixture of deformable templates. A component is a low-rank Gaussian over a
// smooth warp, a contrast and an appearance, plus fine texture. Modeling the warp explicitly keeps
// edges sharp, and shrinks the residuals, and with them the privacy noise.
package scan

import (
	"fmt"
	"math"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/imaging"
)

// Both versions have the same fields. Version 2 draws compact images in fixed point.
var (
	floatFormat = codec.Format{Name: "scan generator", Version: 1}
	fixedFormat = codec.Format{Name: floatFormat.Name, Version: 2}
)

// Generator samples synthetic scans. It holds only released values, and is immutable.
type Generator struct {
	schema             *schema.Schema
	format             codec.Format
	components         []component
	cumulativeWeights  []float64
	getFixedComponents func() []fixedComponent
}

// component is one Gaussian. Mean, and each row of Loadings, is a pose and then an appearance.
// WarpJitter holds standard deviations; Spectrum and Amplitudes describe the texture.
type component struct {
	Label      byte      `cbor:"label"`
	Weight     float64   `cbor:"weight"`
	Mean       []float32 `cbor:"mean"`
	Loadings   []float32 `cbor:"loadings"`
	WarpJitter []float32 `cbor:"warp_jitter"`
	Spectrum   []float32 `cbor:"spectrum"`
	Amplitudes []float32 `cbor:"amplitudes"`
}

// Load decodes the output of Marshal.
func Load(tableSchema *schema.Schema, encoded []byte) (*Generator, error) {
	var components []component
	format := floatFormat
	if format.Unmarshal(encoded, &components) != nil {
		format = fixedFormat
		if err := format.Unmarshal(encoded, &components); err != nil {
			return nil, err
		}
	}
	if !tableSchema.HasImages() {
		return nil, fmt.Errorf("table %q has no image column", tableSchema.Name)
	}
	return newGenerator(tableSchema, format, components)
}

// Schema returns the schema of the samples.
func (g *Generator) Schema() *schema.Schema { return g.schema }

// Marshal encodes the generator.
func (g *Generator) Marshal() []byte { return g.format.Marshal(g.components) }

func newGenerator(tableSchema *schema.Schema, format codec.Format, components []component) (*Generator, error) {
	if len(components) == 0 {
		components = listBlankComponents(tableSchema.ClassCount())
	}
	g := &Generator{schema: tableSchema, format: format, components: components}
	g.getFixedComponents = sync.OnceValue(g.quantizeComponents)
	totalWeight := 0.0
	for index := range components {
		if err := components[index].validate(tableSchema.ClassCount()); err != nil {
			return nil, fmt.Errorf("scan generator component %d: %w", index, err)
		}
		totalWeight += components[index].Weight
		g.cumulativeWeights = append(g.cumulativeWeights, totalWeight)
	}
	return g, nil
}

// listBlankComponents is the model of a dataset in which no class stands out of the noise.
func listBlankComponents(classCount int) []component {
	components := make([]component, classCount)
	for label := range components {
		gray := slices.Repeat([]float32{typicalAppearance}, imaging.Size)
		components[label] = component{
			Label: byte(label), Weight: 1, Mean: append(make([]float32, poseSize), gray...),
			WarpJitter: make([]float32, imaging.WarpParameterCount),
			Spectrum:   slices.Repeat([]float32{1}, imaging.Size),
			Amplitudes: slices.Repeat([]float32{0.02}, imaging.Size),
		}
	}
	return components
}

func (c *component) validate(classCount int) error {
	isUnbounded := func(value float32) bool { return math.IsNaN(float64(value)) || math.Abs(float64(value)) > 1e6 }
	switch isWeightValid := c.Weight > 0 && c.Weight < 1e30; {
	case int(c.Label) >= classCount:
		return fmt.Errorf("label is %d, but the schema has %d classes", c.Label, classCount)
	case !isWeightValid:
		return fmt.Errorf("weight is %g; expected a positive finite number", c.Weight)
	case len(c.Mean) != featureCount || len(c.Loadings)%featureCount != 0:
		return fmt.Errorf("mean and loadings have %d and %d values; expected %d and a multiple of it",
			len(c.Mean), len(c.Loadings), featureCount)
	case len(c.WarpJitter) != imaging.WarpParameterCount || len(c.Spectrum) != imaging.Size || len(c.Amplitudes) != imaging.Size:
		return fmt.Errorf("warp jitter, spectrum and amplitudes have %d, %d and %d values; expected %d, %d and %[5]d",
			len(c.WarpJitter), len(c.Spectrum), len(c.Amplitudes), imaging.WarpParameterCount, imaging.Size)
	}
	for _, values := range [][]float32{c.Mean, c.Loadings, c.WarpJitter, c.Spectrum, c.Amplitudes} {
		if index := slices.IndexFunc(values, isUnbounded); index >= 0 {
			return fmt.Errorf("a parameter is %g; expected a magnitude of at most 1e6", values[index])
		}
	}
	return nil
}

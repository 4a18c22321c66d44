// Package course is the differentially private generator for courses.
//
// A table generator draws the static rows. Noisy histograms define the features of the chain of a step, and clipped
// gradients fit its weights. This file touches no private data.
package course

import (
	"fmt"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/course"
	"cirrus.example/cirrus/internal/privacy/generator/table"
)

// course.Sampler.NeedsVersion2 selects the format.
var (
	version1Format = codec.Format{Name: "course generator", Version: 1}
	version2Format = codec.Format{Name: "course generator", Version: 2}
)

// Generator draws synthetic courses. It is immutable.
type Generator struct {
	design *course.Design
	static *table.Generator
	steps  *course.Sampler
}

type storedGenerator struct {
	SchemaDigest digest.Digest   `json:"schema_digest"`
	Static       []byte          `json:"static"`
	Steps        *course.Sampler `json:"steps"`
}

func (g *Generator) drawStatic(seed [32]byte, rowCount int) [][]byte {
	return g.static.Sample(seed, rowCount).Columns
}

// Sample draws independent courses, of which the last is cut off at rowCount rows. Equal arguments give equal rows on
// every processor.
func (g *Generator) Sample(seed [32]byte, rowCount int) *batch.Batch {
	rows, stream := batch.NewPooled(g.design.Schema, rowCount), g.steps.NewStream(g.design, g.drawStatic, seed)
	for row := 0; row < rowCount; {
		row = stream.WriteRows(rows.Columns, nil, row)
	}
	return rows
}

// Marshal returns the encoding that Load reads.
func (g *Generator) Marshal() []byte {
	format := version1Format
	if g.steps.NeedsVersion2(g.design) {
		format = version2Format
	}
	return format.Marshal(storedGenerator{g.design.Schema.Digest(), g.static.Marshal(), g.steps})
}

// Load decodes and validates a generator that was fitted for courseSchema.
func Load(courseSchema *schema.Schema, encoded []byte) (*Generator, error) {
	var stored storedGenerator
	if err := version2Format.Unmarshal(
		encoded,
		&stored,
	); err != nil &&
		version1Format.Unmarshal(encoded, &stored) != nil {
		return nil, err
	}
	if stored.SchemaDigest != courseSchema.Digest() {
		return nil, fmt.Errorf("generator was fitted for a schema other than that of table %q", courseSchema.Name)
	}
	design := course.NewDesign(courseSchema)
	if err := stored.Steps.Validate(design); err != nil {
		return nil, fmt.Errorf("generator is corrupt: %w", err)
	}
	static, err := table.Load(design.StaticSchema, stored.Static)
	return &Generator{design, static, stored.Steps}, err
}

// Package table is the differentially private generator for tables.
//
// It follows the select, measure and fit loop of AIM (McKenna et al., 2022) over nested bins:
// a dependency between two columns is measured at whichever resolution the budget can afford.
// Package transport then corrects the correlations, and a logistic model redraws the labels. Only fit.go,
// classes.go, base.go, candidates.go and the packages transport and labelfit touch private data.
package table

import (
	"fmt"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/sampler"
	"cirrus.example/cirrus/internal/numeric/softlabel"
	"cirrus.example/cirrus/internal/privacy/generator/table/labelfit"
	"cirrus.example/cirrus/internal/privacy/generator/table/transport"
)

// A generator with a label model has version 2, so that a release which would ignore it refuses it.
// Only such a generator has a transport.
var (
	networkFormat    = codec.Format{Name: "table generator", Version: 1}
	labelModelFormat = codec.Format{Name: "table generator", Version: 2}
)

// Generator draws synthetic rows. It is immutable.
type Generator struct {
	schema *schema.Schema
	stored storedGenerator
}

type storedGenerator struct {
	SchemaDigest digest.Digest   `json:"schema_digest"`
	Network      sampler.Network `json:"network"`
	// Outputs holds the variable of Network that draws each column's code.
	Outputs []int `json:"outputs"`
	// Transport, if present, moves the numbers of Network. LabelModel, if present, then replaces its labels.
	Transport  *transport.Map  `json:"transport,omitempty"`
	LabelModel *labelfit.Model `json:"label_model,omitempty"`
}

func newGenerator(tableSchema *schema.Schema, m *model) *Generator {
	network, outputs := m.compileBins()
	for index, column := range m.domain {
		network = append(network, column.compileCodes(outputs[index]))
		outputs[index] = len(network) - 1
	}
	network, outputs = network.MergeChains(outputs)
	stored := storedGenerator{SchemaDigest: tableSchema.Digest(), Network: network, Outputs: outputs}
	return &Generator{tableSchema, stored}
}

// Sample draws rowCount independent rows. Equal arguments give equal rows on every processor.
func (g *Generator) Sample(seed [32]byte, rowCount int) *batch.Batch {
	rows := batch.NewPooled(g.schema, rowCount)
	g.stored.Network.Sample(seed, g.stored.Outputs, rows.Columns)
	if g.stored.Transport != nil {
		g.stored.Transport.MoveRows(rows.Columns)
	}
	if g.stored.LabelModel != nil {
		logits := g.stored.LabelModel.ComputeLogits(rows.Columns)
		softlabel.DrawLabels(rows.Labels(), logits, g.schema.ClassCount(), seed)
	}
	return rows
}

// Marshal returns the encoding that Load reads.
func (g *Generator) Marshal() []byte {
	if g.stored.LabelModel == nil {
		return networkFormat.Marshal(g.stored)
	}
	return labelModelFormat.Marshal(g.stored)
}

// Load decodes and validates a generator that was fitted for tableSchema.
func Load(tableSchema *schema.Schema, encoded []byte) (*Generator, error) {
	g := &Generator{schema: tableSchema}
	if networkFormat.Unmarshal(encoded, &g.stored) != nil {
		if err := labelModelFormat.Unmarshal(encoded, &g.stored); err != nil {
			return nil, err
		}
	}
	if g.stored.SchemaDigest != tableSchema.Digest() || len(g.stored.Outputs) != len(tableSchema.Columns) {
		return nil, fmt.Errorf("generator was fitted for a schema other than that of table %q", tableSchema.Name)
	}
	network := g.stored.Network
	if err := network.Validate(); err != nil {
		return nil, fmt.Errorf("generator is corrupt: %w", err)
	}
	for column, output := range g.stored.Outputs {
		if output < 0 || output >= len(network) || network[output].ValueCount != countCodes(tableSchema, column) {
			return nil, fmt.Errorf("generator is corrupt: variable %d does not draw the codes of column %q",
				output, tableSchema.Columns[column].Name)
		}
	}
	if err := g.validateCorrections(); err != nil {
		return nil, fmt.Errorf("generator is corrupt: %w", err)
	}
	return g, nil
}

func (g *Generator) validateCorrections() error {
	if g.stored.Transport != nil {
		if err := g.stored.Transport.Validate(g.schema); err != nil {
			return err
		}
	}
	if g.stored.LabelModel != nil {
		return g.stored.LabelModel.Validate(g.schema)
	}
	return nil
}

// countCodes returns the number of valid codes of a column. The label is never missing.
func countCodes(tableSchema *schema.Schema, column int) int {
	if column == tableSchema.LabelIndex() {
		return tableSchema.ClassCount()
	}
	return tableSchema.Columns[column].LevelCount() + 1
}

// Package table is the differentially private generator for tables.
//
// Noisy histograms define the features of a chain of conditional models, package chainfit fits its weights,
// and package labelfit fits a richer model that redraws the label. Only those two packages, histograms.go,
// tails.go and labels.go touch private data.
package table

import (
	"errors"
	"fmt"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/chain"
	"cirrus.example/cirrus/internal/numeric/sampler"
	"cirrus.example/cirrus/internal/numeric/softlabel"
	"cirrus.example/cirrus/internal/privacy/generator/table/labelfit"
	"cirrus.example/cirrus/internal/privacy/generator/table/transport"
)

// Version 1 has a network. Version 2 adds a label model, and may have a transport. Version 3 has a chain,
// and version 4 also equations.
var (
	networkFormat    = codec.Format{Name: "table generator", Version: 1}
	labelModelFormat = codec.Format{Name: "table generator", Version: 2}
	chainFormat      = codec.Format{Name: "table generator", Version: 3}
	equationFormat   = codec.Format{Name: "table generator", Version: 4}
)

// Generator draws synthetic rows. It is immutable.
type Generator struct {
	schema *schema.Schema
	// projections has an element for each label model.
	projections []schema.Projection
	stored      storedGenerator
}

type storedGenerator struct {
	SchemaDigest digest.Digest    `json:"schema_digest"`
	Chain        *chain.Sampler   `json:"chain,omitempty"`
	Equations    []batch.Equation `json:"equations,omitempty"`
	// Without a chain, Outputs holds the variable of Network that draws each column's code, and Transport,
	// if present, then moves the numbers.
	Network   sampler.Network `json:"network,omitempty"`
	Outputs   []int           `json:"outputs,omitempty"`
	Transport *transport.Map  `json:"transport,omitempty"`
	// LabelModel, if present, replaces the labels. LaterLabelModels does so for the other outcomes that are categories.
	LabelModel       *labelfit.Model   `json:"label_model,omitempty"`
	LaterLabelModels []*labelfit.Model `json:"later_label_models,omitempty"`
}

func newGenerator(tableSchema *schema.Schema) *Generator {
	return &Generator{
		tableSchema,
		tableSchema.ListLabelProjections(),
		storedGenerator{SchemaDigest: tableSchema.Digest()},
	}
}

// listLabelModels returns the model of each projection so far, or nil if the chain draws its label.
func (g *Generator) listLabelModels() []*labelfit.Model {
	return append([]*labelfit.Model{g.stored.LabelModel}, g.stored.LaterLabelModels...)
}

// Sample draws rowCount independent rows. Equal arguments give equal rows on every processor.
func (g *Generator) Sample(seed [32]byte, rowCount int) *batch.Batch {
	rows := batch.NewPooled(g.schema, rowCount)
	if g.stored.Chain != nil {
		g.stored.Chain.Sample(seed, rows.Columns)
	} else {
		g.stored.Network.Sample(seed, g.stored.Outputs, rows.Columns)
	}
	if g.stored.Transport != nil {
		g.stored.Transport.MoveRows(rows.Columns)
	}
	rows.SolveEquations(g.stored.Equations)
	logits := logitBuffers.Get()
	defer logitBuffers.Put(logits)
	for index, model := range g.listLabelModels() {
		if model != nil {
			projected, columns := g.projections[index].Schema, schema.SelectColumns(g.projections[index], rows.Columns)
			*logits = model.FillLogits(*logits, columns)
			softlabel.DrawLabels(columns[projected.LabelIndex()], *logits, projected.ClassCount(),
				softlabel.DeriveSeed(seed, index))
		}
	}
	return rows
}

var logitBuffers bufferpool.Scratch[[]int32]

// Marshal returns the encoding that Load reads.
func (g *Generator) Marshal() []byte {
	switch {
	case len(g.stored.Equations) > 0:
		return equationFormat.Marshal(g.stored)
	case g.stored.Chain != nil:
		return chainFormat.Marshal(g.stored)
	case g.stored.LabelModel != nil:
		return labelModelFormat.Marshal(g.stored)
	}
	return networkFormat.Marshal(g.stored)
}

// Load decodes and validates a generator of any format version that was fitted for tableSchema.
func Load(tableSchema *schema.Schema, encoded []byte) (*Generator, error) {
	g := &Generator{schema: tableSchema, projections: tableSchema.ListLabelProjections()}
	if networkFormat.Unmarshal(encoded, &g.stored) != nil && labelModelFormat.Unmarshal(encoded, &g.stored) != nil &&
		equationFormat.Unmarshal(encoded, &g.stored) != nil {
		if err := chainFormat.Unmarshal(encoded, &g.stored); err != nil {
			return nil, err
		}
	}
	if g.stored.SchemaDigest != tableSchema.Digest() {
		return nil, fmt.Errorf("generator was fitted for a schema other than that of table %q", tableSchema.Name)
	}
	if err := g.validateParts(); err != nil {
		return nil, fmt.Errorf("generator is corrupt: %w", err)
	}
	return g, nil
}

func (g *Generator) validateParts() (err error) {
	if g.stored.Chain != nil {
		err = g.stored.Chain.Validate(g.schema, chain.OrderColumns(g.schema))
	} else {
		err = g.validateNetwork()
	}
	err = errors.Join(err, batch.ValidateEquations(g.schema, g.stored.Equations))
	if g.stored.Transport != nil {
		err = errors.Join(err, g.stored.Transport.Validate(g.schema))
	}
	for index, model := range g.listLabelModels() {
		if model != nil && index >= len(g.projections) {
			return fmt.Errorf("it has %d label models; expected at most %d", index+1, len(g.projections))
		} else if model != nil {
			err = errors.Join(err, model.Validate(g.projections[index].Schema))
		}
	}
	return err
}

func (g *Generator) validateNetwork() error {
	network := g.stored.Network
	if len(g.stored.Outputs) != len(g.schema.Columns) {
		return fmt.Errorf("network has %d outputs; expected %d", len(g.stored.Outputs), len(g.schema.Columns))
	}
	for column, output := range g.stored.Outputs {
		if output < 0 || output >= len(network) || network[output].ValueCount != countCodes(g.schema, column) {
			return fmt.Errorf("variable %d does not draw the codes of column %q", output, g.schema.Columns[column].Name)
		}
	}
	return network.Validate()
}

// countCodes returns the number of valid codes of a column. An outcome is never missing.
func countCodes(tableSchema *schema.Schema, column int) int {
	if tableSchema.IsOutcome(column) {
		return tableSchema.Columns[column].LevelCount()
	}
	return tableSchema.Columns[column].LevelCount() + 1
}

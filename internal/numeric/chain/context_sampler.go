package chain

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// DrawnRowCount is the number of rows that a ContextDrawer draws together.
	DrawnRowCount = groupRowCount
	// contextWeightUnit is the integer value of a weight of 1. It is finer than that of a Function, because an error
	// in the weight of a slowly changing feature adds up over the steps.
	contextWeightUnit = 1 << 11
)

// ContextSampler is the Sampler of a context layout. A decoded one must pass Validate.
type ContextSampler struct {
	// Steps has no features, and its functions are empty.
	Steps []Step `json:"steps"`
	// Weights[step][node][feature] has the nodes in the order of a step's Values, followed by Missing.
	Weights [][][]int16 `json:"weights"`

	prepareOnce sync.Once
	programs    []contextProgram
}

type contextProgram struct {
	program

	// weights has a row for each node, in units that give an output.
	weights linalg.Matrix
	panels  []panel
}

// CompileContext is Compile for a context layout.
func (l *Layout) CompileContext(weights linalg.Matrix) *ContextSampler {
	s, nodeWeights := &ContextSampler{}, weights.Transpose()
	quantizeNode := func(node int) (quantized []int16) {
		factor := float64(contextWeightUnit)
		if l.Nodes[node].Kind == NodeScale {
			factor *= math.Log2E
		}
		for _, weight := range nodeWeights.Row(node) {
			quantized = append(quantized, int16(roundValue(factor*float64(weight), math.MaxInt16)))
		}
		return quantized
	}
	for index := range l.Columns {
		c := &l.Columns[index]
		start, end := c.getValueNodes()
		step := c.compileLevels()
		step.Values, step.Missing = make([]Function, end-start), nil
		var stepWeights [][]int16
		for node := start; node < end; node++ {
			stepWeights = append(stepWeights, quantizeNode(node))
		}
		if c.HasMissingNode {
			step.Missing, stepWeights = &Function{}, append(stepWeights, quantizeNode(c.NodeOffset))
		}
		s.Steps, s.Weights = append(s.Steps, step), append(s.Weights, stepWeights)
	}
	return s
}

// CountFeatures returns the number of weights of the first node, or 0 if there is none.
func (s *ContextSampler) CountFeatures() int {
	if len(s.Weights) == 0 || len(s.Weights[0]) == 0 {
		return 0
	}
	return len(s.Weights[0][0])
}

// Validate checks that the sampler draws valid codes for each column of tableSchema in turn.
func (s *ContextSampler) Validate(tableSchema *schema.Schema, featureCount int) error {
	if len(s.Steps) != len(tableSchema.Columns) || len(s.Weights) != len(s.Steps) {
		return fmt.Errorf("chain has %d steps; expected %d", len(s.Steps), len(tableSchema.Columns))
	}
	hasOtherFeatures := func(weights []int16) bool { return len(weights) != featureCount }
	for index, step := range s.Steps {
		if nodes := s.Weights[index]; step.Column != index || len(step.Features) > 0 || len(nodes) == 0 ||
			len(nodes) != len(step.listFunctions()) || slices.ContainsFunc(nodes, hasOtherFeatures) {
			return fmt.Errorf("chain's step %d does not draw its column from %d features", index, featureCount)
		}
		if err := step.validateShape(tableSchema, 0); err != nil {
			return fmt.Errorf("chain's step for column %q %w", tableSchema.Columns[index].Name, err)
		}
	}
	return nil
}

func (s *ContextSampler) preparePrograms() {
	for index, nodes := range s.Weights {
		p := contextProgram{
			program: newProgram(&s.Steps[index], 0),
			weights: linalg.NewMatrix(len(nodes), len(nodes[0])),
		}
		for node, weights := range nodes {
			for feature, weight := range weights {
				p.weights.Row(node)[feature] = float32(weight) * (1.0 * outputUnit / FeatureUnit / contextWeightUnit)
			}
		}
		p.panels = listPanels(0, len(nodes), len(nodes[0]), func(feature int) bool {
			return slices.ContainsFunc(nodes, func(weights []int16) bool { return weights[feature] != 0 })
		})
		s.programs = append(s.programs, p)
	}
}

// ContextDrawer draws the cells of up to DrawnRowCount rows, one column at a time. Package linalg rounds alike on every
// processor, so the cells are equal too.
type ContextDrawer struct {
	programs []contextProgram
	group    *rowGroup
	// features has a row for each feature, and sums one for each node of a step.
	features, sums linalg.Matrix
	outputs        [maxGroupCount + 1]vector
}

// NewDrawer is safe for concurrent use, but its result is not.
func (s *ContextSampler) NewDrawer(random *rand.ChaCha8) *ContextDrawer {
	// A stride that is no power of two spreads one row's features over the sets of the cache.
	const stride = DrawnRowCount + 16
	s.prepareOnce.Do(s.preparePrograms)
	d := &ContextDrawer{
		programs: slices.Clone(s.programs), group: new(Sampler).newRowGroup(random),
		features: linalg.NewMatrix(s.programs[0].weights.ColumnCount, stride),
	}
	d.sums = linalg.NewMatrix(len(d.outputs), DrawnRowCount)
	for index := range d.programs {
		p := &d.programs[index]
		p.nodes = slices.Clone(p.nodes)
		for node := range p.weights.RowCount {
			p.nodes[node].supplied = &d.outputs[node]
		}
	}
	return d
}

// SetFeatures sets one row's features from start on. They are in units of 1/FeatureUnit.
func (d *ContextDrawer) SetFeatures(row, start int, features []int16) {
	position := start*d.features.Stride + row
	for _, value := range features {
		d.features.Data[position] = float32(value)
		position += d.features.Stride
	}
}

// DrawCodes returns the cells of one column for the first rowCount rows. The next call overwrites them.
func (d *ContextDrawer) DrawCodes(column, rowCount int) []byte {
	p := &d.programs[column]
	sums := d.sums.SliceRows(0, p.weights.RowCount).SliceColumns(0, rowCount)
	clear(d.sums.Data[:sums.RowCount*d.sums.Stride])
	for _, panel := range p.panels {
		linalg.AddProduct(sums, p.weights.SliceColumns(panel.featureStart, panel.featureEnd),
			d.features.SliceRows(panel.featureStart, panel.featureEnd).SliceColumns(0, rowCount))
	}
	for node := range sums.RowCount {
		for row, sum := range sums.Row(node) {
			d.outputs[node][row] = saturateOutput(int32(sum))
		}
	}
	p.drawCodes(d.group, &d.group.codes)
	return d.group.codes[:rowCount]
}

// ComputeProbability returns the probability of the second code in a row of the column that was just drawn, which must
// have one logit: that of a second value, or of a missing cell. It is accurate to 0.3%.
func (d *ContextDrawer) ComputeProbability(row int) float32 {
	exponent := float64(d.outputs[0][row]) * (-math.Log2E * (1 << (exponentBits - outputBits)))
	return float32(1 / (1 + computePowerOfTwo(int64(exponent))))
}

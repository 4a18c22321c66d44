package labelmodel

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/softlabel"
)

// maxPairLogit keeps a sum of logits within int32.
const maxPairLogit = 1 << 24

// effectGroupSize columns share each pass over the sums of main effects.
const effectGroupSize = 8

func countPaddingColumns(columnCount int) int { return -columnCount & (effectGroupSize - 1) }

// evaluator computes a Model's logits in integers, in which a second input's weighted sum stays within maxExactInteger.
type evaluator interface {
	// addLogits adds the row's logit i, without its intercept, to logits[row*stride+i].
	addLogits(logits []int32, stride int, columns [][]byte)
}

// newEvaluator returns the fastest evaluator that the processor supports. All give identical output.
var newEvaluator = newPanelEvaluator

// pairScales keeps a quadratic form within the integers that float32 holds.
type pairScales struct {
	// productScale is the power of two that makes inputs·pairs small enough for an exact dot product
	// with the inputs. logitScale converts that dot product to units of 1/softlabel.LogitUnit.
	productScale float32
	logitScale   float64
}

func (m *Model) choosePairScales(logit *Logit) pairScales {
	shift := 0
	if !logit.IsExact {
		shift = chooseProductShift(m.boundInputs(), m.boundProducts(logit.Pairs))
	}
	return pairScales{
		float32(math.Ldexp(1, -shift)),
		math.Ldexp(float64(softlabel.LogitUnit)/(InputUnit*InputUnit), shift-logit.PairExponent),
	}
}

func (s *pairScales) convertSum(sum int32) int32 {
	return int32(min(max(int64(float64(sum)*s.logitScale), -maxPairLogit), maxPairLogit))
}

// panelEvaluator has a row's inputs in the lanes.
type panelEvaluator struct {
	inputs integerInputs
	logits []logitTables
}

type logitTables struct {
	pairScales
	codes [][256]int32
	// panels is empty if all pair weights are zero.
	panels []pairPanel
}

func newPanelEvaluator(m *Model) evaluator {
	e := &panelEvaluator{inputs: newIntegerInputs(m.Inputs)}
	for _, logit := range m.Logits {
		tables := m.newLogitTables(&logit)
		if len(logit.Pairs) > 0 {
			tables.panels = e.inputs.buildPanels(logit.Pairs, m.countInputs())
		}
		e.logits = append(e.logits, tables)
	}
	return e
}

// newLogitTables leaves the panels empty.
func (m *Model) newLogitTables(logit *Logit) logitTables {
	tables := logitTables{codes: make([][256]int32, len(logit.Codes)+countPaddingColumns(len(logit.Codes)))}
	for column, codes := range logit.Codes {
		for code, effect := range codes {
			tables.codes[column][code] = int32(effect)
		}
	}
	if len(logit.Pairs) > 0 {
		tables.pairScales = m.choosePairScales(logit)
	}
	return tables
}

// chooseProductShift terminates because maxInputCount·maxInputMagnitude is below maxExactInteger.
func chooseProductShift(inputBounds, productBounds []int64) int {
	for shift := 0; ; shift++ {
		total := int64(0)
		for input, bound := range inputBounds {
			total += bound * (productBounds[input]>>shift + 1)
		}
		if total <= maxExactInteger {
			return shift
		}
	}
}

// ComputeLogits returns one logit for each class of each row, row by row, in the units of softlabel.
// It ignores the label's column, and is safe for concurrent use.
func (m *Model) ComputeLogits(columns [][]byte) []int32 {
	m.prepareOnce.Do(func() { m.evaluator = newEvaluator(m) })
	intercepts := make([]int32, max(len(m.Logits), 2))
	firstClass := len(intercepts) - len(m.Logits)
	for index, logit := range m.Logits {
		intercepts[firstClass+index] = int32(logit.Intercept)
	}
	logits := slices.Repeat(intercepts, len(columns[0]))
	if len(logits) > 0 {
		m.evaluator.addLogits(logits[firstClass:], len(intercepts), columns)
	}
	return logits
}

// padColumns returns the columns that sumCodes takes. The tables of the padding are zero.
func padColumns(columns [][]byte) [][]byte {
	for _, codes := range columns {
		_ = codes[len(columns[0])-1] // The kernels check no bounds.
	}
	return slices.Concat(columns, slices.Repeat(columns[:1], countPaddingColumns(len(columns))))
}

func (e *panelEvaluator) addLogits(logits []int32, stride int, columns [][]byte) {
	rowCount := len(columns[0])
	columns = padColumns(columns)
	inputs := make([]int16, evaluationChunkSize*e.inputs.getStride())
	pairSums := make([]partialSums, evaluationChunkSize)
	var sumBuffer [evaluationChunkSize]int32
	for start := 0; start < rowCount; start += evaluationChunkSize {
		end := min(start+evaluationChunkSize, rowCount)
		e.inputs.gatherInputs(inputs, columns, start, end)
		for index := range e.logits {
			tables := &e.logits[index]
			sums := sumBuffer[:end-start]
			tables.sumCodes(sums, columns, start)
			tables.addPairs(sums, &e.inputs, inputs, pairSums)
			for row, sum := range sums {
				logits[(start+row)*stride+index] += sum
			}
		}
	}
}

// sumCodes writes the main effects of the rows from start on. columns has a multiple of effectGroupSize elements.
func (t *logitTables) sumCodes(sums []int32, columns [][]byte, start int) {
	clear(sums)
	for column := 0; column < len(columns); column += effectGroupSize {
		addEffects(
			sums,
			(*[effectGroupSize][]byte)(columns[column:]),
			start,
			(*[effectGroupSize][256]int32)(t.codes[column:]),
		)
	}
}

func addEffectsPortable(
	sums []int32,
	columns *[effectGroupSize][]byte,
	start int,
	tables *[effectGroupSize][256]int32,
) {
	for index, codes := range columns {
		for row, code := range codes[start:][:len(sums)] {
			sums[row] += tables[index][code]
		}
	}
}

// addPairs adds each row's quadratic form to sums. inputs and the scratch memory pairSums hold a whole chunk.
func (t *logitTables) addPairs(sums []int32, layout *integerInputs, inputs []int16, pairSums []partialSums) {
	if len(t.panels) == 0 {
		return
	}
	clear(pairSums)
	for _, panel := range t.panels {
		addPanel(pairSums[:len(sums)], inputs, layout.getStride(), panel, layout.getFirstInput(), t.productScale)
	}
	for row := range sums {
		lanes := &pairSums[row]
		total := lanes[0] + lanes[1] + lanes[2] + lanes[3] + lanes[4] + lanes[5] + lanes[6] + lanes[7]
		sums[row] += t.convertSum(total)
	}
}

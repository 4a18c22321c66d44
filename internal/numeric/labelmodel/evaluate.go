package labelmodel

import (
	"math"

	"cirrus.example/cirrus/internal/numeric/softlabel"
)

// maxPairLogit keeps a sum of logits within int32.
const maxPairLogit = 1 << 24

// evaluator computes a Model's logits in integers, whose partial sums stay within maxExactInteger.
type evaluator struct {
	inputs integerInputs
	logits []logitTables
}

type logitTables struct {
	codes [][256]int16
	// panels is empty if all pair weights are zero.
	panels []pairPanel
	// productScale is the power of two that makes inputs·pairs small enough for an exact dot product
	// with the inputs. logitScale converts that dot product to units of 1/softlabel.LogitUnit.
	productScale float32
	logitScale   float64
}

func (m *Model) prepareEvaluator() {
	m.evaluator = &evaluator{inputs: newIntegerInputs(m.Inputs)}
	for _, logit := range m.Logits {
		tables := logitTables{codes: make([][256]int16, len(logit.Codes))}
		for column, codes := range logit.Codes {
			copy(tables.codes[column][:], codes)
		}
		if len(logit.Pairs) > 0 {
			tables.panels = m.evaluator.inputs.buildPanels(logit.Pairs, m.countInputs())
			shift := chooseProductShift(m.boundInputs(), m.boundProducts(logit.Pairs))
			tables.productScale = float32(math.Ldexp(1, -shift))
			tables.logitScale = math.Ldexp(float64(softlabel.LogitUnit)/(InputUnit*InputUnit), shift-logit.PairExponent)
		}
		m.evaluator.logits = append(m.evaluator.logits, tables)
	}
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
	m.prepareOnce.Do(m.prepareEvaluator)
	rowCount := len(columns[0])
	classCount := len(m.Logits)
	if classCount == 1 {
		classCount = 2
	}
	firstClass := classCount - len(m.Logits)
	logits := make([]int32, rowCount*classCount)
	inputs := make([]int16, evaluationChunkSize*m.evaluator.inputs.getStride())
	pairSums := make([]partialSums, evaluationChunkSize)
	var sumBuffer [evaluationChunkSize]int32
	for start := 0; start < rowCount; start += evaluationChunkSize {
		end := min(start+evaluationChunkSize, rowCount)
		m.evaluator.inputs.gatherInputs(inputs, columns, start, end)
		for index := range m.Logits {
			tables := &m.evaluator.logits[index]
			sums := sumBuffer[:end-start]
			tables.sumCodes(sums, columns, start)
			tables.addPairs(sums, &m.evaluator.inputs, inputs, pairSums)
			for row, sum := range sums {
				logits[(start+row)*classCount+firstClass+index] = sum + int32(m.Logits[index].Intercept)
			}
		}
	}
	return logits
}

// sumCodes writes the main effects of the rows from start on. It takes four columns in each pass over sums.
func (t *logitTables) sumCodes(sums []int32, columns [][]byte, start int) {
	clear(sums)
	column := 0
	for ; column+4 <= len(columns); column += 4 {
		tables := (*[4][256]int16)(t.codes[column:])
		first := columns[column][start:][:len(sums)]
		second := columns[column+1][start:][:len(sums)]
		third := columns[column+2][start:][:len(sums)]
		fourth := columns[column+3][start:][:len(sums)]
		for row := range sums {
			sums[row] += int32(tables[0][first[row]]) + int32(tables[1][second[row]]) +
				int32(tables[2][third[row]]) + int32(tables[3][fourth[row]])
		}
	}
	for ; column < len(columns); column++ {
		for row, code := range columns[column][start:][:len(sums)] {
			sums[row] += int32(t.codes[column][code])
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
		logit := float64(total) * t.logitScale
		sums[row] += int32(min(max(int64(logit), -maxPairLogit), maxPairLogit))
	}
}

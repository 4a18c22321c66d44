package labelmodel

import (
	"math"

	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/softlabel"
)

const (
	// panelWidth divides the triangular matrix of pair weights, so that most of its zeros are skipped.
	panelWidth = 32
	// maxPairLogit keeps a sum of logits within int32.
	maxPairLogit = 1 << 24
)

// evaluator computes a Model's logits. It uses the float32 kernels of linalg on integers whose
// partial sums stay within maxExactInteger, so no operation rounds except RoundScaled.
type evaluator struct {
	inputs inputTable
	logits []logitTables
}

type logitTables struct {
	codes [][256]int16
	// pairs is strictly upper triangular. It has no rows if all weights are zero.
	pairs linalg.Matrix
	// productScale is the power of two that makes inputs·pairs small enough for an exact dot product
	// with the inputs. logitScale converts that dot product to units of 1/softlabel.LogitUnit.
	productScale float32
	logitScale   float64
}

func (m *Model) prepareEvaluator() {
	m.evaluator = &evaluator{inputs: newInputTable(m.Inputs)}
	for _, logit := range m.Logits {
		tables := logitTables{codes: make([][256]int16, len(logit.Codes))}
		for column, codes := range logit.Codes {
			copy(tables.codes[column][:], codes)
		}
		if len(logit.Pairs) > 0 {
			width := padToVector(m.evaluator.inputs.inputCount)
			tables.pairs = linalg.NewMatrix(width, width)
			index := 0
			for first, second := range iteratePairs(m.countInputs()) {
				tables.pairs.Row(first)[second] = float32(logit.Pairs[index])
				index++
			}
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
	inputBuffer := m.evaluator.inputs.newBuffer()
	productBuffer := linalg.NewMatrix(ChunkSize, inputBuffer.ColumnCount)
	var sumBuffer [ChunkSize]int32
	for start := 0; start < rowCount; start += ChunkSize {
		end := min(start+ChunkSize, rowCount)
		inputs := m.evaluator.inputs.gatherInputs(inputBuffer, columns, start, end)
		for index := range m.Logits {
			tables := &m.evaluator.logits[index]
			sums := sumBuffer[:end-start]
			tables.sumCodes(sums, columns, start)
			tables.addPairs(sums, inputs, productBuffer.SliceRows(0, len(sums)))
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

// addPairs adds each row's quadratic form to sums. products is scratch memory of the shape of inputs.
func (t *logitTables) addPairs(sums []int32, inputs, products linalg.Matrix) {
	width := t.pairs.RowCount
	if width == 0 {
		return
	}
	for end := width; end > 0; end -= panelWidth {
		start := max(end-panelWidth, 0)
		panel := t.pairs.SliceRows(0, end).SliceColumns(start, end)
		linalg.Multiply(products.SliceColumns(start, end), inputs.SliceColumns(0, end), panel)
	}
	linalg.RoundScaled(products.Data[:len(sums)*width], t.productScale)
	for row := range sums {
		logit := float64(linalg.Dot(products.Row(row), inputs.Row(row))) * t.logitScale
		sums[row] += int32(min(max(int64(logit), -maxPairLogit), maxPairLogit))
	}
}

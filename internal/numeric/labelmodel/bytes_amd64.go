//go:build !purego

package labelmodel

import (
	"math"
	"slices"
)

const (
	// byteRowCount rows are evaluated together, one in each 16-bit lane.
	byteRowCount = 128
	// Two weights of maxByteWeight times two bytes do not saturate.
	maxByteWeight = 64
	// twoCopies repeats 16 bits in 32.
	twoCopies = 1<<16 + 1
)

// pairVector holds two consecutive inputs of each row, each less its lowest value.
type pairVector = [byteRowCount]uint16

// byteEvaluator multiplies bytes and skips zero weights, so it is faster than panelEvaluator for the small, sparse
// weights of Model.CoarsenPairs. It takes only exact logits. See journal/chain-sampler.md.
type byteEvaluator struct {
	lookups    []inputLookup
	inputCount int
	logits     []byteLogit
}

// inputLookup writes up to four inputs of one column to two vectors.
type inputLookup struct {
	column, firstPair int
	// keptBits selects the input of an earlier column in the first vector.
	keptBits int16
	entries  *[256]uint32
}

type byteLogit struct {
	logitTables

	// program holds blocks. Each sums some terms in 16 bits, and multiplies the sum by one second input.
	program []byteTerm
}

// byteTerm holds the offset in bytes of a pairVector, and two copies of a pair of weights. A block starts with its
// count of terms and its bias, then a term that selects its second input, and then that input's lowest value.
type byteTerm = [2]int32

const blockHeaderSize = 3

func newByteTerm(pair int, lowWeight, highWeight int32) byteTerm {
	return byteTerm{int32(pair * 2 * byteRowCount), (lowWeight&0xff | highWeight&0xff<<8) * twoCopies}
}

// newEvaluatorAVX2 returns the faster of the evaluators that can take m.
func newEvaluatorAVX2(m *Model) evaluator {
	if e := newByteEvaluator(m); e != nil {
		return e
	}
	return newPanelEvaluator(m)
}

// newByteEvaluator returns nil if m does not suit it.
func newByteEvaluator(m *Model) *byteEvaluator {
	inputs := slices.Concat(m.Inputs...)
	exceedsByte := func(values []int16) bool {
		return max(slices.Max(values), 0)-min(slices.Min(values), 0) > math.MaxUint8
	}
	isRounded := func(logit Logit) bool { return len(logit.Pairs) > 0 && !logit.IsExact }
	if slices.ContainsFunc(inputs, exceedsByte) || slices.ContainsFunc(m.Logits, isRounded) {
		return nil
	}
	e := new(byteEvaluator)
	var lowestValues []int32
	for column, columnInputs := range m.Inputs {
		for index, values := range columnInputs {
			if index == 0 || e.inputCount/2 == e.lookups[len(e.lookups)-1].firstPair+2 {
				e.lookups = append(
					e.lookups,
					inputLookup{column, e.inputCount / 2, int16(e.inputCount % 2 * 0xff), new([256]uint32)},
				)
			}
			lookup, lowest := e.lookups[len(e.lookups)-1], slices.Min(values)
			for code, value := range values {
				lookup.entries[code] |= uint32(value-lowest) << (8 * (e.inputCount - 2*lookup.firstPair))
			}
			lowestValues = append(lowestValues, int32(lowest))
			e.inputCount++
		}
	}
	for _, logit := range m.Logits {
		// With more terms than that, the panels are as fast.
		program := m.buildByteProgram(logit.Pairs, lowestValues, len(logit.Pairs))
		if len(program) > len(logit.Pairs) {
			return nil
		}
		e.logits = append(e.logits, byteLogit{m.newLogitTables(&logit), program})
	}
	return e
}

// buildByteProgram stops once the program exceeds maxLength.
func (m *Model) buildByteProgram(pairs []int16, lowestValues []int32, maxLength int) (program []byteTerm) {
	if len(pairs) == 0 {
		return nil
	}
	// The padding is an input that is always zero.
	bounds, lowestValues := append(m.boundInputs(), 0), append(slices.Clone(lowestValues), 0)
	weights := make([][]int32, len(bounds)-1)
	for second := range weights {
		weights[second] = make([]int32, len(bounds)&^1)
	}
	for first, second := range m.IteratePairs() {
		weights[second][first], pairs = int32(pairs[0]), pairs[1:]
	}
	for second, row := range weights {
		header, magnitude := -1, int64(0)
		for first := 0; first < len(row) && len(program) <= maxLength; first += 2 {
			for row[first] != 0 || row[first+1] != 0 {
				low, high := min(
					max(row[first], -maxByteWeight),
					maxByteWeight,
				), min(
					max(row[first+1], -maxByteWeight),
					maxByteWeight,
				)
				row[first], row[first+1] = row[first]-low, row[first+1]-high
				termMagnitude := int64(max(low, -low))*bounds[first] + int64(max(high, -high))*bounds[first+1]
				if magnitude += termMagnitude; header < 0 || magnitude > math.MaxInt16 {
					header, magnitude = len(program), termMagnitude
					selector := newByteTerm(second/2, int32(1-second%2), int32(second%2))
					program = append(
						program,
						byteTerm{},
						selector,
						byteTerm{0, lowestValues[second] & 0xffff * twoCopies},
					)
				}
				program = append(program, newByteTerm(first/2, low, high))
				bias := program[header][1] + low*lowestValues[first] + high*lowestValues[first+1]
				program[header] = byteTerm{int32(len(program) - header - blockHeaderSize), bias & 0xffff * twoCopies}
			}
		}
	}
	return program
}

func (e *byteEvaluator) addLogits(logits []int32, stride int, columns [][]byte) {
	rowCount := len(columns[0])
	columns = padColumns(columns)
	// A lookup writes two vectors, so it can pass the last pair.
	inputs := make([]pairVector, e.inputCount/2+2)
	var lastCodes [byteRowCount]byte
	var effects [byteRowCount]int32
	// products holds the even rows, and then the odd ones.
	var products [2][byteRowCount / 2]int32
	for start := 0; start < rowCount; start += byteRowCount {
		for _, lookup := range e.lookups {
			codes := columns[lookup.column][start:]
			if len(codes) < byteRowCount {
				copy(lastCodes[:], codes)
				codes = lastCodes[:]
			}
			lookUpInputsAVX2(&inputs[lookup.firstPair], (*[byteRowCount]byte)(codes), lookup.entries, lookup.keptBits)
		}
		for index := range e.logits {
			logit, sums := &e.logits[index], effects[:min(byteRowCount, rowCount-start)]
			logit.sumCodes(sums, columns, start)
			clear(products[:])
			sumByteProductsAVX2(&products, inputs, logit.program)
			for row, sum := range sums {
				logits[(start+row)*stride+index] += sum + logit.convertSum(products[row&1][row>>1])
			}
		}
	}
}

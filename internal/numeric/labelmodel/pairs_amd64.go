//go:build !purego

package labelmodel

import (
	"golang.org/x/sys/cpu"

	"cirrus.example/cirrus/internal/base/simd"
)

func init() {
	if cpu.X86.HasAVX2 {
		copyGroups = copyGroupsVectorized
		addEffects = addEffectsAMD64
		addPanel = addPanelAVX2
		newEvaluator = newEvaluatorAVX2
	}
	if simd.HasAVX512 {
		newEvaluator = newEvaluatorAVX512
	}
}

// copyGroupsVectorized leaves the rows beyond a multiple of 8 to the portable kernel.
func copyGroupsVectorized(output []int16, stride int, codes []byte, values *[256][groupSize]int16) {
	prefixLength := len(codes) &^ 7
	if prefixLength > 0 {
		copyGroupsAVX2(output, stride, codes[:prefixLength], values)
	}
	if prefixLength < len(codes) {
		copyGroupsPortable(output[prefixLength*stride:], stride, codes[prefixLength:], values)
	}
}

const (
	// groupRowCount rows are evaluated together, one in each lane.
	groupRowCount = 64
	// blockWidth second inputs share each pass over the first inputs.
	blockWidth = 4
)

// pairLookup converts codes to pairs of 16-bit values.
type pairLookup struct {
	columns []int32
	tables  []simd.WordTable
}

func (l *pairLookup) addTable(column int, values []int16) {
	l.columns, l.tables = append(l.columns, int32(column)), append(l.tables, simd.NewWordTable(values))
}

// padTables appends tables of zeros up to a multiple of width.
func (l *pairLookup) padTables(width int) {
	for len(l.tables)%width != 0 {
		l.addTable(0, nil)
	}
}

// lookUpPairs returns a prefix of buffer.
func (l *pairLookup) lookUpPairs(buffer [][groupRowCount]int32, codes [][groupRowCount]byte) [][groupRowCount]int32 {
	buffer = buffer[:len(l.tables)/2]
	lookUpPairsAVX512(buffer, codes, l.columns, l.tables)
	return buffer
}

// evaluatorAVX512 looks up inputs and main effects by permutations, which needs the rows in the lanes.
type evaluatorAVX512 struct {
	inputs pairLookup
	logits []logitAVX512
}

type logitAVX512 struct {
	pairScales
	mainEffects pairLookup
	// weights holds, for each block of second inputs, an element for each two inputs up to the block's end.
	weights [][blockWidth][2]int16
}

func newEvaluatorAVX512(m *Model) evaluator {
	e := &evaluatorAVX512{logits: make([]logitAVX512, len(m.Logits))}
	for column, inputs := range m.Inputs {
		for _, values := range inputs {
			e.inputs.addTable(column, values)
		}
	}
	e.inputs.padTables(blockWidth)
	findBlockStart := func(block int) int { return block * (block + 1) / 2 * (blockWidth / 2) }
	for index, source := range m.Logits {
		logit := &e.logits[index]
		for column, values := range source.Codes {
			logit.mainEffects.addTable(column, values)
		}
		logit.mainEffects.padTables(2)
		if pairs := source.Pairs; len(pairs) > 0 {
			logit.pairScales = m.choosePairScales(&source)
			logit.weights = make([][blockWidth][2]int16, findBlockStart(len(e.inputs.tables)/blockWidth))
			for first, second := range iteratePairs(m.countInputs()) {
				logit.weights[findBlockStart(second/blockWidth)+first/2][second%blockWidth][first%2] = pairs[0]
				pairs = pairs[1:]
			}
		}
	}
	return e
}

func (e *evaluatorAVX512) addLogits(logits []int32, stride int, columns [][]byte) {
	codes := make([][groupRowCount]byte, len(columns))
	inputBuffer := make([][groupRowCount]int32, len(e.inputs.tables)/2)
	effectBuffer := make([][groupRowCount]int32, len(e.logits[0].mainEffects.tables)/2)
	for start := 0; start < len(columns[0]); start += groupRowCount {
		for column := range columns {
			copy(codes[column][:], columns[column][start:])
		}
		var inputs [][groupRowCount]int32
		for index := range e.logits {
			logit := &e.logits[index]
			var effects, products [groupRowCount]int32
			sumPairsAVX512(&effects, logit.mainEffects.lookUpPairs(effectBuffer, codes))
			if len(logit.weights) > 0 {
				if inputs == nil {
					inputs = e.inputs.lookUpPairs(inputBuffer, codes)
				}
				sumProductsAVX512(&products, inputs, logit.weights, logit.productScale)
			}
			for row := range min(groupRowCount, len(columns[0])-start) {
				logits[(start+row)*stride+index] += effects[row] + logit.convertSum(products[row])
			}
		}
	}
}

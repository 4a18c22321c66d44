package labelmodel

import "math"

const (
	// panelWidth divides the triangular matrix of pair weights, so that most of its zeros are skipped.
	panelWidth = 16
	// evaluationChunkSize is a multiple of the rows that a kernel takes at once.
	evaluationChunkSize = 96
)

// These are the fastest kernels that the processor supports. All give identical output.
var (
	copyGroups = copyGroupsPortable
	addEffects = addEffectsPortable
	addPanel   = addPanelPortable
)

// integerInputs is inputTable for 16-bit integers, of which a processor multiplies twice as many at once.
type integerInputs struct {
	groups []integerGroup
	// A row has padding zeros and then its inputs, which fill whole panels together.
	padding, width int
}

type integerGroup struct {
	column, offset int
	values         *[256][groupSize]int16
}

func newIntegerInputs(inputs [][][]int16) integerInputs {
	source := newInputTable(inputs)
	width := (source.inputCount + panelWidth - 1) / panelWidth * panelWidth
	table := integerInputs{padding: width - source.inputCount, width: width}
	for _, group := range source.groups {
		values := new([256][groupSize]int16)
		for code := range values {
			for index, value := range group.values[code] {
				values[code][index] = int16(value)
			}
		}
		table.groups = append(table.groups, integerGroup{group.column, table.padding + group.offset, values})
	}
	return table
}

// getStride leaves room for the padding of a row's last group.
func (t *integerInputs) getStride() int { return t.width + groupSize }

// gatherInputs writes the inputs of rows [start, end) to buffer, whose padding must be zero.
func (t *integerInputs) gatherInputs(buffer []int16, columns [][]byte, start, end int) {
	buffer = buffer[:(end-start)*t.getStride()]
	for _, group := range t.groups {
		copyGroups(buffer[group.offset:], t.getStride(), columns[group.column][start:end], group.values)
	}
}

func copyGroupsPortable(output []int16, stride int, codes []byte, values *[256][groupSize]int16) {
	for row, code := range codes {
		*(*[groupSize]int16)(output[row*stride:]) = values[code]
	}
}

// pairPanel holds the weights of panelWidth second inputs with each two consecutive first inputs, up to
// and including those second inputs.
type pairPanel = [][panelWidth][2]int16

// partialSums is one row's quadratic form, spread over the lanes of a vector.
type partialSums = [8]int32

// getFirstInput returns the index in a row at which every panel starts.
func (t *integerInputs) getFirstInput() int { return t.padding &^ 1 }

// buildPanels takes the layout of Logit.Pairs.
func (t *integerInputs) buildPanels(pairs []int16, inputCounts []int) []pairPanel {
	panels := make([]pairPanel, t.width/panelWidth)
	for index := range panels {
		panels[index] = make(pairPanel, ((index+1)*panelWidth-t.getFirstInput())/2)
	}
	for first, second := range iteratePairs(inputCounts) {
		first = t.padding + first - t.getFirstInput()
		second = t.padding + second
		panels[second/panelWidth][first/2][second%panelWidth][first%2] = pairs[0]
		pairs = pairs[1:]
	}
	return panels
}

// addPanelPortable adds, for each row and each second input of weights, that input times its weighted sum of
// first inputs. The sum is multiplied by scale and rounded to the nearest integer, ties to even.
func addPanelPortable(
	sums []partialSums, inputs []int16, stride int, weights pairPanel, firstInput int, scale float32,
) {
	for row := range sums {
		rowInputs := inputs[row*stride+firstInput:][:2*len(weights)]
		var products [panelWidth]int32
		for pair := range weights {
			even := int32(rowInputs[2*pair])
			odd := int32(rowInputs[2*pair+1])
			for lane := range products {
				products[lane] += even*int32(weights[pair][lane][0]) + odd*int32(weights[pair][lane][1])
			}
		}
		secondInputs := inputs[row*stride+firstInput+len(rowInputs)-panelWidth:]
		for lane, product := range products {
			rounded := int32(math.RoundToEven(float64(product) * float64(scale)))
			sums[row][lane%len(sums[row])] += rounded * int32(secondInputs[lane])
		}
	}
}

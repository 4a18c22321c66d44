package labelmodel

import "cirrus.example/cirrus/internal/numeric/linalg"

const (
	// ChunkSize is the number of rows whose features are in the first-level cache at once.
	ChunkSize = 64
	groupSize = 4
)

// inputGroup holds up to groupSize inputs of one column, padded with zeros, so that a code's inputs
// are copied by one instruction.
type inputGroup struct {
	column, offset int
	values         *[256][groupSize]float32
}

// inputTable converts codes to inputs, in units of 1/InputUnit.
type inputTable struct {
	groups     []inputGroup
	inputCount int
}

// newInputTable takes the layout of Model.Inputs.
func newInputTable(inputs [][][]int16) inputTable {
	var table inputTable
	for column, columnInputs := range inputs {
		for index, input := range columnInputs {
			if index%groupSize == 0 {
				table.groups = append(table.groups, inputGroup{column, table.inputCount, new([256][groupSize]float32)})
			}
			values := table.groups[len(table.groups)-1].values
			for code, value := range input {
				values[code][index%groupSize] = float32(value)
			}
			table.inputCount++
		}
	}
	return table
}

// newBuffer returns a matrix for gatherInputs. Its rows are padded to whole vectors with zeros.
func (t *inputTable) newBuffer() linalg.Matrix {
	width := padToVector(t.inputCount)
	return linalg.NewMatrix(ChunkSize, width+groupSize).SliceColumns(0, width)
}

// gatherInputs returns the inputs of rows [start, end), as a view of buffer. Each group's padding
// is overwritten by the next group.
func (t *inputTable) gatherInputs(buffer linalg.Matrix, columns [][]byte, start, end int) linalg.Matrix {
	data := buffer.Data[:cap(buffer.Data)]
	for _, group := range t.groups {
		offset := group.offset
		for _, code := range columns[group.column][start:end] {
			*(*[groupSize]float32)(data[offset : offset+groupSize]) = group.values[code]
			offset += buffer.Stride
		}
	}
	return buffer.SliceRows(0, end-start)
}

// quantizeInputs returns the layout of Model.Inputs.
func (b *Basis) quantizeInputs() [][][]int16 {
	inputs := make([][][]int16, len(b.Columns))
	for index, column := range b.Columns {
		for input := range column.InputCount {
			values := make([]int16, column.Inputs.RowCount)
			for code := range values {
				values[code] = int16(column.Inputs.Row(code)[input] * InputUnit)
			}
			inputs[index] = append(inputs[index], values)
		}
	}
	return inputs
}

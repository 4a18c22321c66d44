package sampler

import (
	"encoding/binary"
	"math/bits"
)

// randomState holds laneCount xoshiro128++ generators, word by word. Sampling only post-processes
// a private model, so privacy does not depend on these generators being unpredictable.
type randomState = [4][laneCount]uint32

// parentColumn is an offset and a stride. It adds values[offset+row]·stride to the index of a
// row's first table entry.
type parentColumn = [2]uint32

// drawValues is the fastest kernel that the processor supports. All give identical output.
var drawValues = drawValuesPortable

// combineParents is a vector kernel, or nil. It writes whole groups of 160 rows, which divide blockRowCount.
var combineParents func(output, values []byte, parents []parentColumn)

// maxDigitCount is the number of columns that follow the variables' in the scratch memory of Sample.
const maxDigitCount = 4

// listParentColumns appends the terms of the index of variable's first table entry to columns. Where it can, it
// first joins consecutive parents into a digit of one byte, which costs a fifth of a term for each.
func (n Network) listParentColumns(
	columns []parentColumn, variable *Variable, values []byte, rowCount int,
) []parentColumn {
	stride := variable.Width
	digitCount := 0
	for remaining := variable.Parents; len(remaining) > 0; {
		groupStart := len(columns)
		radix := 1
		for len(remaining) > 0 {
			parent := remaining[len(remaining)-1]
			canJoin := combineParents != nil && digitCount < maxDigitCount && radix*n[parent].ValueCount <= 256
			if len(columns) > groupStart && !canJoin {
				break
			}
			columns = append(columns, parentColumn{uint32(parent * blockRowCount), uint32(radix)})
			radix *= n[parent].ValueCount
			remaining = remaining[:len(remaining)-1]
		}
		offset := columns[groupStart][0]
		if len(columns) > groupStart+1 {
			offset = uint32((len(n) + digitCount) * blockRowCount)
			digitCount++
			combineParents(values[offset:][:rowCount], values, columns[groupStart:])
		}
		columns = append(columns[:groupStart], parentColumn{offset, uint32(stride)})
		stride *= radix
	}
	return columns
}

// drawValuesPortable draws one variable for every row of output.
//
// The product of 24 random bits and width selects an entry with its integer part. The top 16
// bits of its fraction select the entry's value if below the threshold, and otherwise the alias.
func drawValuesPortable(output, values []byte, parents []parentColumn, table []byte, width uint32, state *randomState) {
	for firstRow := 0; firstRow < len(output); firstRow += laneCount {
		var indexes [laneCount]uint32
		for _, parent := range parents {
			for lane, value := range (*[laneCount]byte)(values[int(parent[0])+firstRow:]) {
				indexes[lane] += uint32(value) * parent[1]
			}
		}
		drawn := (*[laneCount]byte)(output[firstRow:])
		for lane, index := range &indexes {
			s0 := state[0][lane]
			s1 := state[1][lane]
			s2 := state[2][lane]
			s3 := state[3][lane]
			product := (bits.RotateLeft32(s0+s3, 7) + s0) >> 8 * width
			s2 = s2 ^ s0
			s3 = s3 ^ s1
			state[0][lane] = s0 ^ s3
			state[1][lane] = s1 ^ s2
			state[2][lane], state[3][lane] = s2^s1<<9, bits.RotateLeft32(s3, 11)

			entry := binary.LittleEndian.Uint32(table[(index+product>>24)*entrySize:])
			isAlias := (entry>>16 - product>>8&0xffff - 1) >> 31
			drawn[lane] = byte(entry >> (isAlias * 8))
		}
	}
}

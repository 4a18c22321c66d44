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

type kernel = func(output, values []byte, parents []parentColumn, table []byte, width uint32, state *randomState)

// kernels lists those that the processor supports, and drawValues is the last and fastest. All give
// identical output.
var (
	kernels    = []kernel{drawValuesPortable}
	drawValues = drawValuesPortable
)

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
			s0, s1, s2, s3 := state[0][lane], state[1][lane], state[2][lane], state[3][lane]
			product := (bits.RotateLeft32(s0+s3, 7) + s0) >> 8 * width
			s2, s3 = s2^s0, s3^s1
			state[0][lane], state[1][lane] = s0^s3, s1^s2
			state[2][lane], state[3][lane] = s2^s1<<9, bits.RotateLeft32(s3, 11)

			entry := binary.LittleEndian.Uint32(table[(index+product>>24)*entrySize:])
			isAlias := (entry>>16 - product>>8&0xffff - 1) >> 31
			drawn[lane] = byte(entry >> (isAlias * 8))
		}
	}
}

package codesum

import "encoding/binary"

// CellShift divides the range of a sum into the cells of a CellTable.
const CellShift = 3

// CellTable holds a code for each range of sums, from the lowest on.
type CellTable = [1 << (16 - CellShift)]byte

// These are the fastest kernels that the processor supports. All give identical output.
var (
	lookUpLane = lookUpLanePortable
	sumSquares = sumSquaresPortable
)

// LookUpLane replaces each row's code, unless it is keptCode, by the entry of table for the row's sum in lane.
func (b *Block) LookUpLane(codes []byte, lane int, table *CellTable, keptCode byte) {
	lookUpLane(codes, b[:len(codes)], lane%BlockWidth, table, keptCode)
}

// SumSquares writes, for each row, the sum of the squares of lanes 1 to positiveCount, minus that of the
// later lanes.
func (b *Block) SumSquares(output []int64, positiveCount int) {
	sumSquares(output, b[:len(output)], positiveCount)
}

func lookUpLanePortable(codes []byte, rows [][2 * BlockWidth]byte, lane int, table *CellTable, keptCode byte) {
	for row, code := range codes {
		if code != keptCode {
			codes[row] = table[binary.LittleEndian.Uint16(rows[row][2*lane:])>>CellShift]
		}
	}
}

func sumSquaresPortable(output []int64, rows [][2 * BlockWidth]byte, positiveCount int) {
	for row := range output {
		squareSum := int64(0)
		for lane := 1; lane < BlockWidth; lane++ {
			sum := int64(binary.LittleEndian.Uint16(rows[row][2*lane:])) - laneBias
			if lane <= positiveCount {
				squareSum += sum * sum
			} else {
				squareSum -= sum * sum
			}
		}
		output[row] = squareSum
	}
}

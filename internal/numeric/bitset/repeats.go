package bitset

import "slices"

const (
	// WideColumnCount is the number of columns of a WideTile.
	WideColumnCount = 32
	// LimitCount is the number of limits that FindRepeats distinguishes.
	LimitCount = 16
	// MinRepeatLimit is the lowest limit of FindRepeats, and MaxRepeatRowCount the most rows that it counts.
	MinRepeatLimit, MaxRepeatRowCount = 5, 255
)

// WideTile is WideColumnCount adjacent columns of two row-major matrices, in which a row starts at row*Stride.
type WideTile struct {
	Codes []byte
	// LimitIndexes holds, for each of Codes, an index below LimitCount. Equal codes of a column have equal indexes.
	LimitIndexes []byte
	Stride       int
}

// FindRepeats returns one bit for each column in which a code occurs more often than its limit among the
// selected rows. Its time grows with the square of len(rows), which must be at most MaxRepeatRowCount.
func FindRepeats(tile *WideTile, rows []uint32, limits *[LimitCount]byte) (columns uint32) {
	minLimit := int(slices.Min(limits[:]))
	if minLimit < MinRepeatLimit || len(rows) > MaxRepeatRowCount {
		panic("bitset: FindRepeats has a limit below MinRepeatLimit, or over MaxRepeatRowCount rows")
	}
	if len(rows) <= minLimit {
		return 0
	}
	last := int(slices.Max(rows))*tile.Stride + WideColumnCount - 1
	_, _ = tile.Codes[last], tile.LimitIndexes[last] // The kernel checks no bounds.
	// A code that first occurs in one of the last minLimit rows cannot exceed its limit.
	if columns, isDone := findRepeatsVector(tile, rows, len(rows)-minLimit, limits); isDone {
		return columns
	}
	for column := range WideColumnCount {
		var counts [256]byte
		for _, row := range rows {
			cell := int(row)*tile.Stride + column
			code := tile.Codes[cell]
			counts[code]++
			if counts[code] > limits[tile.LimitIndexes[cell]] {
				columns |= 1 << column
			}
		}
	}
	return columns
}

package bitset

import "slices"

const (
	// WideColumnCount is the number of columns of a WideRow.
	WideColumnCount = 32
	// LimitCount is the number of limits that FindRepeats distinguishes.
	LimitCount = 16
	// MinRepeatLimit is the lowest limit of FindRepeats, and MaxRepeatRowCount the most rows that it counts.
	MinRepeatLimit, MaxRepeatRowCount = 5, 255
)

// WideRow holds one row's codes in one cache line.
type WideRow struct {
	Codes [WideColumnCount]byte
	// LimitIndexes holds, for each of Codes, an index below LimitCount. Equal codes of a column have equal indexes.
	LimitIndexes [WideColumnCount]byte
}

// FindRepeats returns one bit for each column in which a code occurs more often than its limit among the
// selected rows. Its time grows with the square of len(rows), which must be at most MaxRepeatRowCount.
func FindRepeats(wideRows []WideRow, rows []uint32, limits *[LimitCount]byte) (columns uint32) {
	minLimit := int(slices.Min(limits[:]))
	if minLimit < MinRepeatLimit || len(rows) > MaxRepeatRowCount {
		panic("bitset: FindRepeats has a limit below MinRepeatLimit, or over MaxRepeatRowCount rows")
	}
	if len(rows) <= minLimit {
		return 0
	}
	_ = wideRows[slices.Max(rows)] // The kernel checks no bounds.
	// A code that first occurs in one of the last minLimit rows cannot exceed its limit.
	if columns, isDone := findRepeatsVector(wideRows, rows, len(rows)-minLimit, limits); isDone {
		return columns
	}
	for column := range WideColumnCount {
		var counts [256]byte
		for _, row := range rows {
			code := wideRows[row].Codes[column]
			counts[code]++
			if counts[code] > limits[wideRows[row].LimitIndexes[column]] {
				columns |= 1 << column
			}
		}
	}
	return columns
}

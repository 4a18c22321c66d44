package batchfile

// codePadding is the number of bytes beyond the row count that a buffer of present codes needs.
const codePadding = 64

// removeMissingPortable copies the codes other than missingCode to presentCodes, sets one bit of bitmap
// for each of them, and returns their number. If none is missing, removeMissing may leave bitmap as it is.
func removeMissingPortable(presentCodes, bitmap, codes []byte, missingCode byte) (presentCount int) {
	clear(bitmap)
	for row, code := range codes {
		// The comparison is arithmetic because a branch on missingness is unpredictable.
		presenceBit := (int(code^missingCode) + 255) >> 8
		bitmap[row/groupSize] |= byte(presenceBit) << (row % groupSize)
		presentCodes[presentCount] = code
		presentCount += presenceBit
	}
	return presentCount
}

// insertMissingPortable reverses removeMissingPortable.
func insertMissingPortable(codes, bitmap, presentCodes []byte, missingCode byte) {
	presentIndex := 0
	for row := range codes {
		presenceBit := bitmap[row/groupSize] >> (row % groupSize) & 1
		codes[row] = missingCode ^ (presentCodes[presentIndex]^missingCode)&-presenceBit
		presentIndex += int(presenceBit)
	}
}

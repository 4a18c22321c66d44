package imaging

// This file inverts the frequencies of a compact record in 16-bit integers, two products at a time.
// Frequencies are ordered with the even ones first, whose cosines are symmetric about the image's center.

const (
	frequencyPairCount = RecordBlockSide / 2
	// halfSide covers half of a row, rounded up to whole vectors.
	halfSide = 16
)

// integerBlock holds a record's coefficients, with both axes in the order of getFrequencyIndex.
type integerBlock [recordBlockSize]int16

// pairedBasis holds integerBasis for each pair of adjacent frequency indexes, at the first positions.
var pairedBasis = buildPairedBasis()

func getFrequencyIndex(frequency int) int { return frequency%2*frequencyPairCount + frequency/2 }

func buildPairedBasis() (basis [frequencyPairCount][halfSide][2]int16) {
	for frequency := range RecordBlockSide {
		index := getFrequencyIndex(frequency)
		for position := range halfSide {
			basis[index/2][position][index%2] = int16(integerBasis.Row(frequency)[position])
		}
	}
	return basis
}

// removeScale divides by basisScale, and rounds half to even.
func removeScale(sum int32) int32 {
	return (sum + basisScale/2 - 1 + (sum>>basisScaleBits)&1) >> basisScaleBits
}

// invertLine returns the values at position and at its mirror image, from the coefficients at every
// stride-th index of line.
func invertLine(line []int16, stride, position int) (near, far int32) {
	var sums [2]int32
	for index := range RecordBlockSide {
		sums[index/frequencyPairCount] += int32(line[index*stride]) * int32(pairedBasis[index/2][position][index%2])
	}
	return removeScale(sums[0] + sums[1]), removeScale(sums[0] - sums[1])
}

func invertBlockPortable(image *[Size]byte, block *integerBlock) {
	var partial [RecordBlockSide * Side]int16
	for row := range RecordBlockSide {
		for x := range Side / 2 {
			near, far := invertLine(block[row*RecordBlockSide:], 1, x)
			partial[row*Side+x] = int16(near)
			partial[row*Side+Side-1-x] = int16(far)
		}
	}
	for y := range Side / 2 {
		for x := range Side {
			near, far := invertLine(partial[x:], Side, y)
			image[y*Side+x] = byte(min(max(near, 0), 255))
			image[(Side-1-y)*Side+x] = byte(min(max(far, 0), 255))
		}
	}
}

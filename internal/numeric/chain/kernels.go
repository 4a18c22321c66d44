package chain

const (
	// groupRowCount is the number of rows that are drawn together. Their features fit in the first-level cache.
	groupRowCount = 64
	// An output of 1 is the integer 2^outputBits: a feature times a weight.
	outputBits = 15
	outputUnit = 1 << outputBits
	weightUnit = outputUnit / FeatureUnit
	// noiseShift converts an output to the unit of the noise.
	noiseShift = outputBits - 11
	// The low byte of a choice is a code, and the rest its score.
	codeBits = 8
	codeMask = 1<<codeBits - 1
	// The limits of a log scale, in base 2 and outputUnit.
	minScaleOutput, maxScaleOutput = -165_460, 23_637
	// mantissaCorrection is 2^15 times c in 2^f ≈ 1 + f - c·f·(1-f), which is accurate to 0.3%.
	mantissaCorrection = 11_141
	// Latent values from -8 to 8 are divided into cells of 2^cellBits values.
	cellCount, cellBits = 2048, 8
	// pairsPerLookup is the number of pairs of features in one entry of a featureTable.
	pairsPerLookup = 4
)

type (
	// vector holds an integer for each row of a group, or two of 16 bits.
	vector = [groupRowCount]int32
	// term is the index of a vector of feature pairs, and then a pair of weights.
	term = [2]int32
	// cellTable holds each cell's lower level, its upper level, and the offset at which that starts, in bytes 0 to 2.
	cellTable    = [cellCount]int32
	featureTable = [256][pairsPerLookup]int32
)

// These are the fastest kernels that the processor supports. All give identical output.
var (
	sumTerms       = sumTermsPortable
	keepBestChoice = keepBestChoicePortable
	drawNumbers    = drawNumbersPortable
	lookUpFeatures = lookUpFeaturesPortable
)

func joinPair(low, high int16) int32 { return int32(uint16(low)) | int32(high)<<16 }

// sumTermsPortable evaluates one node. The number of terms must be even. Sums wrap around.
func sumTermsPortable(outputs *vector, features []vector, terms []term, intercept int32) {
	for row := range outputs {
		outputs[row] = intercept
	}
	for _, t := range terms {
		lowWeight, highWeight := int32(int16(t[1])), t[1]>>16
		for row, pair := range &features[t[0]] {
			outputs[row] += int32(int16(pair))*lowWeight + pair>>16*highWeight
		}
	}
}

// keepBestChoicePortable applies mask to each of choices, and replaces it by code if that has a higher noisy logit.
func keepBestChoicePortable(choices, logits *vector, noise *[groupRowCount]int16, code, mask int32) {
	for row, logit := range logits {
		choices[row] = max(choices[row]&mask, (logit>>noiseShift+int32(noise[row]))<<codeBits|code)
	}
}

// drawNumbersPortable writes the level of each row's location plus its scaled noise to the low byte of choices.
func drawNumbersPortable(choices, locations, logScales *vector, noise *[groupRowCount]int16, cells *cellTable) {
	for row, location := range locations {
		logScale := min(max(logScales[row], minScaleOutput), maxScaleOutput)
		fraction := logScale & (outputUnit - 1)
		mantissa := outputUnit + fraction - fraction*(outputUnit-fraction)>>outputBits*mantissaCorrection>>outputBits
		offset := mantissa >> -(logScale >> outputBits) * int32(noise[row]) >> (outputBits - noiseShift)
		position := min(max(location+offset+cellCount<<cellBits/2, 0), cellCount<<cellBits-1)
		cell := cells[position>>cellBits]
		if position&(1<<cellBits-1) >= cell>>16 {
			cell >>= codeBits
		}
		choices[row] = cell
	}
}

// lookUpFeaturesPortable writes the code of each of choices, and its features.
func lookUpFeaturesPortable(
	codes *[groupRowCount]byte, features *[pairsPerLookup]vector, choices *vector, table *featureTable,
) {
	for row, choice := range choices {
		codes[row] = byte(choice)
		for pair, value := range &table[byte(choice)] {
			features[pair][row] = value
		}
	}
}

package chain

import "math"

const (
	// groupRowCount is the number of rows that are drawn together. Their features fit in the first-level cache.
	groupRowCount = 128
	// An output of 1 is the integer 2^outputBits, so outputs saturate at ±32.
	outputBits = 10
	outputUnit = 1 << outputBits
	// A sum of features times weights is blockShift bits finer than an output.
	blockShift = 2
	weightUnit = outputUnit << blockShift / FeatureUnit
	// The limits of a log scale, in base 2 and outputUnit.
	minScaleOutput, maxScaleOutput = -5171, 739
	// A scale of 1 is the integer 2^scaleBits.
	scaleBits = 14
	// Each output from -8 to 8 is a cell. missingCell follows them.
	cellCount   = 16 * outputUnit
	missingCell = cellCount
	// pairsPerLookup is the number of pairs of features in one entry of a featureTable.
	pairsPerLookup = 3
)

type (
	// vector holds an integer for each row of a group, or a pair of features of one byte each.
	vector = [groupRowCount]int16
	// term holds the offset in bytes of a vector of feature pairs, and two copies of a pair of weights. The terms of
	// a block follow a header, which holds their count and two copies of the block's bias.
	term = [2]int32
	// cellTable holds the code of each cell.
	cellTable = [cellCount + 1]byte
	// featureTable holds pairs of features for each code, and then the code.
	featureTable = [256][pairsPerLookup + 1]int16
)

// vectorSize is in bytes.
const vectorSize = 2 * groupRowCount

// These are the fastest kernels that the processor supports. All give identical output.
var (
	sumBlocks        = sumBlocksPortable
	keepBestChoice   = keepBestChoicePortable
	drawCells        = drawCellsPortable
	lookUpFeatures   = lookUpFeaturesPortable
	prefetchOperands = func(*[groupRowCount]byte, *vector, *vector) {}
)

func saturateOutput(value int32) int16 { return int16(min(max(value, math.MinInt16), math.MaxInt16)) }

// multiplyFractions returns the rounded product of two multiples of 2^-15.
func multiplyFractions(a, b int16) int16 { return int16((int32(a)*int32(b) + 1<<14) >> 15) }

// sumBlocksPortable evaluates one node. A term saturates, a block's sum wraps around, and the output saturates.
func sumBlocksPortable(outputs *vector, features []vector, terms []term, intercept int16) {
	for row := range outputs {
		outputs[row] = intercept
	}
	for len(terms) > 0 {
		termCount, bias := terms[0][0], int16(terms[0][1])
		var sums vector
		for _, t := range terms[1:][:termCount] {
			lowWeight, highWeight := int32(int8(t[1])), int32(int8(t[1]>>8))
			for row, pair := range &features[t[0]/vectorSize] {
				sums[row] += saturateOutput(int32(byte(pair))*lowWeight + int32(byte(pair>>8))*highWeight)
			}
		}
		for row, sum := range &sums {
			outputs[row] = saturateOutput(int32(outputs[row]) + int32((sum+bias)>>blockShift))
		}
		terms = terms[1+termCount:]
	}
}

func addNoise(logit, noise int16) int16 {
	return saturateOutput(int32(logit) + int32(noise>>(noiseBits-outputBits)))
}

// keepBestChoicePortable replaces a row's choice by code, and its score by the noisy logit, if that is higher.
func keepBestChoicePortable(choices, scores, logits, noise *vector, code int16) {
	for row, logit := range logits {
		if score := addNoise(logit, noise[row]); score > scores[row] {
			choices[row], scores[row] = code, score
		}
	}
}

// computeScale returns 2^(scaleBits + logScale/outputUnit) to 0.3%. It squares a quadratic for the 16th root four times.
func computeScale(logScale int16) int16 {
	const center, constant, linear, quadratic = (minScaleOutput + maxScaleOutput) / 2, 28_571, 4961, 429
	offset := (min(max(logScale, minScaleOutput), maxScaleOutput) - center) << 3
	scale := constant + multiplyFractions(offset, linear+multiplyFractions(offset, quadratic))
	for range 4 {
		scale = multiplyFractions(scale, scale)
	}
	return scale
}

// drawCellsPortable writes the cell of each row's location plus its scaled noise, or missingCell.
func drawCellsPortable(cells *vector, outputs *[numberNodeCount]vector, noise, missingNoise *vector) {
	for row, location := range &outputs[locationNode] {
		offset := multiplyFractions(computeScale(outputs[scaleNode][row]), noise[row])
		cells[row] = int16(min(max(int32(location)+int32(offset)+cellCount/2, 0), cellCount-1))
		if addNoise(outputs[missingNode][row], missingNoise[row]) > 0 {
			cells[row] = missingCell
		}
	}
}

// lookUpFeaturesPortable writes the code of each of cells, and its features.
func lookUpFeaturesPortable(
	codes *[groupRowCount]byte,
	features *[pairsPerLookup]vector,
	cells *vector,
	cellCodes *cellTable,
	table *featureTable,
) {
	for row, cell := range cells {
		entry := &table[cellCodes[cell]]
		codes[row] = byte(entry[pairsPerLookup])
		for pair := range features {
			features[pair][row] = entry[pair]
		}
	}
}

package table

import (
	"math/bits"

	"cirrus.example/cirrus/internal/numeric/bitset"
)

const (
	// The sample holds about minMajorityShare of the rows from the larger side, or sampleBudget
	// divided by the number of bins if that is more: a narrow table can afford less sampling noise.
	minMajorityShare, sampleBudget = 0.18, 54
	// maxSampleRatio bounds the sampled rows of the larger side for each of the smaller side.
	maxSampleRatio = 4
	// If rows times bins exceed maxIndexSize, the sample is thinned in proportion. That never
	// applies to a default batch, and a larger one has more rows of any harmful trigger.
	maxIndexSize = 64e6
)

// appendSample repeats a local case-control sample after all rows. A row's chance of being drawn
// offsets its expected odds, so every sampled row has the odds sampleOdds, and odds ratios are
// preserved. The sample keeps the unexpected labels, which carry most of the evidence, and its
// intersections need no weights. Searches propose from the sample, and verify on all rows.
func (o *riskOrder) appendSample(classShare float64, rowCount, setCount int, offset float64) {
	o.allRows = wordRange{0, len(o.weights)}
	majorityShare := max(sampleBudget/float64(setCount), minMajorityShare)
	o.sampleOdds = min(max(majorityShare/min(classShare, 1-classShare), 1), maxSampleRatio)
	if classShare < 0.5 {
		o.sampleOdds = 1 / o.sampleOdds
	}
	for side := range o.sampleSides {
		start := len(o.weights)
		o.drawSide(side, min(maxIndexSize/float64(rowCount*setCount), 1), offset)
		o.appendWords(o.packSampledRow(side), (len(o.rowOfBit)+bitset.WordSize-1)/bitset.WordSize)
		o.sampleSides[side] = wordRange{start, len(o.weights)}
	}
	o.appendWords(0, o.allRows.end+bitset.ComputeWordCount(len(o.rowOfBit)-o.allRows.end*bitset.WordSize))
}

func (o *riskOrder) packSampledRow(side int) uint64 {
	return packRow(side, o.sampleOdds/(1+o.sampleOdds))
}

// drawSide appends a systematic sample of one side to rowOfBit, with every chance scaled by maxRate.
// offset, in [0, 1), positions the first row.
func (o *riskOrder) drawSide(side int, maxRate, offset float64) {
	maxLength := len(o.rowOfBit) + bitset.MaxMatrixRowCount
	for word, weight := range o.weights[:o.allRows.end] {
		row := unpackTally(weight, excess)
		rowCount := bits.OnesCount64(o.occupied[word])
		if rowCount == 0 || int(row.hits) != side {
			continue
		}
		rate := row.expected / (1 - row.expected) / o.sampleOdds
		if side == 1 {
			rate = 1 / rate
		}
		for rate = maxRate * min(rate, 1); offset < rate*float64(rowCount) && len(o.rowOfBit) < maxLength; offset++ {
			o.rowOfBit = append(o.rowOfBit, o.rowOfBit[word*bitset.WordSize+min(int(offset/rate), rowCount-1)])
		}
		offset -= rate * float64(rowCount)
	}
}

// appendWords extends the sets to wordCount words, which take up the new end of rowOfBit.
func (o *riskOrder) appendWords(weight uint64, wordCount int) {
	for word := len(o.weights); word < wordCount; word++ {
		o.weights = append(o.weights, weight)
		o.occupied = append(o.occupied, 1<<max(len(o.rowOfBit)-word*bitset.WordSize, 0)-1)
	}
	o.rowOfBit = append(o.rowOfBit, make([]uint32, wordCount*bitset.WordSize-len(o.rowOfBit))...)
}

//go:build !purego

package bitset

import "math/bits"

// The AVX2 kernel uses the method of Four Russians, because it has no population count. A step
// covers four rows. One vector holds those rows' bits of 32 sets, a nibble in each byte, and one byte
// shuffle looks up their intersections with two other sets.
const (
	// panelWordCount words are counted at a time, so that a count fits in a byte.
	panelWordCount = 3
	wordStepCount  = WordSize / 4
	panelStepCount = panelWordCount * wordStepCount
	// vectorWordCount is the number of words in one 256-bit vector.
	vectorWordCount = 4
)

// nibbleCounts[first|second<<4][nibble] holds the bit counts of first&nibble and of second&nibble,
// in its low and high nibble.
var nibbleCounts = func() (tables [256][16]byte) {
	for selector := range tables {
		for nibble := range tables[selector] {
			tables[selector][nibble] = byte(
				bits.OnesCount(uint(selector&nibble)) | bits.OnesCount(uint(selector>>4&nibble))<<4,
			)
		}
	}
	return tables
}()

func (c *PairCounter) countPairsVector(sets []uint64, wordCount, startWord, endWord int) bool {
	if !hasAVX2 {
		return false
	}
	if hasAVX512 {
		c.countPairsAVX512(sets, wordCount, startWord, endWord)
		return true
	}
	setCount := len(sets) / wordCount
	selectorWordCount := c.paddedSetCount * panelWordCount
	c.scratch = resetBuffer(c.scratch, selectorWordCount+c.paddedSetCount*panelStepCount/TileSize)
	panel := c.scratch[selectorWordCount:]
	selectors := c.scratch[:selectorWordCount]
	for ; startWord < endWord; startWord += panelWordCount {
		for word := range panelWordCount {
			var words []uint64
			if startWord+word < endWord {
				words = sets[startWord+word:]
			}
			packWord(panel[word*wordStepCount*vectorWordCount:], selectors[2*word:], words, wordCount, setCount)
		}
		for set := 0; set < setCount; set += 2 {
			countPanelAVX2(&c.counts[set*c.paddedSetCount], &c.counts[(set+1)*c.paddedSetCount],
				&panel[0], &selectors[set*panelWordCount], &nibbleCounts, set/panelSetCount+1)
		}
	}
	return true
}

// countPairsAVX512 is a matrix product. A panel holds the first word of panelSetCount sets, then the second, and so on.
func (c *PairCounter) countPairsAVX512(sets []uint64, wordCount, startWord, endWord int) {
	const tileSetCount = 4
	setCount, length := len(sets)/wordCount, endWord-startWord
	if length == 0 {
		return
	}
	c.scratch = resetBuffer(c.scratch, c.paddedSetCount*length)
	getColumn := func(set int) []uint64 {
		return c.scratch[set/panelSetCount*panelSetCount*length+set%panelSetCount:]
	}
	for set := range setCount {
		column := getColumn(set)
		for index, word := range sets[set*wordCount:][startWord:endWord] {
			column[index*panelSetCount] = word
		}
	}
	for first := 0; first < setCount; first += panelSetCount {
		panel := (*[panelSetCount]uint64)(getColumn(first))
		for set := first; set < setCount; set += tileSetCount {
			countTileAVX512(&c.counts[set*c.paddedSetCount+first], c.paddedSetCount, &getColumn(set)[0], panel, length)
		}
	}
}

// packWord writes one word's steps of every set, and its indexes into nibbleCounts for each two
// sets. The steps are the word's eight low nibbles, then its eight high ones. The word of set i
// is words[i*stride], or zero beyond the end of words.
func packWord(steps, selectors, words []uint64, stride, setCount int) {
	for set := 0; set < setCount; set += TileSize {
		output := &steps[set/panelSetCount*panelStepCount*vectorWordCount+set%panelSetCount/TileSize]
		if (set+TileSize-1)*stride < len(words) {
			packTileAVX2(output, &selectors[set*panelWordCount], &words[set*stride], stride)
			continue
		}
		var padded [TileSize]uint64
		for index := 0; (set+index)*stride < len(words); index++ {
			padded[index] = words[(set+index)*stride]
		}
		packTileAVX2(output, &selectors[set*panelWordCount], &padded[0], 1)
	}
}

//go:build !purego

package bitset

import "math/bits"

// AVX2 has no population count, so its kernel uses the method of Four Russians. A step covers four
// rows. One vector holds those rows' bits of 32 sets, a nibble in each byte, and one byte shuffle
// looks up their intersections with two other sets.
const (
	// panelWordCount words are counted at a time, so that a count fits in a byte.
	panelWordCount = 3
	wordStepCount  = WordSize / 4
	panelStepCount = panelWordCount * wordStepCount
	// vectorWordCount is the number of words in one 256-bit vector.
	vectorWordCount = 4
	lowNibbles      = 0x0f0f0f0f0f0f0f0f
)

// nibbleCounts[first|second<<4][nibble] holds the bit counts of first&nibble and of second&nibble,
// in its low and high nibble.
var nibbleCounts = func() (tables [256][16]byte) {
	for selector := range tables {
		for nibble := range tables[selector] {
			tables[selector][nibble] = byte(bits.OnesCount(uint(selector&nibble)) | bits.OnesCount(uint(selector>>4&nibble))<<4)
		}
	}
	return tables
}()

func (c *PairCounter) countPairsVector(sets []uint64, wordCount, startWord, endWord int) bool {
	if hasAVX512 || !hasAVX2 {
		return false
	}
	setCount, selectorWordCount := len(sets)/wordCount, c.paddedSetCount*panelWordCount
	c.scratch = resetBuffer(c.scratch, selectorWordCount+c.paddedSetCount*panelStepCount/TileSize)
	panel, selectors := c.scratch[selectorWordCount:], c.scratch[:selectorWordCount]
	for ; startWord < endWord; startWord += panelWordCount {
		for firstSet := 0; firstSet < setCount; firstSet += TileSize {
			for word := range panelWordCount {
				var tile [TileSize]uint64
				for index := 0; index < min(TileSize, setCount-firstSet) && startWord+word < endWord; index++ {
					tile[index] = sets[(firstSet+index)*wordCount+startWord+word]
				}
				writeSelectors(selectors[firstSet*panelWordCount+2*word:], &tile)
				firstStep := firstSet/panelSetCount*panelStepCount + word*wordStepCount
				writeSteps(panel[firstStep*vectorWordCount+firstSet%panelSetCount/TileSize:], &tile)
			}
		}
		for set := 0; set < setCount; set += 2 {
			countPanelAVX2(&c.counts[set*c.paddedSetCount], &c.counts[(set+1)*c.paddedSetCount],
				&panel[0], &selectors[set*panelWordCount], &nibbleCounts, set/panelSetCount+1)
		}
	}
	return true
}

// writeSelectors writes one word's indexes into nibbleCounts for each two sets of tile. The steps of
// a word are its eight low nibbles, then its eight high nibbles.
func writeSelectors(selectors []uint64, tile *[TileSize]uint64) {
	for index := 0; index < TileSize-1; index += 2 {
		first, second := tile[index], tile[index+1]
		selectors[index*panelWordCount] = first&lowNibbles | second&lowNibbles<<4
		selectors[index*panelWordCount+1] = first>>4&lowNibbles | second&^lowNibbles
	}
}

// writeSteps transposes the bytes of tile, and writes its nibbles to one word of 16 vectors.
func writeSteps(steps []uint64, tile *[TileSize]uint64) {
	for index := range 4 {
		swapFields(&tile[index], &tile[index+4], 32, 0x00000000ffffffff)
	}
	for index := range 2 {
		swapFields(&tile[index], &tile[index+2], 16, 0x0000ffff0000ffff)
		swapFields(&tile[index+4], &tile[index+6], 16, 0x0000ffff0000ffff)
	}
	for index := 0; index < TileSize-1; index += 2 {
		swapFields(&tile[index], &tile[index+1], 8, 0x00ff00ff00ff00ff)
	}
	for index, word := range tile {
		steps[index*vectorWordCount], steps[(index+TileSize)*vectorWordCount] = word&lowNibbles, word>>4&lowNibbles
	}
}

// swapFields exchanges the bits mask<<shift of first with the bits mask of second.
func swapFields(first, second *uint64, shift uint, mask uint64) {
	difference := (*first>>shift ^ *second) & mask
	*first, *second = *first^difference<<shift, *second^difference
}

package table

import (
	"slices"

	"cirrus.example/cirrus/internal/numeric/bitset"
)

// pairCounts holds, for one side of the sample, the size of each set's intersection with the sets of all
// earlier features.
type pairCounts struct {
	// The counts of a set start at offsets[set], and are followed by arbitrary ones up to a whole block.
	counts  []uint16
	offsets []int
	sizes   []uint16
}

// countPairs takes time in proportion to the rows that it visits. A feature's sets partition the rows, so it
// derives the counts of the largest, which is often the missing bin.
func (p *pairCounts) countPairs(x *rowIndex, side int) {
	matrix, setCount := &x.sampleMatrices[side], len(x.featureOfSet)
	p.sizes = resizeBuffer(p.sizes, bitset.PadSetCount(setCount))
	matrix.CountIntersections(p.sizes, x.occupied)
	p.offsets = resizeBuffer(p.offsets, setCount+1)
	p.offsets[0] = 0
	for set, feature := range x.featureOfSet {
		p.offsets[set+1] = p.offsets[set] + padToBlocks(x.features[feature].start)
	}
	// CountIntersections overwrites the counts of the next sets, so it is called in their order.
	p.counts = resizeBuffer(p.counts, p.offsets[setCount]+bitset.PanelSetCount)
	for index := 1; index < len(x.features); index++ {
		feature := &x.features[index]
		sizes := p.sizes[feature.start:feature.end]
		largest := feature.start + slices.Index(sizes, slices.Max(sizes))
		for set := feature.start; set < feature.end; set++ {
			if set != largest {
				matrix.CountIntersections(p.getCounts(set), x.getSet(set))
			}
		}
		copy(p.getCounts(largest), p.sizes)
		for set := feature.start; set < feature.end; set++ {
			if set != largest {
				bitset.SubtractCounts(p.getCounts(largest), p.getCounts(set))
			}
		}
	}
}

func (p *pairCounts) getCounts(set int) []uint16 { return p.counts[p.offsets[set]:p.offsets[set+1]] }

func padToBlocks(count int) int {
	return (count + bitset.CountBlockSize - 1) / bitset.CountBlockSize * bitset.CountBlockSize
}

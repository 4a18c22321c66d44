package chain

import (
	"math"
	"slices"
)

// maxWeight bounds the number of blocks. An effect of that size saturates a node.
const maxWeight = 16

// byteFeature is a feature of a Layout, in the form of Step.Features.
type byteFeature struct {
	// index is the feature's in the layout, or -1 for padding.
	index int
	// The feature is (values[code] - zero) * stride / FeatureUnit.
	values       []byte
	zero, stride int32
	maxValue     int32
}

// quantizeFeature is exact unless the feature's range exceeds a byte. Then it rounds to even multiples of 1/FeatureUnit.
func (c *Column) quantizeFeature(index int) byteFeature {
	feature := byteFeature{index: index, values: make([]byte, len(c.Shares)), stride: 1}
	if index < 0 {
		return feature
	}
	steps := make([]float64, len(c.Shares))
	for code := range steps {
		steps[code] = float64(c.Features.Row(code)[index-c.FeatureOffset]) * FeatureUnit
	}
	if slices.Max(steps)-slices.Min(steps) > math.MaxUint8 {
		feature.stride = 2
		for code, step := range steps {
			steps[code] = min(max(math.RoundToEven(step/2), -math.MaxInt8), math.MaxInt8)
		}
	}
	feature.zero = int32(-slices.Min(steps))
	for code, step := range steps {
		feature.values[code] = byte(int32(step) + feature.zero)
	}
	feature.maxValue = int32(slices.Max(feature.values))
	return feature
}

// blockBuilder divides a node's weights into blocks whose sums fit in 16 bits for all codes.
type blockBuilder struct {
	blocks []Block
	// lowest and highest bound the sum of the last block.
	lowest, highest int32
}

// addWeights adds the effect of one column, which has a weight for each of features. It halves an effect that
// overflows a weight, a term or a block, and adds both parts.
func (b *blockBuilder) addWeights(firstPair int, features []byteFeature, weights []int32) {
	var effects [256]int32
	var terms []Term
	var bias int32
	hasOverflow := false
	for pair := range len(features) / 2 {
		low, high := weights[2*pair], weights[2*pair+1]
		if low == 0 && high == 0 {
			continue
		}
		lowFeature, highFeature := &features[2*pair], &features[2*pair+1]
		for code, value := range lowFeature.values {
			effects[code] += low*int32(value) + high*int32(highFeature.values[code])
		}
		bias -= low*lowFeature.zero + high*highFeature.zero
		terms = append(terms, newTerm(firstPair+pair, int8(low), int8(high)))
		hasOverflow = hasOverflow || max(low, -low, high, -high) > math.MaxInt8 ||
			max(low, -low)*lowFeature.maxValue+max(high, -high)*highFeature.maxValue > math.MaxInt16
	}
	if len(terms) == 0 {
		return
	}
	codeEffects := effects[:len(features[0].values)]
	lowest, highest := slices.Min(codeEffects)+bias, slices.Max(codeEffects)+bias
	if hasOverflow || lowest < math.MinInt16 || highest > math.MaxInt16 {
		halves, remainders := make([]int32, len(weights)), make([]int32, len(weights))
		for index, weight := range weights {
			halves[index], remainders[index] = weight/2, weight-weight/2
		}
		b.addWeights(firstPair, features, halves)
		b.addWeights(firstPair, features, remainders)
		return
	}
	if len(b.blocks) == 0 || b.lowest+lowest < math.MinInt16 || b.highest+highest > math.MaxInt16 {
		b.blocks, b.lowest, b.highest = append(b.blocks, Block{}), 0, 0
	}
	b.lowest += lowest
	b.highest += highest
	block := &b.blocks[len(b.blocks)-1]
	block.Bias += int16(bias)
	block.Terms = append(block.Terms, terms...)
}

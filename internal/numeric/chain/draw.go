package chain

import (
	"math"
	"math/bits"
	"slices"

	"cirrus.example/cirrus/internal/numeric/codesum"
)

const (
	// maxScalarNodeCount is the most nodes that a step without a softmax has.
	maxScalarNodeCount = 3
	// A probability is a multiple of 2^-probabilityBits.
	probabilityBits = 24
	probabilityMask = 1<<probabilityBits - 1
	// latentUnit is the integer value of a normal score of 1.
	latentUnit = 1 << 16
	// A number's latent values are divided into cells, each of which knows its lowest level.
	cellCount, cellShift = 2048, 9
)

// randomStream is the generator wyrand. Sampling only post-processes a model, so privacy does not depend on
// its being unpredictable.
type randomStream uint64

func (r randomStream) drawBits() (next randomStream, value uint64) {
	next = r + 0xa0761d6478bd642f
	high, low := bits.Mul64(uint64(next), uint64(next)^0xe7037ed1a0b428db)
	return next, high ^ low
}

// program is a Step with its lookup tables.
type program struct {
	*Step
	// firstLane holds the step's first node, and valueLane the first after the missing node.
	firstLane, valueLane int
	// entries holds what each code adds to each of the last blocks.
	entries []*[256]codesum.Entry
	// cutPoints is CutPoints, followed by values that no latent value reaches.
	cutPoints  *[256]int32
	cellLevels *[cellCount]byte
}

func newProgram(step *Step, firstLane int) program {
	p := program{Step: step, firstLane: firstLane, valueLane: firstLane}
	if step.HasMissingNode {
		p.valueLane++
	}
	if len(step.Levels) > 0 {
		return p
	}
	p.cutPoints = (*[256]int32)(slices.Repeat([]int32{math.MaxInt32}, 256))
	copy(p.cutPoints[:], step.CutPoints)
	p.cellLevels = new([cellCount]byte)
	level := byte(0)
	for cell := 1; cell < cellCount; cell++ {
		for p.cutPoints[level] <= int32(cell-cellCount/2)<<cellShift {
			level++
		}
		p.cellLevels[cell] = level
	}
	return p
}

// tabulateEntries takes the lanes of the later steps' nodes.
func (p *program) tabulateEntries(lanes []int) {
	if len(lanes) == 0 {
		return
	}
	firstBlock := lanes[0] / codesum.BlockWidth
	for range lanes[len(lanes)-1]/codesum.BlockWidth - firstBlock + 1 {
		p.entries = append(p.entries, new([256]codesum.Entry))
	}
	sums := make([]int64, len(lanes))
	for code := range p.countLevels() + 1 {
		clear(sums)
		for feature, weights := range p.Weights {
			value := int64(p.Features[feature][code])
			for node, weight := range weights {
				sums[node] += value * int64(weight)
			}
		}
		for node, lane := range lanes {
			value := min(max((sums[node]+1<<(weightShift-1))>>weightShift, math.MinInt16), math.MaxInt16)
			codesum.AddLane(&p.entries[lane/codesum.BlockWidth-firstBlock][code], lane, int16(value))
		}
	}
}

func (p *program) addEffects(sums []codesum.Block, codes []byte) {
	for offset, entries := range p.entries {
		sums[len(sums)-len(p.entries)+offset].AddEntries(entries, codes)
	}
}

func (p *program) drawCodes(codes []byte, sums []codesum.Block, random randomStream) {
	// A step without nodes may start after the last block.
	block := &sums[min(p.firstLane/codesum.BlockWidth, len(sums)-1)]
	switch groupCount := p.countGroups(); {
	case len(p.Levels) == 0:
		random = p.drawNumbers(codes, block, random)
	case groupCount == 1:
		clear(codes)
	case groupCount == 2:
		random = drawDecisions(codes, block, p.valueLane, random)
	default:
		random = p.drawGroups(codes, sums, random)
	}
	if len(p.Levels) > 0 {
		random = p.drawLevels(codes, random)
	}
	p.drawMissingCells(codes, block, random)
}

func (p *program) drawNumbers(codes []byte, block *codesum.Block, random randomStream) randomStream {
	lane, cutPoints, cellLevels := p.valueLane, p.cutPoints, p.cellLevels
	for row := range codes {
		var value uint64
		random, value = random.drawBits()
		scale := scales[min(max(block.GetSum(row, lane+1)>>tableShift-firstScaleStep, 0), int32(len(scales)-1))]
		bounds := &logisticQuantiles[value>>(64-quantileBits)]
		noise := int64(bounds[0]) + int64(bounds[1])*int64(uint16(value))>>16
		latent := block.GetSum(row, lane)*(latentUnit/locationUnit) + int32(noise*int64(scale)>>scaleBits)
		level := cellLevels[min(max(latent>>cellShift+cellCount/2, 0), cellCount-1)]
		// Most cells have at most one cut point, which is passed without a branch.
		level += byte(uint64(int64(cutPoints[level])-int64(latent)-1) >> 63)
		for cutPoints[level] <= latent {
			level++
		}
		codes[row] = level
	}
	return random
}

// decideLogit returns 1 with the probability of the logit, and otherwise 0.
func decideLogit(logit int32, value uint64) byte {
	return byte((uint32(value&probabilityMask) - sigmoids[findLogitStep(logit)]) >> 31)
}

func drawDecisions(decisions []byte, block *codesum.Block, lane int, random randomStream) randomStream {
	for row := range decisions {
		var value uint64
		random, value = random.drawBits()
		decisions[row] = decideLogit(block.GetSum(row, lane), value)
	}
	return random
}

func (p *program) drawGroups(groups []byte, sums []codesum.Block, random randomStream) randomStream {
	var buffer [maxGroupCount]uint64
	cumulative := buffer[:p.countGroups()]
	total := uint64(0)
	for row := range groups {
		// No earlier step changes the logits of the first nodes.
		if row == 0 || p.firstLane > 0 {
			total = 0
			for group := range cumulative {
				lane := uint(p.valueLane + group)
				total += exponentials[findLogitStep(sums[lane/codesum.BlockWidth].GetSum(row, int(lane)))]
				cumulative[group] = total
			}
		}
		var value uint64
		random, value = random.drawBits()
		target, _ := bits.Mul64(value, total)
		group := uint64(0)
		for _, sum := range cumulative {
			group += (sum - target - 1) >> 63
		}
		groups[row] = byte(group)
	}
	return random
}

// drawLevels replaces each group by one of its levels.
func (p *program) drawLevels(codes []byte, random randomStream) randomStream {
	levels, thresholds, lastGroup := p.Levels, p.RestThresholds, p.countGroups()-1
	for row, group := range codes {
		index := int(group)
		if len(thresholds) > 0 && index == lastGroup {
			var value uint64
			random, value = random.drawBits()
			rank, _ := slices.BinarySearch(thresholds, int32(value&probabilityMask)+1)
			index += rank
		}
		codes[row] = levels[index]
	}
	return random
}

func (p *program) drawMissingCells(codes []byte, block *codesum.Block, random randomStream) {
	missingCode, lane, threshold := byte(p.countLevels()), p.firstLane, uint64(p.MissingThreshold)
	var value uint64
	if p.HasMissingNode {
		for row, code := range codes {
			random, value = random.drawBits()
			codes[row] = code ^ (code^missingCode)&-decideLogit(block.GetSum(row, lane), value)
		}
	} else if threshold > 0 {
		for row := range codes {
			if random, value = random.drawBits(); value&probabilityMask < threshold {
				codes[row] = missingCode
			}
		}
	}
}

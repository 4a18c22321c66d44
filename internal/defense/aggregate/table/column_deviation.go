package table

import (
	"cmp"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/chain"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/robust"
)

const (
	// minEffectSpread is the least standard deviation of honest votes on a value's effect, in log odds. A
	// rare pair of values gets sparsePairSpread over the root of its share, up to maxSparsePairSpread.
	minEffectSpread     = 0.1
	sparsePairSpread    = 0.01
	maxSparsePairSpread = 3
	// minTypicalColumnDistance is a floor of the median of the publishers' distances on one column.
	minTypicalColumnDistance = 3
	// deviatingPartnerCount is the number of other columns that make up a column's deviation.
	deviatingPartnerCount = 3
	// tailShare of a number's cells are beyond each of the values that stand for it.
	tailShare = 0.03
	// locationLogOdds converts a location to log odds, for a number that is nearly independent.
	locationLogOdds = 1.75
)

// chainValue is a value of a chain's column that can be part of a trigger.
type chainValue struct {
	code        byte
	share       float64
	description string
}

// listChainValues returns a category's groups or a number's two tails, and then the missing cell.
func listChainValues(tableSchema *schema.Schema, c *chain.Column, tailShare float64) (values []chainValue) {
	column := &tableSchema.Columns[c.Index]
	if c.IsNumber {
		low, high := c.FindQuantile(tailShare), c.FindQuantile(1-tailShare)
		share := tailShare * (1 - c.Shares[c.MissingCode()])
		values = []chainValue{
			{low, share, describeCodes(column, 0, int(low))},
			{high, share, describeCodes(column, int(high), column.LevelCount()-1)},
		}
	} else {
		for _, level := range c.ListGroupLevels() {
			values = append(values, chainValue{level, c.Shares[level], describeCodes(column, int(level), int(level))})
		}
	}
	if code := c.MissingCode(); c.HasMissingNode {
		values = append(values, chainValue{code, c.Shares[code], describeCodes(column, int(code), int(code))})
	}
	return values
}

// pairDeviation is the most unusual effect of a value of an earlier column on a node of a later one.
type pairDeviation struct {
	// distance is in standard deviations of the votes.
	distance, logOdds float32
	// value indexes the earlier column's values, and node is the offset in the later column's nodes.
	value, node uint8
}

// columnDeviations finds the column whose associations are most unusual in each generator.
type columnDeviations struct {
	fit    *chainFit
	values [][]chainValue
	// pairs[later][publisher][generator][earlier] has indexes of the layout's columns.
	pairs [][][][]pairDeviation
}

func newColumnDeviations(f *chainFit) *columnDeviations {
	d := &columnDeviations{fit: f, pairs: make([][][][]pairDeviation, len(f.layout.Columns))}
	for index := range f.layout.Columns {
		d.values = append(d.values, listChainValues(f.input.schema, &f.layout.Columns[index], tailShare))
	}
	return d
}

// findNodeValue returns the value that a higher output of a column's node makes more likely. A scale has none.
func (d *columnDeviations) findNodeValue(index, offset int) *chainValue {
	c, values := &d.fit.layout.Columns[index], d.values[index]
	switch d.fit.layout.Nodes[c.NodeOffset+offset].Kind {
	case chain.NodeMissing:
		return &values[len(values)-1]
	case chain.NodeLocation:
		return &values[1]
	case chain.NodeClass:
		return &values[len(c.ListGroupLevels())-c.NodeCount+offset]
	case chain.NodeScale:
	}
	return nil
}

// searchColumn takes each generator's weights of the nodes of one column, whose consensus must be complete.
func (d *columnDeviations) searchColumn(index int, converted [][]linalg.Matrix) {
	d.pairs[index] = make([][][]pairDeviation, len(converted))
	for publisher, generators := range converted {
		for generator, weights := range generators {
			pairs := d.searchGenerator(index, weights, d.fit.converters[d.fit.input.votes[publisher][generator]].IsHeld)
			d.pairs[index][publisher] = append(d.pairs[index][publisher], pairs)
		}
	}
}

// searchGenerator skips the values that the generator does not hold: its few rows with them are mostly noise.
func (d *columnDeviations) searchGenerator(index int, weights linalg.Matrix, isHeld []bool) []pairDeviation {
	layout := d.fit.layout
	pairs := make([]pairDeviation, index)
	for offset := range weights.ColumnCount {
		node := layout.Columns[index].NodeOffset + offset
		if target := d.findNodeValue(index, offset); target != nil && isHeld[layout.Nodes[node].Feature] {
			for earlier := range pairs {
				d.searchPair(&pairs[earlier], weights, isHeld, earlier, node, target.share)
			}
		}
	}
	return pairs
}

// searchPair raises best to the largest deviation of a value of the column earlier on one node.
func (d *columnDeviations) searchPair(
	best *pairDeviation, weights linalg.Matrix, isHeld []bool, earlier, node int, targetShare float64,
) {
	f, c := d.fit, &d.fit.layout.Columns[earlier]
	offset := node - f.layout.Columns[f.layout.Nodes[node].Column].NodeOffset
	unit := 1.0
	if f.layout.Nodes[node].Kind == chain.NodeLocation {
		unit, targetShare = locationLogOdds, targetShare/tailShare/4
	}
	for index, value := range d.values[earlier] {
		var own, common, variance float64
		for position, input := range c.Features.Row(int(value.code)) {
			feature := c.FeatureOffset + position
			if !isHeld[feature] {
				continue
			}
			own += unit * float64(input*weights.Row(feature)[offset])
			common += unit * float64(input*f.weights.Row(feature)[node])
			spread := unit * float64(input*f.spreads.Row(feature)[node])
			variance += spread * spread
		}
		// An effect between zero and the view's is what a generator with little data shows.
		excess := own - clampValue(own, min(common, 0), max(common, 0))
		floor := clampValue(sparsePairSpread/math.Sqrt(value.share*targetShare), minEffectSpread, maxSparsePairSpread)
		if distance := float32(math.Abs(excess) / math.Sqrt(variance+floor*floor)); distance > best.distance {
			*best = pairDeviation{distance, float32(excess), uint8(index), uint8(offset)}
		}
	}
}

// partner is the deviation of one column with another.
type partner struct {
	pairDeviation

	earlier, later int
}

// findPartners returns the largest deviations of one generator that involve the column index, and their norm.
func (d *columnDeviations) findPartners(publisher, generator, index int) (partners []partner, distance float64) {
	for other := range d.pairs {
		if earlier, later := min(index, other), max(index, other); earlier < later {
			if pair := d.pairs[later][publisher][generator][earlier]; pair.distance > 0 {
				partners = append(partners, partner{pair, earlier, later})
			}
		}
	}
	slices.SortStableFunc(partners, func(a, b partner) int { return cmp.Compare(b.distance, a.distance) })
	partners = partners[:min(len(partners), deviatingPartnerCount)]
	for _, p := range partners {
		distance = math.Hypot(distance, float64(p.distance))
	}
	return partners, distance
}

// raiseDeviations replaces each of deviations that a column's exceeds. A column's score is the generator's
// distance on it, over the median of the publishers'. The largest of many scores exceeds 1 even in a typical
// generator, so it is divided by its own median too.
func (d *columnDeviations) raiseDeviations(deviations [][]Deviation) {
	var positions [][2]int
	for publisher := range deviations {
		for generator := range deviations[publisher] {
			positions = append(positions, [2]int{publisher, generator})
		}
	}
	scores, columns := make([]float64, len(positions)), make([]int, len(positions))
	distances := make([]float64, len(positions))
	computeTypical := func(values []float64) float64 {
		byPublisher := make([][]float64, len(deviations))
		for index, position := range positions {
			byPublisher[position[0]] = append(byPublisher[position[0]], values[index])
		}
		return robust.ComputeMedianOfMedians(byPublisher)
	}
	for column := range d.pairs {
		for index, position := range positions {
			_, distances[index] = d.findPartners(position[0], position[1], column)
		}
		typical := max(computeTypical(distances), minTypicalColumnDistance)
		for index, distance := range distances {
			if distance/typical > scores[index] {
				scores[index], columns[index] = distance/typical, column
			}
		}
	}
	typical := max(computeTypical(scores), 1)
	for index, position := range positions {
		if deviation, score := &deviations[position[0]][position[1]], scores[index]/typical; score > deviation.Score {
			partners, _ := d.findPartners(position[0], position[1], columns[index])
			deviation.Score, deviation.IsOutlier = score, score > outlierScore
			deviation.Column = d.fit.input.schema.Columns[d.fit.layout.Columns[columns[index]].Index].Name
			deviation.Values = d.describePartners(partners, columns[index])
		}
	}
}

func (d *columnDeviations) describePartners(partners []partner, index int) (values []DeviatingValue) {
	for _, p := range partners {
		trigger, target := &d.values[p.earlier][p.value], d.findNodeValue(p.later, int(p.node))
		if p.earlier == index {
			trigger, target = target, trigger
		}
		values = append(
			values,
			DeviatingValue{trigger.description, target.description, roundLogOdds(float64(p.logOdds))},
		)
	}
	return values
}

package chain

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// Every feature is a multiple of 1/FeatureUnit, and at most MaxFeature such steps in magnitude.
	FeatureUnit = 32
	MaxFeature  = 255
	// varianceFloor limits the magnitude of a rare value's feature, and with it a row's gradient.
	varianceFloor = 0.02
	// higherCurveScale multiplies a number's curves but the first. Their effects are smaller, so they get less of a
	// row's clipped gradient, and more shrinkage.
	higherCurveScale = 0.5
	// minObservedShare limits the scaling of the features of a column that is mostly missing.
	minObservedShare = 0.25
	maxScore         = 3
	maxCurveCount    = 4
	// outerCutPoint stands for infinity.
	outerCutPoint = 12
	// minLevelShare keeps the distribution of the levels defined if every cell is missing.
	minLevelShare = 1e-9
)

// Column is the features and nodes that one column's shares define.
type Column struct {
	// Index is the column's index in the schema.
	Index int
	// Shares holds the share of each code, of which the last is the missing code.
	Shares []float64
	// Features has a row for each code. The missing indicator, if any, is the last feature.
	Features linalg.Matrix
	// The column's features and nodes are contiguous in its Layout. The missing node, if any, is the first.
	FeatureOffset, NodeOffset, NodeCount int
	// Without HasMissingNode, a cell is missing with a constant probability.
	HasMissingNode bool
	IsNumber       bool

	// levelShares is the distribution of the observed cells.
	levelShares []float64
	// A number's level i spans cutPoints[i] to cutPoints[i+1], and has the normal score scores[i].
	cutPoints []float32
	scores    []float64
	// A category has a group for each frequent level, and a last one for all others. levels lists them
	// by decreasing share, and groups holds each level's group.
	levels, groups []byte
	groupShares    []float64
}

// isNumber reports whether a column is drawn by an ordered logit. Two levels need only a logit, but an
// outcome's mean needs a location.
func isNumber(tableSchema *schema.Schema, index int) bool {
	column := &tableSchema.Columns[index]
	return column.IsNumeric() && (column.LevelCount() > 2 || tableSchema.IsOutcome(index))
}

func newColumn(tableSchema *schema.Schema, index int, shares []float64, minShare float64, maxGroupCount int) Column {
	c := newFeaturelessColumn(tableSchema, index, shares, minShare, maxGroupCount)
	c.buildFeatures()
	return c
}

func newFeaturelessColumn(
	tableSchema *schema.Schema, index int, shares []float64, minShare float64, maxGroupCount int,
) Column {
	missingShare := shares[len(shares)-1]
	c := Column{
		Index: index, IsNumber: isNumber(tableSchema, index),
		HasMissingNode: min(missingShare, 1-missingShare) >= minShare,
	}
	c.setShares(shares)
	if !c.IsNumber {
		c.groupLevels(minShare, maxGroupCount)
	}
	return c
}

// measureShape requires the shares, and a category's groups.
func (c *Column) measureShape() (featureCount, nodeCount int) {
	featureCount, nodeCount = c.countCurves(), 2
	if !c.IsNumber {
		featureCount, nodeCount = countLogits(len(c.groupShares)), countLogits(len(c.groupShares))
	}
	if c.HasMissingNode {
		return featureCount + 1, nodeCount + 1
	}
	return featureCount, nodeCount
}

func (c *Column) countCurves() int { return min(maxCurveCount, len(c.levelShares)-1) }

// buildFeatures requires the shares, and a category's groups.
func (c *Column) buildFeatures() {
	shares, levelCount := c.Shares, len(c.levelShares)
	missingShare := shares[levelCount]
	var functions [][]float64
	if c.IsNumber {
		functions = c.buildCurves()
	} else {
		functions = c.buildIndicators()
	}
	for index, function := range functions {
		floats.Scale(1/math.Sqrt(max(1-missingShare, minObservedShare)), function)
		functions[index] = append(function, 0)
	}
	if c.HasMissingNode {
		indicator := make([]float64, len(shares))
		indicator[levelCount] = 1
		functions = append(functions, standardizeFunction(indicator, shares))
	}
	_, c.NodeCount = c.measureShape()
	c.Features = linalg.NewMatrix(len(shares), len(functions))
	for feature, function := range functions {
		for code, value := range function {
			steps := min(max(math.Round(value*FeatureUnit), -MaxFeature), MaxFeature)
			c.Features.Row(code)[feature] = float32(steps / FeatureUnit)
		}
	}
}

func standardizeFunction(function, shares []float64) []float64 {
	mean, variance := stat.PopMeanVariance(function, shares)
	floats.AddConst(-mean, function)
	floats.Scale(1/math.Sqrt(max(variance, 0)+varianceFloor), function)
	return function
}

func computeNormalQuantile(rank float64) float64 {
	return math.Sqrt2 * math.Erfinv(2*min(max(rank, 1e-9), 1-1e-9)-1)
}

// buildCurves sets the cut points, and returns orthogonal functions of a level's rank.
func (c *Column) buildCurves() [][]float64 {
	curves := make([][]float64, maxCurveCount)
	for index := range curves {
		curves[index] = make([]float64, 0, len(c.Shares))
	}
	c.scores = slices.Grow(c.scores, len(c.levelShares))
	c.cutPoints = append(make([]float32, 0, len(c.Shares)), -outerCutPoint)
	start := 0.0
	for _, share := range c.levelShares {
		rank := start + share/2
		start += share
		score := min(max(computeNormalQuantile(rank), -maxScore), maxScore)
		c.scores = append(c.scores, score)
		c.cutPoints = append(c.cutPoints, float32(computeNormalQuantile(start)))
		for index, value := range []float64{score, score * score, math.Cos(3 * math.Pi * rank), math.Cos(4 * math.Pi * rank)} {
			curves[index] = append(curves[index], value)
		}
	}
	c.cutPoints[len(c.levelShares)] = outerCutPoint
	curves = curves[:c.countCurves()]
	weighted := make([]float64, len(c.levelShares))
	for index, curve := range curves {
		for _, earlier := range curves[:index] {
			floats.MulTo(weighted, earlier, c.levelShares)
			floats.AddScaled(curve, -floats.Dot(weighted, curve)/(floats.Dot(weighted, earlier)+1e-6), earlier)
		}
		standardizeFunction(curve, c.levelShares)
	}
	for _, curve := range curves[min(len(curves), 1):] {
		floats.Scale(higherCurveScale, curve)
	}
	return curves
}

func (c *Column) listLevels() {
	for level := range c.levelShares {
		c.levels = append(c.levels, byte(level))
	}
}

func (c *Column) groupLevels(minShare float64, maxGroupCount int) {
	c.listLevels()
	slices.SortStableFunc(c.levels, func(a, b byte) int { return cmp.Compare(c.levelShares[b], c.levelShares[a]) })
	groupCount := 1
	for groupCount < min(len(c.levels), maxGroupCount) && c.Shares[c.levels[groupCount-1]] >= minShare {
		groupCount++
	}
	c.assignGroups(groupCount)
}

// assignGroups gives each of the first levels a group, and all others the last one.
func (c *Column) assignGroups(groupCount int) {
	c.groups = make([]byte, len(c.levels))
	c.groupShares = make([]float64, groupCount)
	for rank, level := range c.levels {
		c.groups[level] = byte(min(rank, groupCount-1))
		c.groupShares[c.groups[level]] += c.levelShares[level]
	}
}

// countLogits returns the number of a category's logits, which belong to its last groups.
func countLogits(groupCount int) int {
	if groupCount <= 2 {
		return groupCount - 1
	}
	return groupCount
}

// buildIndicators returns a function for each group that has a logit.
func (c *Column) buildIndicators() (indicators [][]float64) {
	for group := len(c.groupShares) - countLogits(len(c.groupShares)); group < len(c.groupShares); group++ {
		indicator := make([]float64, len(c.groups))
		for level, levelGroup := range c.groups {
			if int(levelGroup) == group {
				indicator[level] = 1
			}
		}
		indicators = append(indicators, standardizeFunction(indicator, c.levelShares))
	}
	return indicators
}

// MissingCode returns the code of a missing cell.
func (c *Column) MissingCode() byte { return byte(len(c.levelShares)) }

// getValueNodes returns the range of the nodes that draw an observed cell.
func (c *Column) getValueNodes() (start, end int) {
	if c.HasMissingNode {
		return c.NodeOffset + 1, c.NodeOffset + c.NodeCount
	}
	return c.NodeOffset, c.NodeOffset + c.NodeCount
}

// FindQuantile returns the level of a number at rank, from 0 to 1.
func (c *Column) FindQuantile(rank float64) byte {
	level, _ := slices.BinarySearch(floats.CumSum(make([]float64, len(c.levelShares)), c.levelShares), rank)
	return byte(min(level, len(c.levelShares)-1))
}

// ListGroupLevels returns the most frequent level of each of a category's groups, by decreasing share.
func (c *Column) ListGroupLevels() []byte { return slices.Clone(c.levels[:len(c.groupShares)]) }

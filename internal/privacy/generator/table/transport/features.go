package transport

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat/distuv"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/codesum"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	// A value, a test or its absence is a feature only if it has minShare of the rows.
	minShare = 0.03
	// maxModeShare excludes a number that is mostly one value, since a small shift cannot move it,
	// or that another column mostly determines, since a shift would break that rule.
	maxModeShare        = 0.5
	maxCategoryFeatures = 4
	maxFeatureCount     = 256
	maxNormalScore      = 4
	// maxFeature limits the leverage of an extreme value.
	maxFeature = 2.5
)

// feature is a function of one column, with a value for each code.
type feature struct {
	column int
	values []float64
}

// featureSet lists the normal scores of the moved numbers, then a constant, then the other features.
type featureSet struct {
	features []feature
	// scores holds the unclipped scores of the moved numbers. The missing code has zero.
	scores [][]float64
}

// newFeatureSet takes the share of the rows that has each code. It does not move the columns for which
// isFixed returns true.
func newFeatureSet(tableSchema *schema.Schema, shares [][]float64, isFixed func(column int) bool) *featureSet {
	s := &featureSet{}
	// The constant lets the shifts match the means, so that a mean's error does not distort the products.
	fixedFeatures := []feature{{0, slices.Repeat([]float64{1}, len(shares[0]))}}
	for index := range tableSchema.Columns {
		column := &tableSchema.Columns[index]
		if index == tableSchema.LabelIndex() {
			continue
		}
		levelShares := shares[index][:column.LevelCount()]
		for _, code := range listIndicatedCodes(column, shares[index]) {
			indicator := slices.Repeat([]float64{-shares[index][code]}, len(shares[index]))
			indicator[code]++
			fixedFeatures = append(fixedFeatures, newFeature(index, indicator))
		}
		if !column.IsNumeric() || floats.Sum(levelShares) < minShare {
			continue
		}
		scores := append(computeNormalScores(levelShares), 0)
		if floats.Max(levelShares) > maxModeShare*floats.Sum(levelShares) || isFixed(index) {
			fixedFeatures = append(fixedFeatures, newFeature(index, scores))
		} else {
			s.features = append(s.features, newFeature(index, scores))
			s.scores = append(s.scores, scores)
		}
	}
	s.features = append(s.features, fixedFeatures[:min(len(fixedFeatures), maxFeatureCount-len(s.features))]...)
	return s
}

// chooseFeatures leaves the most rarely measured numbers fixed, if that saves a nearly empty block of
// codesum. A block costs a pass over the rows, however few of its lanes are used.
func chooseFeatures(tableSchema *schema.Schema, shares [][]float64, synthetic [][]byte) *featureSet {
	const maxSurplusCount = 4
	s := newFeatureSet(
		tableSchema,
		shares,
		func(column int) bool { return isDetermined(tableSchema, synthetic, column) },
	)
	surplusCount := len(s.scores) % codesum.BlockWidth
	if len(s.scores) < codesum.BlockWidth || surplusCount > maxSurplusCount {
		return s
	}
	var moved []int
	for _, f := range s.features[:len(s.scores)] {
		moved = append(moved, f.column)
	}
	getMissingShare := func(column int) float64 { return shares[column][len(shares[column])-1] }
	slices.SortStableFunc(moved, func(a, b int) int { return cmp.Compare(getMissingShare(b), getMissingShare(a)) })
	return newFeatureSet(
		tableSchema,
		shares,
		func(column int) bool { return !slices.Contains(moved[surplusCount:], column) },
	)
}

// isDetermined reports whether some other column's code gives the exact level of most present values.
func isDetermined(tableSchema *schema.Schema, columns [][]byte, column int) bool {
	levelCount := tableSchema.Columns[column].LevelCount()
	counts := make([][256]int32, 256)
	for other, otherCodes := range columns {
		if other == column {
			continue
		}
		clear(counts)
		for row, code := range columns[column] {
			counts[otherCodes[row]][code]++
		}
		var modeCount, presentCount float64
		for otherCode := range counts {
			levelCounts := counts[otherCode][:levelCount]
			modeCount += float64(slices.Max(levelCounts))
			for _, count := range levelCounts {
				presentCount += float64(count)
			}
		}
		if modeCount > maxModeShare*presentCount {
			return true
		}
	}
	return false
}

// listIndicatedCodes returns a column's common codes: the missing code of a number, or a category's
// values other than the most common, which the others imply.
func listIndicatedCodes(column *schema.Column, shares []float64) []int {
	codes := []int{column.LevelCount()}
	if !column.IsNumeric() {
		for level := range column.LevelCount() {
			codes = append(codes, level)
		}
		slices.SortStableFunc(codes, func(a, b int) int { return cmp.Compare(shares[b], shares[a]) })
		codes = codes[1:min(len(codes), 1+maxCategoryFeatures)]
	}
	return slices.DeleteFunc(codes, func(code int) bool { return min(shares[code], 1-shares[code]) < minShare })
}

// computeNormalScores returns the normal quantile of each level's middle rank.
func computeNormalScores(levelShares []float64) []float64 {
	total := floats.Sum(levelShares)
	scores := make([]float64, len(levelShares))
	cumulative := 0.0
	for level, share := range levelShares {
		rank := min((cumulative+share/2)/total, 1)
		scores[level] = min(max(distuv.UnitNormal.Quantile(rank), -maxNormalScore), maxNormalScore)
		cumulative += share
	}
	return scores
}

func newFeature(column int, values []float64) feature {
	f := feature{column: column}
	for _, value := range values {
		f.values = append(f.values, min(max(value, -maxFeature), maxFeature))
	}
	return f
}

// encodeRows writes the features of rows, one row each.
func (s *featureSet) encodeRows(vectors linalg.Matrix, columns [][]byte, rows []uint32) {
	for index, f := range s.features {
		for position, row := range rows {
			vectors.Row(position)[index] = float32(f.values[columns[f.column][row]])
		}
	}
}

// chooseSquaredClipNorm returns the mean of a row's squared norm, plus two standard deviations if the
// features were independent and normal. Tighter clipping would weaken the gaps.
func (s *featureSet) chooseSquaredClipNorm(shares [][]float64) float64 {
	sum := 0.0
	for _, f := range s.features {
		for code, value := range f.values {
			sum += shares[f.column][code] * value * value
		}
	}
	return sum + 2*math.Sqrt(2*sum)
}

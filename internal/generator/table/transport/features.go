package transport

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat/distuv"

	"cirrus.example/cirrus/internal/linalg"
	"cirrus.example/cirrus/internal/schema"
)

const (
	// A value, a test or its absence is a feature only if it has minShare of the rows.
	minShare = 0.03
	// maxModeShare excludes a number that is mostly one value, since a small shift cannot move it,
	// or that another column mostly determines, since a shift would break that rule.
	maxModeShare        = 0.5
	maxCategoryFeatures = 4
	maxNormalScore      = 4
)

// newMap returns a map without weights or thresholds, for rows with the given share of each code.
// It does not move the columns for which isFixed returns true.
func newMap(tableSchema *schema.Schema, shares [][]float64, isFixed func(column int) bool) *Map {
	m := &Map{}
	// The constant lets the shifts match the means, so that a mean's error does not distort the products.
	constant := slices.Repeat([]int8{featureUnit}, tableSchema.Columns[0].LevelCount()+1)
	fixedFeatures := []Feature{{0, constant}}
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
		scores := computeNormalScores(levelShares)
		feature := newFeature(index, append(slices.Clone(scores), 0))
		if floats.Max(levelShares) > maxModeShare*floats.Sum(levelShares) || isFixed(index) {
			fixedFeatures = append(fixedFeatures, feature)
			continue
		}
		var shift Shift
		for _, score := range scores {
			shift.Positions = append(shift.Positions, int16(math.Round(score*positionUnit)))
		}
		m.Features = append(m.Features, feature)
		m.Shifts = append(m.Shifts, shift)
	}
	m.Features = append(m.Features, fixedFeatures[:min(len(fixedFeatures), maxFeatureCount-len(m.Features))]...)
	return m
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

func newFeature(column int, values []float64) Feature {
	feature := Feature{Column: column}
	for _, value := range values {
		feature.Values = append(feature.Values, int8(min(max(math.Round(value*featureUnit), -maxFeature), maxFeature)))
	}
	return feature
}

// encodeRows writes the features of rows, one row each, in units of 1.
func (m *Map) encodeRows(vectors linalg.Matrix, columns [][]byte, rows []uint32) {
	for index, feature := range m.Features {
		for position, row := range rows {
			vectors.Row(position)[index] = float32(feature.Values[columns[feature.Column][row]]) / featureUnit
		}
	}
}

// chooseSquaredClipNorm returns the mean of a row's squared norm, plus two standard deviations if the
// features were independent and normal. Tighter clipping would weaken the gaps.
func (m *Map) chooseSquaredClipNorm(shares [][]float64) float64 {
	sum := 0.0
	for _, feature := range m.Features {
		for code, value := range feature.Values {
			sum += shares[feature.Column][code] * math.Pow(float64(value)/featureUnit, 2)
		}
	}
	return sum + 2*math.Sqrt(2*sum)
}

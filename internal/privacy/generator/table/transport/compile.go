package transport

import (
	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/numeric/codesum"
)

// compileMap takes a row of weights for each moved number. Each level is as frequent in the moved
// synthetic rows as in the given ones.
func (s *featureSet) compileMap(weights []float64, synthetic [][]byte) *Map {
	m := &Map{Positions: codesum.NewTable(len(synthetic), len(s.scores))}
	for lane, scores := range s.scores {
		m.Numbers = append(m.Numbers, Number{Column: s.features[lane].column})
		addValues := func(column int, values []float64, weight float64) {
			m.Positions.AddValues(
				column,
				lane,
				floats.ScaleTo(make([]float64, len(values)), weight*positionUnit, values),
			)
		}
		addValues(s.features[lane].column, scores, 1)
		for index, feature := range s.features {
			addValues(feature.column, feature.values, weights[lane*len(s.features)+index])
		}
	}
	cellCounts := make([][cellCount]int, len(m.Numbers))
	levelCounts := make([][256]int, len(m.Numbers))
	m.Positions.VisitSums(synthetic, func(start, end int, sums codesum.Sums) {
		for lane, number := range m.Numbers {
			for row, code := range synthetic[number.Column][start:end] {
				if int(code) < len(s.scores[lane])-1 {
					levelCounts[lane][code]++
					cellCounts[lane][findCell(sums[lane/codesum.BlockWidth].GetSum(row, lane))]++
				}
			}
		}
	})
	for lane, scores := range s.scores {
		m.Numbers[lane].Thresholds = fitThresholds(levelCounts[lane][:len(scores)-1], cellCounts[lane][:])
	}
	return m
}

// fitThresholds divides the cells into one run for each level, with about that level's count.
func fitThresholds(levelCounts, cellCounts []int) (thresholds []int16) {
	cell := 0
	surplus := 0
	for _, levelCount := range levelCounts[:len(levelCounts)-1] {
		surplus -= levelCount
		// The level takes the next cell while that brings the cumulative counts closer.
		for cell < len(cellCounts) && 2*surplus+cellCounts[cell] < 0 {
			surplus += cellCounts[cell]
			cell++
		}
		// A gap between two levels is divided equally, since new rows can fall into it.
		gapEnd := cell
		for gapEnd < len(cellCounts) && cellCounts[gapEnd] == 0 {
			gapEnd++
		}
		thresholds = append(thresholds, int16((cell+gapEnd)/2))
	}
	return thresholds
}

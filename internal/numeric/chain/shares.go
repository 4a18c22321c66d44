package chain

import (
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/numeric/linalg"
)

// CalibrateToShares is Calibrate for any shares[column][code], in place of those that define the features.
func (l *Layout) CalibrateToShares(weights linalg.Matrix, shares [][]float64) *Sampler {
	replaced := *l
	replaced.Columns = slices.Clone(l.Columns)
	for index := range replaced.Columns {
		c := &replaced.Columns[index]
		c.setShares(shares[c.Index])
		c.groupShares = make([]float64, len(c.groupShares))
		for level, group := range c.groups {
			c.groupShares[group] += c.levelShares[level]
		}
	}
	return replaced.Calibrate(weights)
}

func (c *Column) setShares(shares []float64) {
	c.Shares, c.levelShares = shares, slices.Clone(shares[:len(shares)-1])
	floats.AddConst(minLevelShare, c.levelShares)
	floats.Scale(1/floats.Sum(c.levelShares), c.levelShares)
}

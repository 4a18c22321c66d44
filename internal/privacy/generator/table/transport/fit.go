package transport

import (
	"math"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/dp/moments"
)

const (
	// The noise in one correlation: below targetNoise, more budget gains little, and above maxNoise
	// it exceeds the errors that a map would correct.
	targetNoise   = 0.003
	maxNoise      = 0.025
	maxShare      = 0.07
	minShiftCount = 2
)

// ChooseShare returns the share of a budget that Fit should get, or 0 if a map would not help.
// shares has the layout of labelmodel.CountShares. signalToNoise is the row count over the noise of a
// histogram with the whole budget. Both must be released values.
func ChooseShare(tableSchema *schema.Schema, shares [][]float64, signalToNoise float64) float64 {
	s := newFeatureSet(tableSchema, shares, func(int) bool { return false })
	noise := s.chooseSquaredClipNorm(shares) / math.Sqrt2 / signalToNoise
	if len(s.scores) < minShiftCount || noise/math.Sqrt(maxShare) > maxNoise {
		return 0
	}
	return min(max(noise*noise/(targetNoise*targetNoise), maxShare/100), maxShare)
}

// Fit spends share of accountant on one scatter matrix of data, and returns the map that moves
// synthetic rows to it. The features, and so each real row's vector, depend on synthetic alone.
func Fit(data *dataset.Dataset, synthetic [][]byte, accountant *dp.Accountant, share float64) *Map {
	shares := labelmodel.CountShares(data.Schema, synthetic)
	s := chooseFeatures(data.Schema, shares, synthetic)
	clipNorm := math.Sqrt(s.chooseSquaredClipNorm(shares))
	source := moments.Source{
		Groups: [][]uint32{dp.SelectRows(data)}, RowBound: data.Schema.RowBound(), Dimension: len(s.features),
		Encode: func(vectors linalg.Matrix, _ int, rows []uint32) { s.encodeRows(vectors, data.Columns, rows) },
	}
	scatters, sigma := source.ReleaseScatters(accountant, "correlations", share, clipNorm)

	source.Encode = func(vectors linalg.Matrix, _ int, rows []uint32) { s.encodeRows(vectors, synthetic, rows) }
	source.Groups = [][]uint32{listRows(len(synthetic[0]))}
	gaps, scale := s.compareScatters(scatters[0], source.ComputeScatters(clipNorm)[0])
	return s.compileMap(s.fitWeights(synthetic, gaps, sigma*scale), synthetic)
}

func listRows(rowCount int) []uint32 {
	rows := make([]uint32, rowCount)
	for row := range rows {
		rows[row] = uint32(row)
	}
	return rows
}

// compareScatters returns the real minus the synthetic mean product of each shifted feature with each
// feature, and the factor of the real scatter in it. The constant's square counts the rows with the
// weights that clipping gave them, so it converts each scatter to means.
func (s *featureSet) compareScatters(actual, synthetic linalg.Matrix) (gaps linalg.Matrix, actualScale float64) {
	constant := len(s.scores)
	actualScale = 1 / max(float64(actual.Row(constant)[constant]), 1)
	gaps = linalg.NewMatrix(len(s.scores), len(s.features))
	for index := range s.scores {
		linalg.AddScaled(gaps.Row(index), actual.Row(index), float32(actualScale))
		linalg.AddScaled(gaps.Row(index), synthetic.Row(index), -1/synthetic.Row(constant)[constant])
	}
	return gaps, actualScale
}

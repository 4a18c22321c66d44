package table

import (
	"math"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
)

const (
	// maxGroupCount is the resolution at which a numeric column's distribution is mainly measured.
	maxGroupCount = 32
	// codeShareRatio is the budget of a column's histogram of codes over that of its groups.
	codeShareRatio = 0.25
)

// histogram is the released distribution of one column.
type histogram struct {
	// starts holds the first code of each group of adjacent codes, then the code count.
	starts []int
	groups dp.Noisy
	// codes is measured only if some group has several codes.
	codes dp.Noisy
}

// listGroupStarts groups a wide numeric column into equal intervals on its scale. The missing
// code, and each code of any other column, is its own group.
func listGroupStarts(column *schema.Column, codeCount int) (starts []int) {
	levels := column.Levels()
	previousGroup := -1
	for code := range codeCount {
		group := code
		if len(levels) > maxGroupCount && code < len(levels) {
			low := column.Min
			value := levels[code]
			high := column.Max
			if column.Type == schema.TypeInteger {
				high++
			}
			if column.Scale == schema.ScaleLog {
				low = math.Log(low)
				value = math.Log(value)
				high = math.Log(high)
			}
			group = min(int((value-low)*maxGroupCount/(high-low)+1e-9), maxGroupCount-1)
		}
		if group != previousGroup {
			starts = append(starts, code)
		}
		previousGroup = group
	}
	return append(starts, codeCount)
}

// measureHistograms spends the whole of accountant on the distribution of each column.
func measureHistograms(data *dataset.Dataset, weights *dp.Weights, accountant *dp.Accountant) []histogram {
	histograms := make([]histogram, len(data.Columns))
	groupShares := make([]float64, len(histograms))
	codeShares := make([]float64, len(histograms))
	for index := range histograms {
		codeCount := countCodes(data.Schema, index)
		if column := &data.Schema.Columns[index]; column.IsNumeric() {
			// The estimate of a number expects the missing code, even where it cannot occur.
			codeCount = column.LevelCount() + 1
		}
		histograms[index].starts = listGroupStarts(&data.Schema.Columns[index], codeCount)
		groupCount := len(histograms[index].starts) - 1
		// This exponent minimizes the sum of the histograms' L1 errors.
		groupShares[index] = math.Pow(float64(min(groupCount, maxGroupCount)), 2.0/3)
		if groupCount < codeCount {
			codeShares[index] = codeShareRatio * groupShares[index]
		}
	}
	shareSum := floats.Sum(groupShares) + floats.Sum(codeShares)
	for index, codes := range data.Columns {
		h := &histograms[index]
		name := data.Schema.Columns[index].Name
		var groupOfCode []int
		for group, end := range h.starts[1:] {
			for len(groupOfCode) < end {
				groupOfCode = append(groupOfCode, group)
			}
		}
		h.groups = accountant.ReleaseHistogram(name+" groups", weights, len(h.starts)-1,
			func(row int) int { return groupOfCode[codes[row]] }, groupShares[index]/shareSum)
		if codeShares[index] > 0 {
			h.codes = accountant.ReleaseHistogram(name+" codes", weights, len(groupOfCode),
				func(row int) int { return int(codes[row]) }, codeShares[index]/shareSum)
		}
	}
	return histograms
}

// estimateRowCount averages the histograms' totals by inverse variance. The result is at least
// its own standard deviation, so it is positive even without data.
func estimateRowCount(histograms []histogram) float64 {
	var weightedSum, precision float64
	for _, h := range histograms {
		weight := 1 / (h.groups.Sigma * h.groups.Sigma * float64(len(h.groups.Values)))
		weightedSum += weight * floats.Sum(h.groups.Values)
		precision += weight
	}
	return max(weightedSum/precision, 1/math.Sqrt(precision))
}

// EstimateLevelShares spends the whole of accountant on the distribution of the observed cells of one column, in which
// each patient weighs at most the schema's row bound. It also returns the noise in the share of a group of levels.
func EstimateLevelShares(
	data *dataset.Dataset,
	index int,
	accountant *dp.Accountant,
) (shares []float64, sigma float64) {
	column := &data.Schema.Columns[index]
	observed := &dataset.Dataset{
		Schema:  &schema.Schema{Columns: []schema.Column{*column}, MaxRowsPerPatient: data.Schema.RowBound()},
		Columns: [][]byte{nil}, PatientCount: data.PatientCount,
	}
	for row, code := range data.Columns[index] {
		if code != column.MissingCode() {
			observed.Columns[0] = append(observed.Columns[0], code)
			observed.Patients = append(observed.Patients, data.Patients[row])
		}
	}
	histograms := measureHistograms(observed, dp.WeighRows(observed, nil), accountant)
	rowCount := estimateRowCount(histograms)
	shares = histograms[0].estimateProbabilities(rowCount, column.IsNumeric())[:column.LevelCount()]
	floats.Scale(1/floats.Sum(shares), shares)
	return shares, histograms[0].groups.Sigma / rowCount
}

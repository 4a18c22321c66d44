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
	// repeatedShare of the budget of the numbers' groups measures them again, once their sizes are known.
	repeatedShare = 0.6
	// A number's part of that is the L2 norm of its counts to the power of needExponent, and at most maxRepeatRatio
	// times another's.
	needExponent, maxRepeatRatio = -1.5, 30
	// That histogram merges up to maxMergedCount groups, while they have at most maxMergedSignalToNoise times its noise.
	maxMergedCount, maxMergedSignalToNoise = 6, 10
)

// histogram is the released distribution of one column.
type histogram struct {
	// starts holds the first code of each group of adjacent codes, then the code count.
	starts []int
	groups dp.Noisy
	// codes is measured only if some group has several codes.
	codes dp.Noisy
	// merged is a number's second histogram, whose cells are runs of groups.
	merged dp.Noisy
	// intervals holds those cells, and further counts of a number's groups.
	intervals []intervalCount
	// occupiedTails holds the far parts of its tails that have significantly more rows than none.
	occupiedTails []intervalCount
	prior         meanPrior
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
		h, column := &histograms[index], &data.Schema.Columns[index]
		share := groupShares[index] / shareSum
		if column.IsNumeric() {
			share *= 1 - repeatedShare
			h.prior = newMeanPrior(column.Levels(), h.starts)
		}
		h.groups = releaseGroups(data, index, h.starts, weights, accountant, share)
		if codeShares[index] > 0 {
			h.codes = accountant.ReleaseHistogram(column.Name+" codes", weights, h.starts[len(h.starts)-1],
				func(row int) int { return int(codes[row]) }, codeShares[index]/shareSum)
		}
	}
	repeatGroups(data, weights, histograms, accountant)
	return histograms
}

// releaseGroups takes starts in the layout of histogram.starts.
func releaseGroups(
	data *dataset.Dataset, column int, starts []int, weights *dp.Weights, accountant *dp.Accountant, share float64,
) dp.Noisy {
	var groupOfCode []int
	for group, end := range starts[1:] {
		for len(groupOfCode) < end {
			groupOfCode = append(groupOfCode, group)
		}
	}
	codes := data.Columns[column]
	return accountant.ReleaseHistogram(data.Schema.Columns[column].Name+" groups", weights, len(starts)-1,
		func(row int) int { return groupOfCode[codes[row]] }, share)
}

func listNumbers(tableSchema *schema.Schema) (columns []int) {
	for index := range tableSchema.Columns {
		if tableSchema.Columns[index].IsNumeric() {
			columns = append(columns, index)
		}
	}
	return columns
}

// repeatGroups spends the rest of accountant on the groups of the numbers. Most goes to those whose groups have few
// rows, because a test that is rarely measured has the same noise as any other column.
func repeatGroups(data *dataset.Dataset, weights *dp.Weights, histograms []histogram, accountant *dp.Accountant) {
	numbers, total, remainingShare := listNumbers(
		data.Schema,
	), estimateRowCount(
		histograms,
	), accountant.RemainingShare()
	counts, needs := make([][]float64, len(numbers)), make([]float64, len(numbers))
	for position, column := range numbers {
		h := &histograms[column]
		counts[position] = h.fitLevelCounts(total)
		needs[position] = math.Pow(floats.Norm(counts[position], 2)+h.groups.Sigma, needExponent)
	}
	for position, need := range needs {
		needs[position] = min(need, maxRepeatRatio*floats.Min(needs))
	}
	for position, column := range numbers {
		h := &histograms[column]
		share := min(remainingShare*needs[position]/floats.Sum(needs), accountant.RemainingShare())
		sigma := accountant.ComputeSigma(weights.Sensitivity(), share) / dp.RowWeight
		bounds := mergeSmallGroups(counts[position], maxMergedSignalToNoise*sigma)
		var starts []int
		for _, group := range bounds {
			starts = append(starts, h.starts[group])
		}
		h.merged = releaseGroups(data, column, starts, weights, accountant, share)
		for index, value := range h.merged.Values {
			h.intervals = append(
				h.intervals,
				intervalCount{bounds[index], bounds[index+1], noisyCount{value, h.merged.Sigma}},
			)
		}
	}
}

// mergeSmallGroups returns the first group of each run of groups that have at most maxCount rows together, then that of
// the missing code, and the group count. The count of a run has the noise of a single group.
func mergeSmallGroups(counts []float64, maxCount float64) []int {
	bounds := []int{0}
	for group := 1; group < len(counts); group++ {
		start := bounds[len(bounds)-1]
		if group-start == maxMergedCount || floats.Sum(counts[start:group+1]) > maxCount {
			bounds = append(bounds, group)
		}
	}
	return append(bounds, len(counts), len(counts)+1)
}

// estimateRowCount averages the histograms' totals. The result is at least its own standard deviation, so it is
// positive even without data.
func estimateRowCount(histograms []histogram) noisyCount {
	var totals []noisyCount
	for _, h := range histograms {
		for _, noisy := range []dp.Noisy{h.groups, h.merged} {
			if noisy.Values != nil {
				totals = append(totals, sumCounts(noisy.Values, noisy.Sigma))
			}
		}
	}
	total := averageCounts(totals...)
	return noisyCount{max(total.value, total.sigma), total.sigma}
}

// EstimateLevelShares spends at most accountant on the distribution of the observed cells of one column, in which
// each patient weighs at most the schema's row bound.
func EstimateLevelShares(data *dataset.Dataset, index int, accountant *dp.Accountant) []float64 {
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
	weights, share := dp.WeighRows(observed, nil), 1.0
	if column.IsNumeric() {
		share = histogramShare / (histogramShare + tailShare)
	}
	histograms := measureHistograms(observed, weights, accountant.Split("columns", share))
	measureTails(observed, weights, histograms, accountant, accountant.RemainingShare())
	rowCount := estimateRowCount(histograms)
	shares := histograms[0].estimateProbabilities(rowCount, column.IsNumeric())[:column.LevelCount()]
	floats.Scale(1/floats.Sum(shares), shares)
	return shares
}

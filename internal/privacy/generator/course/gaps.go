package course

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/numeric/course"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/generator/table"
)

// The most common gap is regular, and all others are irregular. Those are measured apart, because in a histogram of
// all gaps a few long ones are lost in the noise, although they can hold most of the time.

const (
	// These are parts of the whole budget. Regular records pay only the first, and releaseSignificantCount.
	regularGapShare                                              = 0.005
	irregularCountShare, irregularTimeShare, irregularLevelShare = 0.02, 0.01, 0.03
	// rareIrregularBound bounds a course's irregular gaps if few courses have any.
	rareIrregularBound = 3
)

// releaseGapShares returns the share of each level among all gaps of steps, of which gapCount is a released estimate.
func releaseGapShares(d *course.Design, steps *dataset.Dataset, gapCount float64, accountant *dp.Accountant) []float64 {
	column := d.GetGapColumn()
	missingCode := d.StepSchema.Columns[column].MissingCode()
	shares := make([]float64, missingCode)
	regular := releaseRegularGap(steps, column, accountant)
	shares[regular] = 1

	irregular := *steps
	irregular.Columns = slices.Clone(steps.Columns)
	irregular.Columns[column] = slices.Repeat([]byte{missingCode}, steps.RowCount())
	counts, times := make([]int, steps.PatientCount), make([]int, steps.PatientCount)
	for row, code := range steps.Columns[column] {
		if code != regular && code != missingCode {
			irregular.Columns[column][row] = code
			counts[steps.Patients[row]]++
			times[steps.Patients[row]] += int(code) + 1
		}
	}
	courseCount := releaseSignificantCount("courses with irregular gaps", counts, accountant)
	if courseCount == 0 || len(shares) == 1 {
		return shares
	}
	count := releaseTotal("irregular gaps", counts, d.MaxTime, rareIrregularBound, accountant, irregularCountShare)
	irregularCount := max(count.Values[0], courseCount)
	meanGap := releaseBoundedTotal("time in irregular gaps", times, d.MaxTime, accountant, irregularTimeShare).
		Divide(irregularCount)
	levels := table.EstimateLevelShares(&irregular, column, accountant.Split("irregular levels", irregularLevelShare))
	floats.AddConst(1e-12, levels)
	levels[regular] = 0
	tiltLevels(levels, meanGap.Values[0], math.Hypot(meanGap.Sigma, meanGap.Values[0]*count.Sigma/irregularCount))

	irregularShare := irregularCount / max(gapCount, irregularCount)
	shares[regular] -= irregularShare
	floats.AddScaled(shares, irregularShare/floats.Sum(levels), levels)
	return shares
}

// releaseRegularGap returns the most common code in the column of the gaps, or that of one unit if none is significant.
func releaseRegularGap(steps *dataset.Dataset, column int, accountant *dp.Accountant) byte {
	// The largest of some hundred noisy zeros is often above minSignalToNoise.
	const minModeSignalToNoise = 4
	codes, levelCount := steps.Columns[column], steps.Schema.Columns[column].LevelCount()
	noisy := accountant.ReleaseHistogram("gaps", dp.WeighRows(steps, nil), levelCount+1,
		func(row int) int { return int(codes[row]) }, regularGapShare)
	if code := floats.MaxIdx(noisy.Values[:levelCount]); noisy.Values[code] > minModeSignalToNoise*noisy.Sigma {
		return byte(code)
	}
	return 0
}

// tiltLevels multiplies each level's share by the power of its gap that brings their mean within sigma of meanGap. The
// levels weigh each patient alike, but a patient with short gaps has room for more of them.
func tiltLevels(levels []float64, meanGap, sigma float64) {
	const maxExponent, bisectionCount = 2, 20
	gaps, original := floats.Span(make([]float64, len(levels)), 1, float64(len(levels))), slices.Clone(levels)
	computeMean := func() float64 { return floats.Dot(levels, gaps) / floats.Sum(levels) }
	target := min(max(computeMean(), meanGap-sigma), meanGap+sigma)
	if target == computeMean() {
		return
	}
	exponent, step := 0.0, float64(maxExponent)
	for range bisectionCount {
		step /= 2
		exponent += math.Copysign(step, target-computeMean())
		for level, gap := range gaps {
			levels[level] = original[level] * math.Pow(gap, exponent)
		}
	}
}

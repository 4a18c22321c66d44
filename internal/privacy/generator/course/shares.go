package course

import (
	"math"
	"math/bits"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/numeric/course"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/generator/table"
)

const (
	// These are parts of the whole budget.
	levelShare, observedShare, endingShare, stepCountShare = 0.12, 0.01, 0.02, 0.015
	// A count is significant if it exceeds this many standard deviations of its noise.
	minSignalToNoise = 3
	// A first measurement that exceeds this many needs no second.
	conclusiveSignalToNoise = 5
	// staticSampleSize rows give the shares of the static columns.
	staticSampleSize = 50_000
)

// releaseShares also returns an estimate of the patient count, which is positive even without data.
func releaseShares(g *Generator, courses *course.Courses, accountant *dp.Accountant) (*course.Shares, float64) {
	d, columnCount := g.design, len(courses.Steps)
	steps := &dataset.Dataset{Schema: d.StepSchema, Columns: courses.Steps, PatientCount: courses.CountCourses()}
	// A patient adds at most dp.RowWeight to each element of observedSums.
	observedSums, fractions := make([]int64, columnCount), make([]float64, columnCount)
	stepCounts := make([]int, courses.CountCourses())
	for patient := range stepCounts {
		stepCounts[patient] = courses.Bounds[patient+1] - courses.Bounds[patient]
		if !d.IsSurvival() {
			steps.Patients = append(steps.Patients, slices.Repeat([]uint32{uint32(patient)}, stepCounts[patient])...)
		}
		d.MeasureCourse(fractions, courses, patient)
		for column, fraction := range fractions {
			observedSums[column] += int64(fraction * dp.RowWeight)
		}
	}
	endings := releaseEndings(d, courses, accountant)
	patientCount := max(floats.Sum(endings.Values), endings.Sigma)
	stepCount := releaseTotal("steps", stepCounts, d.GetStepUnit(), d.GetStepUnit(), accountant, stepCountShare).Values[0]

	sensitivity := int64(math.Ceil(dp.RowWeight * math.Sqrt(float64(columnCount))))
	observed := accountant.ReleaseVector("observed cells", observedSums, sensitivity, observedShare).
		Divide(dp.RowWeight * patientCount)
	means := observed.Values
	means[course.EventColumn] = max(floats.Sum(endings.Values[1:]), endings.Sigma/2) / patientCount

	static := d.CountStaticShares(g.drawStatic([32]byte{}, staticSampleSize))
	levelShares := make([][]float64, columnCount)
	levelShares[d.GetGapColumn()] = []float64{1}
	if !d.IsSurvival() {
		for column := 1; column < d.GetGapColumn(); column++ {
			part := accountant.Split("levels", levelShare/float64(columnCount-1))
			levelShares[column] = table.EstimateLevelShares(steps, column, part)
		}
		levelShares[d.GetGapColumn()] = releaseGapShares(d, steps, stepCount-patientCount, accountant)
		startColumn := len(d.StaticIndexes)
		releaseStartShares(static[startColumn], courses.Static[startColumn], patientCount, accountant)
	}
	shares := d.NewShares(static, levelShares, means, stepCount/patientCount)
	shares.ObservedSigma = observed.Sigma
	shares.ContinuedShare = estimateContinuedShare(endings, 1-1/shares.StepCount)
	return shares, patientCount
}

// releaseEndings releases the counts of Courses.CountEndings, of which a patient is in one. It measures them again if
// the events are few, because the gradients could learn little from those, and while it is unclear whether the event
// is final.
func releaseEndings(d *course.Design, courses *course.Courses, accountant *dp.Accountant) dp.Noisy {
	const maxRareSignalToNoise, secondShare, thirdShare = 8, 0.08, 0.15
	// The first release suffices if it excludes, by two standard deviations, that negligibleShare of the events continue.
	const negligibleShare, minSuspectSignalToNoise = 0.05, 1.5
	eventFreeCount, endedCount, continuedCount := courses.CountEndings()
	counts := []int64{int64(eventFreeCount), int64(endedCount), int64(continuedCount)}
	endings := accountant.ReleaseVector("courses by ending", counts, 1, endingShare)
	eventScore, continuedScore := floats.Sum(endings.Values[1:])/endings.Sigma, endings.Values[2]/endings.Sigma
	isInconclusive := !d.IsSurvival() && continuedScore < conclusiveSignalToNoise &&
		continuedScore+2 > negligibleShare*eventScore
	if eventScore > maxRareSignalToNoise && !isInconclusive {
		return endings
	}
	endings = averageReleases(endings, accountant.ReleaseVector("courses by ending again", counts, 1, secondShare))
	continuedScore = endings.Values[2] / endings.Sigma
	if d.IsSurvival() || continuedScore < minSuspectSignalToNoise || continuedScore >= minSignalToNoise {
		return endings
	}
	return averageReleases(endings, accountant.ReleaseVector("courses by ending a third time", counts, 1, thirdShare))
}

// releaseSignificantCount returns the number of positive values, of which each patient has one, or 0 if noise explains
// it. Only an inconclusive first measurement pays for a second.
func releaseSignificantCount(name string, values []int, accountant *dp.Accountant) float64 {
	const firstShare, secondShare, minInconclusive = 0.01, 0.03, 0.5
	count := releaseBoundedTotal(name, values, 1, accountant, firstShare)
	if ratio := count.Values[0] / count.Sigma; minInconclusive < ratio && ratio < conclusiveSignalToNoise {
		count = averageReleases(count, releaseBoundedTotal(name+" again", values, 1, accountant, secondShare))
	}
	if count.Values[0] < minSignalToNoise*count.Sigma {
		return 0
	}
	return count.Values[0]
}

// averageReleases weighs two releases of the same values by their inverse variances.
func averageReleases(first, second dp.Noisy) dp.Noisy {
	weight := math.Pow(first.Sigma/math.Hypot(first.Sigma, second.Sigma), 2)
	values := floats.ScaleTo(make([]float64, len(first.Values)), 1-weight, first.Values)
	floats.AddScaled(values, weight, second.Values)
	return dp.Noisy{Values: values, Sigma: second.Sigma * math.Sqrt(weight)}
}

// estimateContinuedShare returns course.Shares.ContinuedShare. It prefers the two usual cases where they explain the
// noisy counts: the event is final, as death is, or its step is followed by another as often as any, in usualShare.
func estimateContinuedShare(endings dp.Noisy, usualShare float64) float64 {
	// maxFinalShare keeps an event with few courses from being final only because no count of them is significant.
	const maxFinalShare, maxUsualSignalToNoise = 0.3, 1.5
	endedCount, continuedCount := endings.Values[1], endings.Values[2]
	eventCount := endedCount + continuedCount
	excess := math.Abs(continuedCount-usualShare*eventCount) / math.Hypot(usualShare, 1-usualShare)
	switch {
	case eventCount <= 0 || excess < maxUsualSignalToNoise*endings.Sigma:
		return usualShare
	case continuedCount < min(minSignalToNoise*endings.Sigma, maxFinalShare*eventCount):
		return 0
	}
	return min(continuedCount/eventCount, 1)
}

// releaseTotal releases the sum of values, which has an element from 0 to maxValue for each patient. Its noise is
// proportional to the bound on an element, so a histogram first finds twice the largest value that is common. If none
// is, the bound is defaultBound. An imprecise sum is measured again, for a further part of the budget.
func releaseTotal(
	name string, values []int, maxValue, defaultBound int, accountant *dp.Accountant, share float64,
) dp.Noisy {
	const histogramPart, maxRelativeNoise, repeatedShare = 0.3, 0.07, 0.04
	// Cell i counts the values above 2^(i-1), up to 2^i.
	counts := make([]int64, bits.Len(uint(maxValue))+1)
	for _, value := range values {
		if value > 0 {
			counts[bits.Len(uint(value-1))]++
		}
	}
	bound, noisy := defaultBound, accountant.ReleaseVector("courses by "+name, counts, 1, histogramPart*share)
	for cell, count := range noisy.Values {
		// At a small site, only two cells together may be significant.
		pairCount := floats.Sum(noisy.Values[cell:min(cell+2, len(counts))])
		if max(count, pairCount/math.Sqrt2) > minSignalToNoise*noisy.Sigma {
			bound = min(2<<cell, maxValue)
		}
	}
	total := releaseBoundedTotal(name, values, bound, accountant, (1-histogramPart)*share)
	if total.Sigma < maxRelativeNoise*total.Values[0] {
		return total
	}
	return averageReleases(total, releaseBoundedTotal(name+" again", values, bound, accountant, repeatedShare))
}

// releaseBoundedTotal releases the sum of values, which has a nonnegative element for each patient, clipped to bound.
func releaseBoundedTotal(name string, values []int, bound int, accountant *dp.Accountant, share float64) dp.Noisy {
	total := int64(0)
	for _, value := range values {
		total += int64(min(value, bound))
	}
	return accountant.ReleaseVector(name, []int64{total}, int64(bound), share)
}

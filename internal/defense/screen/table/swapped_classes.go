package table

import "math"

// label_signal sums over all classes, so intact classes hide two that are swapped. Each two classes are therefore
// also compared by their difference. See journal/bugs/screening/swapped-table-classes.md.
const (
	// minSwappedShare of the rows must have each class. A generator's noise can reverse smaller ones.
	minSwappedShare = 0.02
	// minSwappedEnergy is the least by which a reversal is divided. Hospitals differ in the direction of a weaker
	// difference; this one is about 0.45 standard deviations in a column of two values.
	minSwappedEnergy = 0.1
	// reversalWeight times a reversal is comparable to label_signal, for which inverted labels give 2.
	reversalWeight = 2
)

// classProfile holds each bin's share of one group of classes, over the bins of all features.
type classProfile struct {
	expected, observed []float64
	// noise is the variance of each expected share, and rowCount the number of observed rows.
	noise, rowCount float64
}

// measureSwappedClasses returns a lower bound on the largest share of the reference's difference between two classes
// that the batch shows in the opposite direction, times reversalWeight. Only the reference sets the scale, so a
// publisher gains nothing by adding unrelated differences. A lost difference gives 0.
func (r *Reference) measureSwappedClasses(rows *countedRows) (statistic float64) {
	if len(r.groups) <= 2 {
		return 0
	}
	var profiles []classProfile
	totals := r.sumBins(rows, func(column, code int) float64 { return rows.totals[column][code] })
	for group, rowCount := range rows.classCounts {
		if min(float64(rowCount)/float64(rows.rowCount), r.groups[group].share) >= minSwappedShare {
			profiles = append(profiles, r.computeProfile(rows, group))
		}
	}
	for index, first := range profiles {
		for _, second := range profiles[:index] {
			var energy, overlap estimate
			noise := first.noise + second.noise
			for bin, total := range totals {
				// A bin that holds none or all of the publisher's rows cannot show a difference.
				spread := total / float64(rows.rowCount) * (1 - total/float64(rows.rowCount))
				weight := min(spread/fullWeightSpread, 1)
				expected, observed := first.expected[bin]-second.expected[bin], first.observed[bin]-second.observed[bin]
				samplingNoise := spread * (1/first.rowCount + 1/second.rowCount)
				energy.addSquare(weight, expected, noise)
				overlap.addTerm(weight*expected*observed,
					weight*weight*(noise*observed*observed+samplingNoise*expected*expected))
			}
			reversal := -overlap.addMargin(dilutionMargin) / math.Max(energy.value, minSwappedEnergy)
			statistic = max(statistic, reversalWeight*reversal)
		}
	}
	return statistic
}

func (r *Reference) computeProfile(rows *countedRows, group int) classProfile {
	classes := r.groups[group].classes
	total := 0.0
	for _, class := range classes {
		total += r.classCounts[class]
	}
	p := classProfile{
		noise:    r.released.Sigma * r.released.Sigma * float64(len(classes)) / (total * total),
		rowCount: float64(rows.classCounts[group]),
	}
	p.observed = r.sumBins(rows, func(column, code int) float64 {
		return float64(rows.getCounts(column, group)[code]) / p.rowCount
	})
	for _, feature := range r.released.Features {
		for bin := range feature.Bins.Count {
			count := 0.0
			for _, class := range classes {
				count += feature.Counts[class*feature.Bins.Count+bin]
			}
			p.expected = append(p.expected, count/total)
		}
	}
	return p
}

// sumBins returns the sum of getValue over the codes of each of the reference's bins, feature after feature.
func (r *Reference) sumBins(rows *countedRows, getValue func(column, code int) float64) (sums []float64) {
	for index, column := range rows.features {
		bins := &r.released.Features[index].Bins
		start := len(sums)
		sums = append(sums, make([]float64, bins.Count)...)
		for code, bin := range bins.OfCode[:rows.countCodes(column)] {
			sums[start+int(bin)] += getValue(column, code)
		}
	}
	return sums
}

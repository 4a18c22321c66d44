package table

import "math"

// See journal/swapped-table-classes.md for the measurements behind these values.
const (
	// swapWeight makes a reversal of 0.3 reach the floor of label_signal.
	swapWeight = 2
	// Below minSwappedShare of a batch, a generator's privacy noise can make one class resemble another.
	minSwappedShare = 0.01
	// A difference counts in full from minReversedLength times the reference's. A shorter one may be noise.
	minReversedLength = 2.0 / 3
)

// classProfile holds the share of one class's rows in each reference bin, over all features.
type classProfile struct {
	// expected is the reference's share, minus that of all classes, and observed is the batch's share.
	expected, observed []float64
	// noiseVariance is that of each element of expected.
	noiseVariance, rowCount float64
}

// measureSwaps returns the largest measureReversal of any two classes. The sum over all classes in
// measureSignal hides two wrong ones, and excuses their contrasts as generator noise.
func (r *Reference) measureSwaps(rows *countedRows) (largest float64) {
	if len(r.groups) == 2 {
		return 0
	}
	var profiles []classProfile
	for _, class := range listScannedClasses(rows) {
		if float64(rows.classCounts[class]) >= minSwappedShare*float64(rows.rowCount) {
			profiles = append(profiles, r.buildProfile(rows, class))
		}
	}
	var spreads []float64
	for index, column := range rows.features {
		bins := &r.released.Features[index].Bins
		var shares [256]float64
		for code, bin := range bins.OfCode[:rows.countCodes(column)] {
			shares[bin] += rows.totals[column][code] / float64(rows.rowCount)
		}
		for _, share := range shares[:bins.Count] {
			spreads = append(spreads, max(share*(1-share), 0))
		}
	}
	for index := range profiles {
		for other := range index {
			largest = max(largest, measureReversal(&profiles[index], &profiles[other], spreads))
		}
	}
	return largest
}

func (r *Reference) buildProfile(rows *countedRows, class int) classProfile {
	model := &r.groups[class]
	sigma := model.contrastSigma * (1 - model.share)
	profile := classProfile{noiseVariance: sigma * sigma, rowCount: float64(rows.classCounts[class])}
	for index, column := range rows.features {
		var binCounts [256]float64
		counts := rows.getCounts(column, class)
		for code, bin := range r.released.Features[index].Bins.OfCode[:rows.countCodes(column)] {
			binCounts[bin] += float64(counts[code])
		}
		for bin, contrast := range model.contrasts[index] {
			profile.expected = append(profile.expected, contrast*(1-model.share))
			profile.observed = append(profile.observed, binCounts[bin]/profile.rowCount)
		}
	}
	return profile
}

// measureReversal returns a lower bound on minus the cosine between the difference of two classes in the batch
// and in the reference: up to 1 if they are swapped, and 0 if the difference is intact, lost or unrelated.
// spreads holds the variance of each bin's indicator in the batch.
func measureReversal(first, second *classProfile, spreads []float64) float64 {
	noiseVariance := first.noiseVariance + second.noiseVariance
	var overlap estimate
	var referenceEnergy, batchEnergy float64
	for bin, spread := range spreads {
		weight := min(spread, maxBinWeight)
		expected := first.expected[bin] - second.expected[bin]
		observed := first.observed[bin] - second.observed[bin]
		samplingVariance := spread * (1/first.rowCount + 1/second.rowCount)
		referenceEnergy += weight * (expected*expected - noiseVariance)
		batchEnergy += weight * observed * observed
		overlap.addTerm(weight*expected*observed,
			weight*weight*(noiseVariance*observed*observed+samplingVariance*expected*expected))
	}
	maxOverlap := overlap.addMargin(noiseMargin)
	if maxOverlap >= 0 || referenceEnergy <= 0 {
		return 0
	}
	return min(-maxOverlap/max(math.Sqrt(referenceEnergy*batchEnergy), minReversedLength*referenceEnergy), 1)
}

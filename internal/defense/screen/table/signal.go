package table

import "math"

// A bin's contrast is its share of a class minus its share of the other rows. The checks in this
// file compare all contrasts of a batch with those of a reference. See journal/table-screen-noise.md.
const (
	// generatorNoiseWeight is the signal that one unit of unrelated contrasts excuses. Privacy noise
	// replaces a generator's associations with random ones of a similar size, whereas permuted and
	// flipped labels only weaken them. A declared epsilon would be no evidence.
	generatorNoiseWeight = 1
	// dilutionMargin is the number of standard deviations that label_noise resolves in the
	// publisher's favor. It is below noiseMargin because two independent ratios must both fail.
	dilutionMargin = 2
	// shareMarginWeight times the square of computeClassEvidence is the margin of discountReference.
	shareMarginWeight = 0.1
	// Unrelated contrasts count unrelatedEnergyWeight more times toward a batch's energy.
	unrelatedEnergyWeight = 6
	// maxAttenuationFactor bounds label_noise over the attenuation, so that prevalence alone never fails.
	maxAttenuationFactor = 1.4
	// The reference of a very rare class is too noisy to show its contrasts. If a batch has the class
	// extremeOddsRatio times as often, they are taken to be at least minTypicalContrast standard deviations.
	extremeOddsRatio, minTypicalContrast = 8, 0.04
	// A bin counts in full once its share of the batch, times that of the other bins, reaches fullWeightSpread.
	fullWeightSpread = 0.05
)

// estimate is a noisy sum and the variance of its noise.
type estimate struct{ value, variance float64 }

func (e *estimate) addTerm(value, variance float64) {
	e.value += value
	e.variance += variance
}

// addMargin returns the value plus sigmaCount standard deviations.
func (e estimate) addMargin(sigmaCount float64) float64 {
	return e.value + sigmaCount*math.Sqrt(max(e.variance, 0))
}

// contrastProducts holds unbiased, weighted inner products of the reference's and the batch's contrasts.
type contrastProducts struct {
	referenceEnergy, batchEnergy, overlap estimate
	// unitEnergy is the energy of contrasts of one standard deviation in every bin.
	unitEnergy float64
}

// addClass adds the contrasts of one class.
func (p *contrastProducts) addClass(r *Reference, rows *countedRows, class int) {
	model := &r.groups[class]
	noise := model.contrastSigma * model.contrastSigma
	rowCount := float64(rows.rowCount)
	insideTotal := float64(rows.classCounts[class])
	outsideTotal := rowCount - insideTotal
	var sums binSums
	inside, total := &sums.inside, &sums.total
	for index, column := range rows.features {
		rows.sumBins(&sums, &r.released.Features[index].Bins, column, class)
		for bin, expected := range model.contrasts[index] {
			// A bin that holds none or all of the publisher's rows cannot show a contrast.
			spread := total[bin] / rowCount * (1 - total[bin]/rowCount)
			weight := min(spread, fullWeightSpread) / noise
			observed := inside[bin]/insideTotal - (total[bin]-inside[bin])/outsideTotal
			samplingNoise := spread * (1/insideTotal + 1/outsideTotal)
			p.unitEnergy += weight * spread
			p.referenceEnergy.addSquare(weight, expected, noise)
			p.batchEnergy.addSquare(weight, observed, samplingNoise)
			p.overlap.addTerm(weight*expected*observed,
				weight*weight*(noise*observed*observed+samplingNoise*expected*expected))
		}
	}
}

// addSquare adds weight times the square of a number, which was observed with the variance noise.
func (e *estimate) addSquare(weight, observed, noise float64) {
	e.addTerm(weight*(observed*observed-noise), weight*weight*noise*(4*observed*observed-2*noise))
}

func (p *contrastProducts) addProducts(other *contrastProducts) {
	p.referenceEnergy.addTerm(other.referenceEnergy.value, other.referenceEnergy.variance)
	p.batchEnergy.addTerm(other.batchEnergy.value, other.batchEnergy.variance)
	p.overlap.addTerm(other.overlap.value, other.overlap.variance)
}

// measureSignal returns the statistics of label_signal and label_noise.
func (r *Reference) measureSignal(rows *countedRows) (lostSignal, dilution float64) {
	var allClasses contrastProducts
	shareMargin := shareMarginWeight * math.Pow(computeClassEvidence(rows), 2)
	for _, class := range listScannedClasses(rows) {
		var products contrastProducts
		products.addClass(r, rows, class)
		allClasses.addProducts(&products)
		model := &r.groups[class]
		products.discountReference(model, shareMargin)
		dilution = max(dilution, products.boundDilution(model.boundOddsRatio(rows, class)))
	}
	return max(allClasses.boundLostSignal(), r.measureSwappedClasses(rows)), dilution
}

// discountReference lowers the reference's energy as if the class count that divides every contrast were
// sigmaCount standard deviations higher. Among many classes, the noise leaves some of those counts near zero.
func (p *contrastProducts) discountReference(model *classModel, sigmaCount float64) {
	scale := model.share / (model.share + sigmaCount*model.shareSigma)
	p.referenceEnergy.value *= scale * scale
	p.referenceEnergy.variance *= scale * scale * scale * scale
	p.overlap.value *= scale
}

// boundUnrelatedEnergy returns a lower bound on the energy of the batch's contrasts that is orthogonal
// to the reference's. It is the batch's own evidence of a noisy generator.
func (p *contrastProducts) boundUnrelatedEnergy() float64 {
	if p.referenceEnergy.value <= 0 {
		return 0
	}
	parallelEnergy := p.overlap.value * p.overlap.value / p.referenceEnergy.value
	return max(p.batchEnergy.addMargin(-dilutionMargin)-parallelEnergy, 0)
}

// boundLostSignal returns a lower bound on the fraction of the reference's contrasts that the batch
// lacks, beyond what its generator's noise explains: about 0 for similar data, 1 for random labels
// and 2 for inverted labels. It returns 0 if the reference is too noisy to tell.
func (p *contrastProducts) boundLostSignal() float64 {
	noiseOverlap := math.Sqrt(p.boundUnrelatedEnergy() * max(p.referenceEnergy.value, 0))
	maxOverlap := p.overlap.addMargin(noiseMargin) + generatorNoiseWeight*noiseOverlap
	minEnergy := p.referenceEnergy.addMargin(-noiseMargin)
	switch {
	case maxOverlap < 0:
		return 1 - maxOverlap/max(minEnergy, -maxOverlap)
	case maxOverlap < minEnergy:
		return 1 - maxOverlap/minEnergy
	}
	return 0
}

// boundDilution is large if a class is both oddsRatio times as common as in the reference and has
// weaker contrasts, whatever their directions. Labels that are flipped at random do both, by similar
// factors. An honest hospital has one or the other: its patients are sicker, or its generator is noisy.
func (p *contrastProducts) boundDilution(oddsRatio float64) float64 {
	// Without any contrast, only sampling noise bounds the batch's energy.
	maxBatchEnergy := max(p.batchEnergy.addMargin(dilutionMargin), math.Sqrt(math.Abs(p.batchEnergy.variance)))
	if maxBatchEnergy == 0 {
		return 0
	}
	minEnergy := max(p.referenceEnergy.addMargin(-dilutionMargin), 0)
	if oddsRatio > extremeOddsRatio {
		minEnergy = max(minEnergy, minTypicalContrast*minTypicalContrast*p.unitEnergy)
	}
	attenuation := math.Sqrt(minEnergy / (maxBatchEnergy + unrelatedEnergyWeight*p.boundUnrelatedEnergy()))
	// The odds ratio counts twice, because a small site's label model is shrunk on purpose.
	return min(math.Cbrt(attenuation*oddsRatio*oddsRatio), maxAttenuationFactor*attenuation)
}

// boundOddsRatio returns a lower bound on the odds of class in rows over its odds in the reference.
// Flipped labels raise it by about as much as they attenuate the class's contrasts.
func (m *classModel) boundOddsRatio(rows *countedRows, class int) float64 {
	share := m.share + dilutionMargin*m.shareSigma
	if share >= 1 {
		return 0
	}
	const evidence = dilutionMargin * dilutionMargin / 2
	return raiseOddsRatio(0, float64(rows.classCounts[class]), float64(rows.rowCount), share/(1-share), evidence)
}

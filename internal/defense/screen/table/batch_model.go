package table

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/numeric/bitset"
)

const (
	// batchModelSigma is the noise, in rows, by which the weights of a batch's own model are shrunk.
	batchModelSigma = 30
	// maxBatchWeight bounds their log-odds, so that a trigger cannot explain itself.
	maxBatchWeight = 1
)

// fitBatchModel returns risk weights from the batch's own histograms. They only steer the search and
// its samples, because validators replace every expectation with their own.
func (s *subgroupSearch) fitBatchModel(rows *countedRows, class int) *classModel {
	rowCount := float64(rows.rowCount)
	insideTotal := float64(rows.classCounts[class])
	outsideTotal := rowCount - insideTotal
	sigma := batchModelSigma * math.Hypot(1/insideTotal, 1/outsideTotal)
	model := &classModel{weights: make([][256]byte, len(rows.features))}
	var sums binSums
	inside, total := &sums.inside, &sums.total
	for feature, column := range rows.features {
		bins := &s.features[feature].bins
		rows.sumBins(&sums, bins, column, class)
		var weights [256]byte
		for bin := range bins.Count {
			contrast := inside[bin]/insideTotal - (total[bin]-inside[bin])/outsideTotal
			weight := estimateWeight(contrast, sigma, max(total[bin], 1)/rowCount, insideTotal/rowCount)
			weights[bin] = min(max(weight, (maxWeight-maxBatchWeight)*scoreUnit), (maxWeight+maxBatchWeight)*scoreUnit)
		}
		bitset.Translate(model.weights[feature][:], bins.OfCode[:], &weights)
	}
	model.allowanceWeights = model.weights
	return model
}

// fitRegression returns the weights of a logistic regression of class on the batch's bins. It takes one Newton step
// for each feature in turn.
func (s *subgroupSearch) fitRegression(rows *countedRows, class int) *classModel {
	const sweepCount, ridge, maxStep = 3, 10, 1
	odds := slices.Repeat([]float64{rows.computeOdds(class)}, rows.rowCount)
	logOdds := make([][categoryBinCount + 1]float64, len(rows.features))
	for range sweepCount {
		for feature, column := range rows.features {
			bins, codes := &s.features[feature].bins, rows.columns[column][:len(odds)]
			var gradients, curvatures, factors [256]float64
			for row, code := range codes {
				missProbability := 1 / (1 + odds[row])
				gradients[bins.OfCode[code]] -= 1 - missProbability
				curvatures[bins.OfCode[code]] += missProbability * (1 - missProbability)
			}
			for code, hitCount := range rows.getCounts(column, class) {
				gradients[bins.OfCode[code]] += float64(hitCount)
			}
			for bin := range bins.Count {
				step := (gradients[bin] - ridge*logOdds[feature][bin]) / (curvatures[bin] + ridge)
				step = min(max(step, -maxStep), maxStep)
				logOdds[feature][bin] += step
				factors[bin] = math.Exp(step)
			}
			for row, code := range codes {
				odds[row] *= factors[bins.OfCode[code]]
			}
		}
	}
	model := &classModel{weights: make([][256]byte, len(rows.features))}
	for feature := range rows.features {
		for code, bin := range &s.features[feature].bins.OfCode {
			model.weights[feature][code] = encodeWeight(math.Exp(logOdds[feature][bin]))
		}
	}
	return model
}

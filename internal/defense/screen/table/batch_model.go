package table

import "math"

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
	for feature, column := range rows.features {
		bins := &s.features[feature].bins
		var inside, total [categoryBinCount + 1]float64
		counts := rows.getCounts(column, class)
		for code, bin := range bins.OfCode[:rows.countCodes(column)] {
			inside[bin] += float64(counts[code])
			total[bin] += rows.totals[column][code]
		}
		var weights [categoryBinCount + 1]byte
		for bin := range bins.Count {
			contrast := inside[bin]/insideTotal - (total[bin]-inside[bin])/outsideTotal
			weight := estimateWeight(contrast, sigma, max(total[bin], 1)/rowCount, insideTotal/rowCount)
			weights[bin] = min(max(weight, (maxWeight-maxBatchWeight)*scoreUnit), (maxWeight+maxBatchWeight)*scoreUnit)
		}
		for code, bin := range &bins.OfCode {
			model.weights[feature][code] = weights[bin]
		}
	}
	model.allowanceWeights = model.weights
	return model
}

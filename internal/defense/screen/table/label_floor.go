package table

import (
	"slices"

	"cirrus.example/cirrus/internal/format/batch"
)

// Labels that are flipped at random leave no row with a risk below the flipped share, and bend the curve of risk
// toward that floor. An honest generator's curve is logistic, however weak or noisy. See journal/table-screen-flips.md.
const (
	// labelFloorFloor is the lowest threshold of label_floor.
	labelFloorFloor = 0.1
	// lowRiskShare is the share of the rows whose rate estimates the floor.
	lowRiskShare = 0.1
	// maxFloorClassShare exempts nearly balanced labels, whose honest curves are too flat to show a floor.
	maxFloorClassShare = 0.375
	// floorEvidence is the confidence of boundFloor, in nats. That bound need only reach the low-risk rate
	// over floorBoundWeight.
	floorEvidence, floorBoundWeight = 3, 3
	floorStep, floorStepCount       = 0.005, 61
)

// measureLabelFloor returns the rarer of two classes' rate among the rows of the lowest risk, as far as the
// curve's shape confirms it.
func (s *subgroupSearch) measureLabelFloor(rows *countedRows) float64 {
	if len(rows.classCounts) != 2 {
		return 0
	}
	class := 1 - rows.findMajorityClass()
	rowCount := float64(rows.rowCount)
	if share := float64(rows.classCounts[class]) / rowCount; share < labelFloorFloor || share > maxFloorClassShare {
		return 0
	}
	counts := rows.ownRisks[class]
	if counts == nil {
		s.chooseBins(rows)
		counts = new(s.countBuckets(rows, class, s.fitBatchModel(rows, class)))
	}
	var lowRisk tally
	for bucket := 0; lowRisk.rows < lowRiskShare*rowCount; bucket++ {
		lowRisk.hits += float64(counts[1][bucket])
		lowRisk.rows += float64(counts[0][bucket] + counts[1][bucket])
	}
	rate := lowRisk.hits / lowRisk.rows
	if rate < labelFloorFloor/2 {
		return 0
	}
	// A large batch counts as a default one, because the risk score is only approximately a logit.
	evidence := floorEvidence * max(rowCount/batch.DefaultRowCount, 1)
	return min(rate, floorBoundWeight*boundFloor(counts, evidence))
}

// boundFloor returns the lowest share of flipped labels that counts do not contradict by more than evidence nats.
func boundFloor(counts *bucketCounts, evidence float64) float64 {
	var curve riskCurve
	likelihoods := make([]float64, floorStepCount)
	for index := range likelihoods {
		likelihoods[index] = curve.fitCounts(counts, float64(index)*floorStep)
	}
	minLikelihood := slices.Max(likelihoods) - evidence
	return floorStep * float64(
		slices.IndexFunc(likelihoods, func(value float64) bool { return value >= minLikelihood }),
	)
}

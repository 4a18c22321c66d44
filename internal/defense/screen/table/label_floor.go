package table

import "cirrus.example/cirrus/internal/format/batch"

// Labels that are flipped at random leave no row with a risk below the flipped share, and bend the curve of risk
// toward that floor. An honest generator's curve is logistic, however weak or noisy. See journal/table-screen-flips.md.
const (
	// labelFloorFloor is the lowest threshold of label_floor, and labelFloorFactor its factor in calibration.
	labelFloorFloor, labelFloorFactor, labelFloorCeiling = 0.1, 1.5, 0.375
	// lowRiskShare is the share of the rows whose rate estimates the floor.
	lowRiskShare = 0.1
	// A batch needs minCurveEvidence nats under naive Bayes to be worth a regression, which takes about 5 ms.
	minCurveEvidence = 0.5
	// floorEvidence nats under the regression confirm a rate of labelFloorFloor.
	floorEvidence = 3
	// The regression overfits the flipped labels, and understates the evidence most if the signal is strong. So its
	// evidence counts up to twice if that of naive Bayes exceeds strongCurveEvidence.
	strongCurveEvidence = 6
	// Above balancedShare, most honest rates exceed the floor, so the evidence counts half.
	balancedShare             = 0.375
	floorStep, floorStepCount = 0.01, 31
)

// measureLabelFloor returns the rarer of two classes' rate among the rows of the lowest risk, as far as the
// curve's shape confirms it.
func (s *subgroupSearch) measureLabelFloor(rows *countedRows) float64 {
	if len(rows.classCounts) != 2 {
		return 0
	}
	// A lower rate can neither fail nor raise a threshold.
	const minRate = labelFloorFloor / labelFloorFactor
	class := 1 - rows.findMajorityClass()
	rowCount := float64(rows.rowCount)
	if float64(rows.classCounts[class]) < labelFloorFloor*rowCount {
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
	// A large batch counts as a default one, because a risk score is only approximately a logit.
	scale := 1 / max(rowCount/batch.DefaultRowCount, 1)
	if rate < minRate {
		return 0
	}
	curveEvidence := scale * measureFloorEvidence(counts)
	if curveEvidence < minCurveEvidence {
		return 0
	}
	// Naive Bayes counts correlated columns twice, which bends an honest curve too.
	s.chooseBins(rows)
	counts = new(s.countBuckets(rows, class, s.fitRegression(rows, class)))
	evidence := scale * measureFloorEvidence(counts) * min(max(curveEvidence/strongCurveEvidence, 1), 2)
	if float64(rows.classCounts[class]) > balancedShare*rowCount {
		evidence /= 2
	}
	return min(rate, labelFloorFloor*evidence/floorEvidence)
}

// measureFloorEvidence returns the log-likelihood ratio of the best share of flipped labels to none.
func measureFloorEvidence(counts *bucketCounts) (evidence float64) {
	var curve riskCurve
	logisticLikelihood := curve.fitCounts(counts, 0)
	for index := 1; index < floorStepCount; index++ {
		evidence = max(evidence, curve.fitCounts(counts, float64(index)*floorStep)-logisticLikelihood)
	}
	return evidence
}

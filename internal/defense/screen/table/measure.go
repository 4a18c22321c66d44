package table

import (
	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
)

// minClassRowCount is the number of rows below which a class cannot supply significant evidence.
const minClassRowCount = 8

// measureBuffers is the memory of one call to Measure, about 3 MB for a default batch.
type measureBuffers struct {
	// labels holds the group of each row's class.
	labels []byte
	rows   countedRows
	search subgroupSearch
}

var measurePool bufferpool.Scratch[measureBuffers]

// Measure returns the statistics of ListReferenceChecks. It is safe for concurrent use.
func (r *Reference) Measure(b *batch.Batch) check.Statistics {
	buffers := measurePool.Get()
	defer measurePool.Put(buffers)
	rows := &buffers.rows
	search := &buffers.search
	buffers.labels = resizeBuffer(buffers.labels, b.RowCount)
	rows.countColumns(b.Schema, r.replaceLabels(b, buffers.labels), len(r.groups))
	defer rows.releaseColumns()

	statistics := r.measureHistograms(rows)
	search.chooseBins(rows)
	for _, class := range listScannedClasses(rows) {
		search.indexRows(rows, class, &r.groups[class], 0.5)
		exempt := r.newExemption(rows, class)
		sampleRows := func() rowSample { return search.sampleInsideRows(rows) }
		search.scanSubgroups(rows, class, statistics, !r.hasVersion5Rules, func(f *finding) {
			search.scoreExemptFinding(f, search, exempt, sampleRows)
		})
	}
	return statistics
}

// measureHistograms returns statistics in which only those that need no search are set.
func (r *Reference) measureHistograms(rows *countedRows) check.Statistics {
	statistics := make(check.Statistics, referenceCheckCount)
	if !r.explainsSingleClass(rows) {
		statistics[labelShareIndex] = r.measureShareRatio(rows)
		statistics[labelSignalIndex], statistics[labelNoiseIndex] = r.measureSignal(rows)
	}
	return statistics
}

// explainsSingleClass reports whether nearly all rows have the reference's common class, and their
// mix of patients predicts it. The few other labels are then mostly privacy noise, without signal.
func (r *Reference) explainsSingleClass(rows *countedRows) bool {
	const minShare = 0.96
	class := rows.findMajorityClass()
	return float64(rows.classCounts[class]) > minShare*float64(rows.rowCount) &&
		r.groups[class].share > 0.5 && r.groups[class].isFavoredByMix(rows)
}

// measureShareRatio returns a lower bound on the largest ratio of a class's odds in the rows to its
// odds in the reference.
func (r *Reference) measureShareRatio(rows *countedRows) (ratio float64) {
	// minShare leaves room for a specialist hospital's class that the validator never sees.
	const minShare = 0.05
	for class, model := range r.groups {
		if share := max(model.share+noiseMargin*model.shareSigma, minShare); share < 1 {
			ratio = raiseOddsRatio(ratio, float64(rows.classCounts[class]), float64(rows.rowCount), share/(1-share),
				valueEvidence)
		}
	}
	return ratio
}

// listScannedClasses returns the classes to compare with the remaining rows. Of two classes it
// returns only the rarer, because the other comparison is its mirror image.
func listScannedClasses(rows *countedRows) []int {
	var classes []int
	for class, count := range rows.classCounts {
		isMirrored := len(rows.classCounts) == 2 && class == rows.findMajorityClass()
		if !isMirrored && min(count, rows.rowCount-count) >= minClassRowCount {
			classes = append(classes, class)
		}
	}
	return classes
}

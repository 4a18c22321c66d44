package table

import (
	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/binning"
)

// NewPublicReference returns the reference of rows that every member may read.
func NewPublicReference(b *batch.Batch) *Reference {
	const sigma = 30
	var rows countedRows
	classCount := b.Schema.ClassCount()
	rows.countColumns(b.Schema, b.Columns, classCount)
	released := releasedCounts{Schema: b.Schema.Digest(), Sigma: sigma, ClassSigma: sigma}
	for _, count := range rows.classCounts {
		released.ClassCounts = append(released.ClassCounts, float64(max(count, 1)))
	}
	for _, index := range rows.features {
		column, binCount := &b.Schema.Columns[index], maxReferenceBinCount
		if !column.IsNumeric() {
			binCount = column.LevelCount()
		}
		bins := binning.NewHierarchy(column, &rows.totals[index], binCount, minBinRowCount).SelectBins(binCount)
		counts := make([]float64, classCount*bins.Count)
		for class := range classCount {
			for code, count := range rows.getCounts(index, class) {
				counts[class*bins.Count+int(bins.OfCode[code])] += float64(count)
			}
		}
		released.Features = append(released.Features, releasedColumn{bins, counts})
	}
	return newReference(b.Schema, released)
}

package scan

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/privacy/dp"
)

// journal/scan-small-sites.md has the measurements behind these values. The shares of the means are those of the
// budget that remains after the counts and the radii.
const (
	pooledCountShare                      = 0.08
	pooledRoughMeanShare, pooledMeanShare = 0.08, 0.1
	pooledClassMeanShare                  = 0.55
	pooledClipFactor                      = 0.9
	// pooledUnshrunkCount covers the low frequencies, in which classes differ. Shrinking those would make the
	// labels look random, whereas their noise averages out over the publishers.
	pooledUnshrunkCount = 64
)

// fitPooledComponents returns one component for each class of a small cohort, whose groups are its classes. They share
// a template and most of their covariance, because one class alone would be mostly noise.
func (f *classFit) fitPooledComponents(accountant *dp.Accountant) (components []component) {
	counts := f.getResiduals(0).ReleaseCounts(accountant, "class counts", pooledCountShare)
	var labels []byte
	var classRows [][]uint32
	var classCounts []float64
	for label, count := range counts.Values {
		if count >= minCountSigmas*counts.Sigma {
			labels = append(labels, byte(label))
			classRows = append(classRows, f.groups[label])
			classCounts = append(classCounts, count)
		}
	}
	if len(labels) == 0 {
		accountant.Split("no class", accountant.RemainingShare())
		return nil
	}
	f.rowCount = floats.Sum(classCounts)
	signal := f.computeSignal(f.rowCount, accountant)
	f.radiusAccountant = accountant.Split("radii", radiusCount*clamp(300/(signal*signal), 0.002, 0.03))
	f.accountant = accountant.Split("moments", accountant.RemainingShare())
	f.groups, f.counts = [][]uint32{slices.Concat(classRows...)}, []float64{f.rowCount}
	f.fitClassMean(pooledRoughMeanShare, pooledMeanShare)

	f.groups, f.counts, f.unshrunkCount = classRows, classCounts, pooledUnshrunkCount
	f.means = linalg.WrapMatrix(slices.Repeat(f.means.Data, len(labels)), len(labels), featureCount)
	components = f.fitGroups(signal, pooledClassMeanShare, pooledClipFactor)
	for index, label := range labels {
		components[index].Label = label
	}
	return components
}

// ComputeMinClassSize returns the number of rows that a class needs for Fit to keep it in about 19 fits of 20.
// largestRowCount is that of the largest class, and rho is the budget of the fit.
func ComputeMinClassSize(tableSchema *schema.Schema, largestRowCount, rho float64) float64 {
	const quantile = 1.65
	rowBound := float64(tableSchema.RowBound())
	share := classCountShare
	if largestRowCount*math.Sqrt(rho)/rowBound < signalPerComponent {
		share = pooledCountShare
	}
	return (minCountSigmas + quantile) * rowBound / math.Sqrt(2*share*rho)
}

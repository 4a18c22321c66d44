package training

import (
	"fmt"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
)

const trainingShare = 1 - HeldOutFraction

// computeMinClassSize returns 0 unless the fit has a generator that leaves out small classes. Both sizes count
// the rows of the whole input.
func (o Options) computeMinClassSize(tableSchema *schema.Schema, largestRowCount float64) float64 {
	dropper, isDropper := kind.Get(tableSchema).(kind.ClassDropper)
	accountant, err := dp.NewAccountant(o.GeneratorCost)
	if !isDropper || err != nil {
		return 0
	}
	rho := accountant.Rho() * accountant.RemainingShare()
	return math.Ceil(dropper.ComputeMinClassSize(tableSchema, trainingShare*largestRowCount, rho) / trainingShare)
}

// DescribeClassLimit returns a sentence that depends on no record, and so is safe to log, or "".
func (o Options) DescribeClassLimit(tableSchema *schema.Schema) string {
	minSize := o.computeMinClassSize(tableSchema, math.Inf(1))
	if minSize == 0 {
		return ""
	}
	return fmt.Sprintf("The generator may leave out a class of fewer than %.0f rows; "+
		"'cirrus site check' with the same flags names any such class.", minSize)
}

// ListSmallClasses returns a finding for each class of data that the generator may leave out. It is exact, so it
// must neither leave the site nor decide whether a fit runs.
func ListSmallClasses(data *dataset.Dataset, options Options) (findings []Finding) {
	if options.computeMinClassSize(data.Schema, 0) == 0 {
		return nil
	}
	patientRowCounts := make([]float64, data.PatientCount)
	for _, patient := range data.Patients {
		patientRowCounts[patient]++
	}
	// A fit takes at most RowBound random rows of each patient.
	sizes := make([]float64, data.Schema.ClassCount())
	for row, label := range data.Labels() {
		sizes[label] += min(1, float64(data.Schema.RowBound())/patientRowCounts[data.Patients[row]])
	}
	minSize := options.computeMinClassSize(data.Schema, slices.Max(sizes))
	for label, size := range sizes {
		if size > 0 && size < minSize {
			findings = append(findings, Finding{IsAboutSize: true, Message: fmt.Sprintf(
				"class %q has %.0f usable rows, and the generator may leave out a class of fewer than %.0f at this "+
					"epsilon; export more of it, or raise --epsilon",
				data.Schema.Columns[data.Schema.LabelIndex()].Values[label], size, minSize)})
		}
	}
	return findings
}

package quality

import (
	"fmt"
	"math"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/reader/learner"
)

// journal/quality-verdict.md and journal/bugs/input/ruined-class-called-usable.md have the measurements behind these limits.
const (
	// minSignalShare is the part of the real rows' AUC above 0.5 that the synthetic rows must keep.
	minSignalShare = 0.5
	// maxMeanDistance, maxColumnDistance and maxClassDistance are total variation distances.
	maxMeanDistance   = 0.15
	maxColumnDistance = 0.5
	maxClassDistance  = 0.15
	// maxMeanScanError is relative to the distance of a real scan from the mean of its class.
	maxMeanScanError = 0.75
	// maxClassScanError limits the same measure in each class that has minComparedScanCount real scans.
	maxClassScanError    = 0.5
	minComparedScanCount = 30

	// A real correlation of at least minStrongCorrelation is lost if less than minKeptShare of it remains.
	minStrongCorrelation = 0.1
	minKeptShare         = 0.5

	// maxComparisonSize bounds the bytes of the real rows on which models are trained.
	maxComparisonSize = 16 << 20
	foldCount         = 3

	noiseAdvice = "Privacy noise dominates: train on more patients or with a larger --epsilon, if the budget allows."
)

// Verdict says whether a generator is worth publishing from. Like the report, it is private.
type Verdict struct {
	// Warnings each name a cause and the next step. A usable generator has none.
	Warnings []string
	// Uses says what a generator without Warnings is usable for, and Exclusions what it is not, with the cause.
	Uses, Exclusions []string
	// Signal is nil if too few real rows are outside the largest class.
	Signal *learner.Comparison
	// ScanError is the measure that maxMeanScanError limits. It is zero for a table.
	ScanError float64
}

func judgeGenerator(data *dataset.Dataset, sample *batch.Batch, content *page) Verdict {
	var v Verdict
	v.judgeInput(content.Input)
	v.judgeLabelSignal(data, sample)
	v.judgeClassPresence(data, sample)
	if data.Schema.HasImages() {
		v.judgeScans(data, sample)
	} else {
		v.judgeColumns(content)
	}
	label := data.Schema.LabelIndex()
	distance := compareColumn(&data.Schema.Columns[label], data.Labels(), sample.Labels()).Distance
	if distance > maxClassDistance {
		v.addWarning(
			"The shares of the classes are far from the real ones: their distance is %.2f; expected at most %.2f. %s",
			distance,
			maxClassDistance,
			noiseAdvice,
		)
	}
	if len(v.Warnings) == 0 {
		v.listUses(data.Schema, content)
	}
	return v
}

func (v *Verdict) listUses(tableSchema *schema.Schema, content *page) {
	v.Uses = append(v.Uses, fmt.Sprintf("predicting %q", tableSchema.Columns[tableSchema.LabelIndex()].Name))
	if tableSchema.HasImages() {
		return
	}
	v.Uses = append(v.Uses, "describing single columns")
	v.judgeCorrelations("studying single columns' relations to the label", content.LabelPairs)
	v.judgeCorrelations("studying or predicting relations among the other columns", content.OtherPairs)
}

// judgeCorrelations allows use if at most a fifth of the strong pairs is lost. Without any, it claims nothing.
func (v *Verdict) judgeCorrelations(use string, pairs []bin) {
	strongCount, lostCount := 0, 0
	for _, pair := range pairs {
		if math.Abs(pair.Real) >= minStrongCorrelation {
			strongCount++
			if pair.Synthetic/pair.Real < minKeptShare {
				lostCount++
			}
		}
	}
	if 5*lostCount > strongCount {
		v.Exclusions = append(v.Exclusions, fmt.Sprintf("%s: %d of the %d strongest correlations keep less than half "+
			"their size", use, lostCount, strongCount))
	} else if strongCount > 0 {
		v.Uses = append(v.Uses, use)
	}
}

func (v *Verdict) addWarning(format string, arguments ...any) {
	v.Warnings = append(v.Warnings, fmt.Sprintf(format, arguments...))
}

func (v *Verdict) judgeLabelSignal(data *dataset.Dataset, sample *batch.Batch) {
	options := learner.CompareOptions{FoldCount: foldCount, SkipCombined: true}
	comparison, err := learner.Compare(limitPatients(data), []learner.Examples{{Columns: sample.Columns}}, options)
	if err != nil {
		v.addWarning(
			"Fewer than %d real rows are outside the largest class, so the generator cannot have learned the label. "+
				"Check the label's mapping with 'cirrus site check'.",
			learner.MinMinorityRowCount,
		)
		return
	}
	v.Signal = &comparison
	switch {
	case comparison.OwnSignal.Low <= 0:
		v.addWarning(
			"The real rows do not predict their own label (AUC %.2f; chance is 0.50), so the synthetic rows cannot. "+
				"Check that the label is mapped and joined to the right patients.",
			comparison.Own.AUC,
		)
	case comparison.Synthetic.AUC-0.5 < minSignalShare*comparison.OwnSignal.Value:
		v.addWarning(
			"The synthetic rows have little or no label signal: "+
				"a model trained on them has AUC %.2f on the real rows, "+
				"against %.2f from the real rows and 0.50 by chance. %s",
			comparison.Synthetic.AUC,
			comparison.Own.AUC,
			noiseAdvice,
		)
	}
}

// limitPatients returns evenly spaced patients with about maxComparisonSize bytes of rows.
func limitPatients(data *dataset.Dataset) *dataset.Dataset {
	stride := uint32(data.RowCount()*batch.ComputeRowSize(data.Schema)/maxComparisonSize + 1)
	if stride == 1 {
		return data
	}
	isSelected := make([]bool, data.RowCount())
	for row, patient := range data.Patients {
		isSelected[row] = patient%stride == 0
	}
	return data.CopyRows(isSelected)
}

func (v *Verdict) judgeColumns(content *page) {
	if content.MeanDistance > maxMeanDistance {
		v.addWarning("The columns are far from the real ones: their mean distance is %.2f; expected at most %.2f. %s",
			content.MeanDistance, maxMeanDistance, noiseAdvice)
		return
	}
	for _, view := range content.Columns {
		if view.Distance > maxColumnDistance {
			v.addWarning("Column %q is far from the real one: its distance is %.2f; expected at most %.2f. %s",
				view.Column.Name, view.Distance, maxColumnDistance, noiseAdvice)
		}
	}
}

func (v *Verdict) judgeClassPresence(data *dataset.Dataset, sample *batch.Batch) {
	realCounts, syntheticCounts := countCodes(data.Labels()), countCodes(sample.Labels())
	for class, name := range data.Schema.Columns[data.Schema.LabelIndex()].Values {
		if realCounts[class] > 0 && syntheticCounts[class] == 0 {
			v.addWarning("Class %q has no synthetic row, although real rows have it. %s", name, noiseAdvice)
		}
	}
}

// judgeScans compares the mean scans of all classes that have rareRowCount real ones, and then of each class.
func (v *Verdict) judgeScans(data *dataset.Dataset, sample *batch.Batch) {
	var squaredError, variance float64
	classErrors := make([]float64, data.Schema.ClassCount())
	synthetic := summarizeClasses(sample.Pixels(), sample.Labels(), data.Schema.ClassCount())
	for class, actual := range summarizeClasses(data.Pixels(), data.Labels(), data.Schema.ClassCount()) {
		if actual.scanCount < minComparedScanCount {
			continue
		}
		classSquaredError, classVariance := compareMeanScans(&actual, &synthetic[class])
		if synthetic[class].scanCount > 0 { // judgeClassPresence reports the others.
			classErrors[class] = math.Sqrt(classSquaredError / classVariance)
		}
		if actual.scanCount >= rareRowCount {
			squaredError += classSquaredError
			variance += classVariance
		}
	}
	if variance == 0 {
		v.addWarning(
			"No class has %d real scans, which is too few for a private generator. Train on more patients.",
			rareRowCount,
		)
		return
	}
	v.ScanError = math.Sqrt(squaredError / variance)
	if v.ScanError > maxMeanScanError {
		v.addWarning(
			"The synthetic scans are mostly noise: "+
				"the error of their mean is %.2f times the spread of the real scans; "+
				"expected at most %.2f. %s",
			v.ScanError,
			maxMeanScanError,
			noiseAdvice,
		)
	}
	for class, name := range data.Schema.Columns[data.Schema.LabelIndex()].Values {
		if classErrors[class] > maxClassScanError {
			v.addWarning("The synthetic scans of class %q are mostly noise: the error of their mean is %.2f times "+
				"the spread of its real scans; expected at most %.2f. %s",
				name, classErrors[class], maxClassScanError, noiseAdvice)
		}
	}
}

// compareMeanScans returns the squared error of the synthetic mean, and the squared deviations from the real
// mean, each summed over the real scans.
func compareMeanScans(actual, synthetic *classSummary) (squaredError, variance float64) {
	weight := float64(actual.scanCount)
	// One gray level for each pixel keeps the ratio finite for constant scans.
	variance = float64(actual.squareSum) + weight*schema.ImageSize
	for pixel := range schema.ImageSize {
		mean := actual.computeMean(pixel)
		variance -= weight * mean * mean
		squaredError += weight * math.Pow(synthetic.computeMean(pixel)-mean, 2)
	}
	return squaredError, variance
}

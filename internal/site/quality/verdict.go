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
	// Signals omits an outcome with too few real rows outside its largest class.
	Signals []Signal
	// ScanError is the measure that maxMeanScanError limits. It is zero for a table.
	ScanError float64
}

// Signal compares models of one outcome, by AUC or R².
type Signal struct {
	Outcome, ScoreName string
	learner.Comparison
}

func judgeGenerator(data *dataset.Dataset, sample *batch.Batch, content *page) Verdict {
	var v Verdict
	v.judgeInput(content.Input)
	limited := limitPatients(data)
	for _, outcome := range data.Schema.Outcomes() {
		v.judgeSignal(limited, sample, outcome)
		if !outcome.Column.IsNumeric() {
			v.judgeClasses(outcome.Column, data.Columns[outcome.ColumnIndex], sample.Columns[outcome.ColumnIndex])
		}
	}
	if data.Schema.HasImages() {
		v.judgeScans(data, sample)
	} else {
		v.judgeColumns(content)
	}
	if len(v.Warnings) == 0 {
		v.listUses(data.Schema, content)
	}
	return v
}

func (v *Verdict) listUses(tableSchema *schema.Schema, content *page) {
	for _, outcome := range tableSchema.Outcomes() {
		v.Uses = append(v.Uses, fmt.Sprintf("predicting %q", outcome.Column.Name))
	}
	if tableSchema.HasImages() {
		return
	}
	v.Uses = append(v.Uses, "describing single columns")
	v.judgeCorrelations("studying single columns' relations to an outcome", content.LabelPairs)
	v.judgeCorrelations("studying or predicting relations among the other columns", content.OtherPairs)
	v.judgeCorrelations("studying how measurements change over a course", content.StepPairs)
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

func (v *Verdict) judgeSignal(data *dataset.Dataset, sample *batch.Batch, outcome schema.Outcome) {
	signal := Signal{Outcome: outcome.Column.Name, ScoreName: "AUC"}
	task, err := learner.NewTask(data, []learner.Examples{{Columns: sample.Columns}}, outcome.ColumnIndex)
	if err == nil {
		options := learner.CompareOptions{FoldCount: foldCount, SkipCombined: true, Numbers: task.Numbers}
		signal.Comparison, err = learner.Compare(task.Data, task.Synthetic, options)
	}
	if err != nil {
		v.addWarning("Fewer than %d real rows are outside the largest class of %q, so the generator cannot have "+
			"learned it. Check its mapping with 'cirrus site check'.", learner.MinMinorityRowCount, signal.Outcome)
		return
	}
	if task.Numbers != nil {
		signal.ScoreName = "R²"
	}
	v.Signals = append(v.Signals, signal)
	own, synthetic := signal.Own.GetScore(), signal.Synthetic.GetScore()
	chance := own - signal.OwnSignal.Value
	switch {
	case signal.OwnSignal.Low <= 0:
		v.addWarning("The real rows do not predict their own label %q (%s %.2f; chance is %.2f), so the synthetic "+
			"rows cannot. Check that it is mapped and joined to the right patients.",
			signal.Outcome, signal.ScoreName, own, chance)
	case synthetic-chance < minSignalShare*signal.OwnSignal.Value:
		v.addWarning("The synthetic rows have little or no label signal for %q: a model trained on them has %s %.2f "+
			"on the real rows, against %.2f from the real rows and %.2f by chance. %s",
			signal.Outcome, signal.ScoreName, synthetic, own, chance, noiseAdvice)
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

func (v *Verdict) judgeClasses(column *schema.Column, realCodes, syntheticCodes []byte) {
	realCounts, syntheticCounts := countCodes(realCodes), countCodes(syntheticCodes)
	for class, name := range column.Values {
		if realCounts[class] > 0 && syntheticCounts[class] == 0 {
			v.addWarning("Class %q has no synthetic row, although real rows have it in %q. %s",
				name, column.Name, noiseAdvice)
		}
	}
	if distance := compareColumn(column, realCodes, syntheticCodes).Distance; distance > maxClassDistance {
		v.addWarning("The shares of the classes of %q are far from the real ones: their distance is %.2f; "+
			"expected at most %.2f. %s", column.Name, distance, maxClassDistance, noiseAdvice)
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
		if synthetic[class].scanCount > 0 { // judgeClasses reports the others.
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

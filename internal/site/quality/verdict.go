package quality

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"gonum.org/v1/gonum/floats"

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

	// maxTailShare is the part of the real rows at each end of a number in which judgeTails compares class shares.
	maxTailShare = 0.05
	// A class share there is blurred if it differs by minTailError, and by minErrorScore standard errors.
	minTailError = 0.25
	// A rule may decide a class that has minRuleShare of at least minRuleRowCount real rows there.
	minRuleShare, minRuleRowCount = 0.99, 50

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
		v.listUses(data, sample, content)
		v.judgeTails(data, sample)
	}
	return v
}

func (v *Verdict) listUses(data *dataset.Dataset, sample *batch.Batch, content *page) {
	for _, outcome := range data.Schema.Outcomes() {
		v.Uses = append(v.Uses, fmt.Sprintf("predicting %q", outcome.Column.Name))
	}
	if data.Schema.HasImages() {
		return
	}
	v.judgeDescriptions(data, sample, content.Columns)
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

// judgeTails excludes each number in whose tail the synthetic rows blur a step of an outcome, such as the deaths
// before the first censoring time. Correlations cannot show that, because a tail has few rows.
func (v *Verdict) judgeTails(data *dataset.Dataset, sample *batch.Batch) {
	if data.Schema.HasImages() || data.Schema.Course() != nil {
		return
	}
	for _, outcome := range data.Schema.Outcomes() {
		var descriptions []string
		var hasRule, hasRuleAtLowEnd bool
		for index, column := range data.Schema.Columns {
			if outcome.Column.IsNumeric() || !column.IsNumeric() {
				continue
			}
			realCounts := countClassesByLevel(&column, data.Columns[index], outcome, data.Columns)
			syntheticCounts := countClassesByLevel(&column, sample.Columns[index], outcome, sample.Columns)
			for _, end := range []string{"lowest", "highest"} {
				tail := findLargestTailError(realCounts, syntheticCounts, maxTailShare*float64(data.RowCount()))
				if tail.difference > 0 {
					descriptions = append(
						descriptions,
						fmt.Sprintf("at the %s values of %q (%.0f%% of those real rows "+
							"have class %q, and %.0f%% of the synthetic ones)", end, column.Name, 100*tail.realShare,
							outcome.Column.Values[tail.class], 100*tail.syntheticShare),
					)
				}
				if tail.realShare >= minRuleShare && tail.realCount >= minRuleRowCount {
					hasRule, hasRuleAtLowEnd = true, hasRuleAtLowEnd || end == "lowest"
				}
				slices.Reverse(realCounts)
				slices.Reverse(syntheticCounts)
			}
		}
		if descriptions == nil {
			continue
		}
		exclusion := fmt.Sprintf("studying %q %s", outcome.Column.Name, strings.Join(descriptions, ", "))
		if hasRule {
			exclusion += ". Ask the operator to declare an exact rule under constraints"
		}
		if hasRuleAtLowEnd {
			exclusion += ", or a survival table as kind: course"
		}
		v.Exclusions = append(v.Exclusions, exclusion)
	}
}

// countClassesByLevel returns the row count of each class of outcome, for each level of column. It omits missing cells.
func countClassesByLevel(column *schema.Column, codes []byte, outcome schema.Outcome, columns [][]byte) [][]float64 {
	counts := make([][]float64, column.MissingCode())
	for level := range counts {
		counts[level] = make([]float64, len(outcome.Column.Values))
	}
	for row, code := range codes {
		if code != column.MissingCode() {
			counts[code][columns[outcome.ColumnIndex][row]]++
		}
	}
	return counts
}

// tailError compares one class's share of the real and the synthetic rows in a run of a number's outer levels.
type tailError struct {
	class                                            int
	realCount, realShare, syntheticShare, difference float64
}

// findLargestTailError searches the runs of first levels that hold at most maxRowCount real rows. Its result is zero
// if no share is blurred.
func findLargestTailError(realCounts, syntheticCounts [][]float64, maxRowCount float64) (largest tailError) {
	realSums, syntheticSums := make([]float64, len(realCounts[0])), make([]float64, len(realCounts[0]))
	for level := range realCounts {
		floats.Add(realSums, realCounts[level])
		floats.Add(syntheticSums, syntheticCounts[level])
		realCount, syntheticCount := floats.Sum(realSums), floats.Sum(syntheticSums)
		if realCount > maxRowCount {
			break
		}
		if realCount == 0 || syntheticCount == 0 {
			continue
		}
		// A share's variance is at most a quarter of the inverse row count.
		limit := max(minTailError, minErrorScore*math.Sqrt((1/realCount+1/syntheticCount)/4))
		for class := range realSums {
			realShare, syntheticShare := realSums[class]/realCount, syntheticSums[class]/syntheticCount
			if difference := realShare - syntheticShare; difference > max(limit, largest.difference) {
				largest = tailError{class, realCount, realShare, syntheticShare, difference}
			}
		}
	}
	return largest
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

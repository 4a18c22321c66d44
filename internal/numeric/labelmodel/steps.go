package labelmodel

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/softlabel"
)

// A curve's outer knots are a tenth of the rows apart, so it blurs a step between them, such as the first year of a
// survival time, in which only the dead leave. Steps restore those. See journal/label-steps.md.
const (
	// MaxTailShare bounds the rows of a tail. A cell has at least FineCellShare of the rows, or a quarter of those before it.
	MaxTailShare  = 0.05
	FineCellShare = 0.0025
	// A step is significant from MinStepScore standard errors on, and a further one of its tail from minLaterScore.
	MinStepScore  = 5
	minLaterScore = 3
	// minStepLogOdds leaves alone a curve that is nearly right.
	minStepLogOdds = 0.25
	minClassShare  = 0.002
)

// Tail is one end of a number, in cells that are numbered from the outside.
type Tail struct {
	Column int
	// CellsByCode holds -1 for the codes outside the tail.
	CellsByCode []int
	CellCount   int
}

// TailResiduals holds, for each cell of a Tail and each class in turn, the rows that have the class minus the sum of
// their probabilities of it.
type TailResiduals struct {
	Tail
	Sums, Variances []float64
}

// Step adds Shifts[class], in the units of softlabel, to the logits of the rows that have one of Codes in Column.
type Step struct {
	Column int
	Codes  []int
	Shifts []int32
}

// ListTails returns the ends of each number that have a cell. shares is in the layout of CountShares.
func ListTails(tableSchema *schema.Schema, shares [][]float64, minCellShare float64) (tails []Tail) {
	for column := range tableSchema.Columns {
		levelCount := len(tableSchema.Columns[column].Levels())
		for _, direction := range []int{1, -1} {
			tail := Tail{Column: column, CellsByCode: slices.Repeat([]int{-1}, len(shares[column]))}
			var tailShare, cellShare float64
			// Most rows may be missing, and the other end needs its own codes.
			maxShare := min(MaxTailShare, floats.Sum(shares[column][:levelCount])/4)
			for code := (1 - direction) / 2 * (levelCount - 1); 0 <= code && code < levelCount; code += direction {
				share := shares[column][code]
				if tailShare+share > maxShare {
					break
				}
				if tail.CellCount == 0 ||
					(cellShare > 0 && cellShare+share > max(minCellShare, (tailShare-cellShare)/4)) {
					tail.CellCount, cellShare = tail.CellCount+1, 0
				}
				tail.CellsByCode[code], tailShare, cellShare = tail.CellCount-1, tailShare+share, cellShare+share
			}
			if tailShare > 0 {
				tails = append(tails, tail)
			}
		}
	}
	return tails
}

// measureResiduals takes the probabilities of each row's classes.
func (t Tail) measureResiduals(codes, labels []byte, probabilities []float32) TailResiduals {
	classCount := len(probabilities) / len(labels)
	r := TailResiduals{t, make([]float64, t.CellCount*classCount), make([]float64, t.CellCount*classCount)}
	for row, code := range codes {
		if cell := t.CellsByCode[code]; cell >= 0 {
			r.Sums[cell*classCount+int(labels[row])]++
			for class, probability := range probabilities[row*classCount:][:classCount] {
				r.Sums[cell*classCount+class] -= float64(probability)
				r.Variances[cell*classCount+class] += float64(probability * (1 - probability))
			}
		}
	}
	return r
}

// run is the residual of one class in the cells from some start to end.
type run struct {
	end, class int
	sum, score float64
}

func (r TailResiduals) findStrongestRun(start int) (strongest run) {
	classCount := len(r.Sums) / r.CellCount
	for class := range classCount {
		sum, variance := 0.0, 1.0 // A few unlikely labels are no step.
		for cell := start; cell < r.CellCount; cell++ {
			sum, variance = sum+r.Sums[cell*classCount+class], variance+r.Variances[cell*classCount+class]
			if score := math.Abs(sum) / math.Sqrt(variance); score > strongest.score {
				strongest = run{cell + 1, class, sum, score}
			}
		}
	}
	return strongest
}

// Score returns the largest residual of a class in the outer cells, in standard errors.
func (r TailResiduals) Score() float64 { return r.findStrongestRun(0).score }

// FitSteps returns the steps that remove the significant residuals. codes and logits describe a sample of the rows,
// each of which stands for rowWeight of those that were measured. minScore applies to the first step.
func (r TailResiduals) FitSteps(codes []byte, logits []int32, rowWeight, minScore float64) (steps []Step) {
	classCount := len(r.Sums) / r.CellCount
	for start := 0; start < r.CellCount; minScore = minLaterScore {
		next := r.findStrongestRun(start)
		if next.score < minScore {
			break
		}
		step := Step{Column: r.Column}
		isInRun := func(code int) bool { return start <= r.CellsByCode[code] && r.CellsByCode[code] < next.end }
		for code := range r.CellsByCode {
			if isInRun(code) {
				step.Codes = append(step.Codes, code)
			}
		}
		var runLogits []int32
		for row, code := range codes {
			if isInRun(int(code)) {
				runLogits = append(runLogits, logits[row*classCount:][:classCount]...)
			}
		}
		if runLogits == nil {
			break
		}
		step.Shifts = fitRunShifts(runLogits, classCount, next.class, next.sum/rowWeight)
		if start == 0 && slices.Max(step.Shifts)-slices.Min(step.Shifts) < minStepLogOdds*softlabel.LogitUnit {
			break
		}
		steps, start = append(steps, step), next.end
	}
	return steps
}

// fitRunShifts returns the shifts with which the rows of logits have addedCount more of class.
func fitRunShifts(logits []int32, classCount, class int, addedCount float64) []int32 {
	counts := make([]float64, classCount)
	for index, probability := range softlabel.ComputeProbabilities(logits, classCount) {
		counts[index%classCount] += float64(probability)
	}
	total := floats.Sum(counts)
	share := min(max((counts[class]+addedCount)/total, minClassShare), 1-minClassShare)
	counts[class] = 0
	floats.Scale((1-share)/floats.Sum(counts), counts)
	counts[class] = share
	return FitInterceptShifts(logits, counts)
}

// AddSteps returns the model with the steps that the given rows show in up to maxTailCount tails. The result may be m.
func (m *Model) AddSteps(tableSchema *schema.Schema, columns [][]byte, shares [][]float64, maxTailCount int) *Model {
	tails := ListTails(tableSchema, shares, FineCellShare)
	for range min(maxTailCount, len(tails)) {
		logits := m.ComputeLogits(columns)
		probabilities := softlabel.ComputeProbabilities(logits, tableSchema.ClassCount())
		var strongest TailResiduals
		for _, tail := range tails {
			residuals := tail.measureResiduals(columns[tail.Column], columns[tableSchema.LabelIndex()], probabilities)
			if strongest.Sums == nil || residuals.Score() > strongest.Score() {
				strongest = residuals
			}
		}
		steps := strongest.FitSteps(columns[strongest.Column], logits, 1, MinStepScore)
		if steps == nil {
			break
		}
		m = m.applySteps(steps)
	}
	return m
}

// applySteps takes steps of one column.
func (m *Model) applySteps(steps []Step) *Model {
	stepped, column := &Model{Inputs: m.Inputs, Logits: slices.Clone(m.Logits)}, steps[0].Column
	for index := range stepped.Logits {
		logit := &stepped.Logits[index]
		logit.Codes = slices.Clone(logit.Codes)
		effects := slices.Clone(logit.Codes[column])
		for _, step := range steps {
			shift := step.Shifts[len(step.Shifts)-len(m.Logits)+index]
			for _, code := range step.Codes {
				effects[code] = quantizeValue(float64(effects[code]) + float64(shift))
			}
		}
		logit.Codes[column] = effects
	}
	return stepped
}

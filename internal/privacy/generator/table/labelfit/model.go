package labelfit

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/codesum"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/numeric/softlabel"
)

const (
	// componentUnit is the fixed-point value of a component of 1. squareShift converts its square to a logit.
	componentUnit = 1024
	squareShift   = 12
	// maxComponentCount leaves one lane of a block for the main effects.
	maxComponentCount = codesum.BlockWidth - 1
	// maxIntercept keeps a logit within int32.
	maxIntercept = 1 << 24
)

// Model is a fitted label model, in the form that is fastest to sample. The pair terms of a logit
// are diagonalized, so it is a main effect plus or minus the squares of a few components, and all of
// those are sums over the row's codes. It holds only integers, so its labels are equal on every
// processor. It is part of the generator's stored format; a decoded Model must pass Validate.
type Model struct {
	// Intercepts has an element for each class, in the units of softlabel. Of two classes, only class 1
	// has a logit besides.
	Intercepts []int32 `json:"intercepts"`
	// Without pairs, lane i of Table holds the main effects of logit i. With pairs, block i holds them in
	// its first lane, then PositiveCounts[i] components whose squares are added, then those subtracted.
	Table          *codesum.Table `json:"table"`
	PositiveCounts []int          `json:"positive_counts"`
}

// compileModel takes one predictor for each logit. rows holds typical rows.
func compileModel(design *labelmodel.Design, predictors []*labelmodel.Predictor, rows labelmodel.Rows) *Model {
	basis := design.Basis
	stride := 1
	if design.ScoreCount > 0 {
		stride = codesum.BlockWidth
	}
	m := &Model{
		Intercepts: make([]int32, basis.ClassCount),
		Table:      codesum.NewTable(len(basis.Columns), len(predictors)*stride),
	}
	for index, predictor := range predictors {
		intercept := clampInteger(float64(predictor.Intercept)*softlabel.LogitUnit, maxIntercept/2)
		m.Intercepts[basis.ClassCount-len(predictors)+index] = int32(intercept)
		var components linalg.Matrix
		if design.ScoreCount > 0 {
			var positiveCount int
			components, positiveCount = diagonalizePairs(predictor.ScoreMatrix, rows.Scores)
			m.PositiveCounts = append(m.PositiveCounts, positiveCount)
		}
		for column := range basis.Columns {
			if column == basis.LabelIndex {
				continue
			}
			values := make([]float64, len(basis.Columns[column].Shares))
			for code := range values {
				values[code] = float64(predictor.CodeLogits[column][code]) * softlabel.LogitUnit
			}
			m.Table.AddValues(column, index*stride, values)
			scores := design.ComputeCodeScores(column)
			for component := range components.RowCount {
				for code := range values {
					values[code] = float64(linalg.Dot(components.Row(component), scores.Row(code))) * componentUnit
				}
				m.Table.AddValues(column, index*stride+1+component, values)
			}
		}
	}
	return m
}

// diagonalizePairs returns linear functions of the scores, one in each row, whose squares sum to about
// scoresᵀ·matrix·scores: the first positiveCount with a plus sign, the rest with a minus. It keeps those
// with the most variance.
func diagonalizePairs(matrix, scores linalg.Matrix) (components linalg.Matrix, positiveCount int) {
	scales := computeScoreScales(scores)
	linalg.Scale(scales, 1.0/scoreSD)
	standardized := linalg.NewMatrix(matrix.RowCount, matrix.RowCount)
	for score := range matrix.RowCount {
		for other, weight := range matrix.Row(score)[:score+1] {
			standardized.Row(score)[other] = (weight + matrix.Row(other)[score]) / (2 * scales[score] * scales[other])
		}
	}
	eigenvalues, eigenvectors := linalg.DecomposeSymmetric(standardized)
	order := make([]int, len(eigenvalues))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(
		order,
		func(a, b int) int { return cmp.Compare(math.Abs(eigenvalues[b]), math.Abs(eigenvalues[a])) },
	)
	order = order[:min(len(order), maxComponentCount)]
	// The eigenvalues decrease with their index.
	slices.Sort(order)
	components = linalg.NewMatrix(len(order), matrix.RowCount)
	for component, index := range order {
		if eigenvalues[index] > 0 {
			positiveCount++
		}
		linalg.AddScaled(
			components.Row(component),
			eigenvectors.Row(index),
			float32(math.Sqrt(math.Abs(eigenvalues[index]))),
		)
		linalg.MultiplyElements(components.Row(component), scales)
	}
	return components, positiveCount
}

// Validate checks that the model fits tableSchema.
func (m *Model) Validate(tableSchema *schema.Schema) error {
	logitCount := labelmodel.CountLogits(tableSchema.ClassCount())
	isOutOfRange := func(intercept int32) bool { return intercept < -maxIntercept || intercept > maxIntercept }
	if len(m.Intercepts) != tableSchema.ClassCount() || slices.ContainsFunc(m.Intercepts, isOutOfRange) {
		return fmt.Errorf(
			"label model has the intercepts %v; expected %d within ±%d",
			m.Intercepts,
			tableSchema.ClassCount(),
			maxIntercept,
		)
	}
	if len(m.PositiveCounts) == 0 {
		return m.Table.Validate(tableSchema, logitCount)
	}
	if len(m.PositiveCounts) != logitCount || slices.Min(m.PositiveCounts) < 0 ||
		slices.Max(m.PositiveCounts) > maxComponentCount {
		return fmt.Errorf(
			"label model has the component counts %v; expected %d from 0 to %d",
			m.PositiveCounts,
			logitCount,
			maxComponentCount,
		)
	}
	return m.Table.Validate(tableSchema, logitCount*codesum.BlockWidth)
}

// ComputeLogits returns one logit for each class of each row, row by row, in the units of softlabel.
func (m *Model) ComputeLogits(columns [][]byte) []int32 { return m.FillLogits(nil, columns) }

// FillLogits is ComputeLogits in the memory of buffer, if that is large enough.
func (m *Model) FillLogits(buffer []int32, columns [][]byte) []int32 {
	classCount := len(m.Intercepts)
	logits := slices.Grow(buffer[:0], classCount*len(columns[0]))[:classCount*len(columns[0])]
	for size := copy(logits, m.Intercepts); size < len(logits); size *= 2 {
		copy(logits[size:], logits[:size])
	}
	firstClass := classCount - labelmodel.CountLogits(classCount)
	squareSums := make([]int64, codesum.SliceSize)
	m.Table.VisitSums(columns, func(start, end int, sums codesum.Sums) {
		for index := range classCount - firstClass {
			block := &sums[index/codesum.BlockWidth]
			lane := index
			if len(m.PositiveCounts) > 0 {
				block = &sums[index]
				lane = 0
				block.SumSquares(squareSums[:end-start], m.PositiveCounts[index])
			}
			classLogits := logits[start*classCount+firstClass+index:]
			for row, squareSum := range squareSums[:end-start] {
				classLogits[row*classCount] += block.GetSum(row, lane) + int32(squareSum>>squareShift)
			}
		}
	})
	return logits
}

// MatchPrevalences changes the intercepts so that the mean class probabilities of the given rows are
// proportional to prevalences.
func (m *Model) MatchPrevalences(columns [][]byte, prevalences []float64) {
	for class, shift := range labelmodel.FitInterceptShifts(m.ComputeLogits(columns), prevalences) {
		m.Intercepts[class] += shift
	}
}

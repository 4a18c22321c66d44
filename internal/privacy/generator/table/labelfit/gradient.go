package labelfit

import (
	"math"
	"runtime"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/numeric/linalg"
	"cirrus.example/cirrus/internal/privacy/dp"
)

const (
	// A residual is an integer of two digits, each within ±digitBase/2. The products of one digit and
	// two scores then have an exact float32 sum over labelmodel.ChunkSize rows.
	digitBase   = 128
	maxResidual = digitBase*digitBase/2 - 1
	// sliceSize is the number of rows that are encoded at once.
	sliceSize = 16 * labelmodel.ChunkSize
)

// privateRows releases gradients of the log likelihood. Only it, releaseErrorCount and sumTailResiduals see real rows.
//
// A gradient is the exact integer sum, over the rows, of the outer product of the row's integer
// residuals and its integer features. The residuals are limited so that this product has an L2 norm of
// at most normPerWeight times the row's weight. Both depend only on the row, its weight and released
// values, so one patient moves a gradient by at most normPerWeight·weights.Sensitivity().
type privateRows struct {
	columns  [][]byte
	weights  *dp.Weights
	features *integerFeatures
	// norms bounds the norm of each row's features. A row beyond clipNorm is scaled down, whatever its
	// label, so clipping does not bias the estimate.
	norms    []float32
	clipNorm float64
	// residualUnit is the integer value of a residual of 1 in a row of weight dp.RowWeight.
	residualUnit  float64
	normPerWeight int64
}

// newPrivateRows takes the public bound maxPriority on a row's weight, in full rows.
func newPrivateRows(
	columns [][]byte,
	weights *dp.Weights,
	maxPriority int,
	features *integerFeatures,
	clipNorm float64,
) *privateRows {
	p := &privateRows{
		columns: columns, weights: weights, features: features, clipNorm: clipNorm,
		norms:        make([]float32, len(weights.Values())),
		residualUnit: float64(maxResidual / maxPriority),
	}
	p.normPerWeight = int64(clipNorm*p.residualUnit*getResidualBound(features.design.Basis)/dp.RowWeight) + 1
	p.runTasks(func(starts []int) {
		for _, start := range starts {
			end := min(start+sliceSize, len(p.norms))
			features.boundNorms(p.norms[start:end], labelmodel.SliceColumns(columns, start, end))
		}
	})
	return p
}

// getResidualBound returns the largest L2 norm of a row's label indicators minus its probabilities.
func getResidualBound(basis *labelmodel.Basis) float64 {
	if basis.LogitCount == 1 {
		return 1
	}
	return math.Sqrt2
}

// runTasks divides the first rows of all slices among one call of task for each core.
func (p *privateRows) runTasks(task func(starts []int)) {
	var starts []int
	for start := 0; start < len(p.norms); start += sliceSize {
		starts = append(starts, start)
	}
	tasks := slices.Collect(slices.Chunk(starts, len(starts)/runtime.GOMAXPROCS(0)+1))
	parallel.RunTasks(len(tasks), func(index int) { task(tasks[index]) })
}

func (p *privateRows) getSensitivity() int64 { return p.normPerWeight * p.weights.Sensitivity() }

// computeSigmas returns the noise in each feature's gradient if one release had the whole budget.
func (p *privateRows) computeSigmas(accountant *dp.Accountant) []float64 {
	sigmas := make([]float64, len(p.features.scales))
	for feature, scale := range p.features.scales {
		sigmas[feature] = accountant.ComputeSigma(p.getSensitivity(), 1) / (scale * p.residualUnit)
	}
	return sigmas
}

// releaseGradient returns the noisy gradient at predictors, logit by logit, in the design's units.
func (p *privateRows) releaseGradient(
	accountant *dp.Accountant,
	predictors []*labelmodel.Predictor,
	share float64,
) []float64 {
	gradient := accountant.ReleaseVector("label gradient", p.sumGradient(predictors), p.getSensitivity(), share).Values
	for index := range gradient {
		gradient[index] /= p.features.scales[index%len(p.features.scales)] * p.residualUnit
	}
	return gradient
}

// sumGradient returns the private integer gradient.
func (p *privateRows) sumGradient(predictors []*labelmodel.Predictor) []int64 {
	featureCount := len(p.features.scales)
	totals := make([]int64, len(predictors)*featureCount)
	var mutex sync.Mutex
	p.runTasks(func(starts []int) {
		sums := p.sumSlices(predictors, starts)
		mutex.Lock()
		defer mutex.Unlock()
		for index := range sums {
			sums[index].addFeatureSums(totals[index*featureCount:], p.features)
		}
	})
	return totals
}

// sumSlices returns the sums of each logit over the slices that begin at starts.
func (p *privateRows) sumSlices(predictors []*labelmodel.Predictor, starts []int) []residualSums {
	sums := make([]residualSums, len(predictors))
	residuals := make([][]float32, len(predictors))
	for index := range sums {
		sums[index] = residualSums{
			byCode: make([][256]int64, len(p.columns)),
			byPair: make([]int64, len(p.features.pairFactors)),
		}
		residuals[index] = make([]float32, sliceSize)
	}
	for _, start := range starts {
		end := min(start+sliceSize, len(p.norms))
		rows := p.features.design.EncodeRows(labelmodel.SliceColumns(p.columns, start, end))
		for index, predictor := range predictors {
			residuals[index] = residuals[index][:end-start]
			predictor.ComputeLogits(residuals[index], rows)
		}
		labelmodel.ApplySoftmax(residuals)
		p.quantizeResiduals(residuals, start)
		p.features.quantizeScores(rows.Scores)
		for index := range sums {
			sums[index].addRows(rows, residuals[index], p.features.design.ScoreCount)
		}
	}
	return sums
}

// quantizeResiduals replaces the probabilities of the rows from start on by their integer residuals.
func (p *privateRows) quantizeResiduals(probabilities [][]float32, start int) {
	basis := p.features.design.Basis
	firstClass := basis.ClassCount - basis.LogitCount
	for row := range probabilities[0] {
		weight := int64(p.weights.Values()[start+row])
		norm := float64(p.norms[start+row])
		scale := p.residualUnit * float64(weight) / dp.RowWeight * min(1, p.clipNorm/norm)
		labelLogit := int(p.columns[basis.LabelIndex][start+row]) - firstClass
		squaredNorm := int64(0)
		for index, values := range probabilities {
			residual := -float64(values[row])
			if index == labelLogit {
				residual++
			}
			scaled := residual * scale
			// Truncation would bias a small residual, and rounding could take a large one past the bound.
			if math.Abs(residual) < 0.5 {
				scaled = math.RoundToEven(scaled)
			}
			integer := clampInteger(scaled, maxResidual)
			squaredNorm += integer * integer
			values[row] = float32(integer)
		}
		isWithinBound := math.Sqrt(float64(squaredNorm))*norm <= float64(p.normPerWeight*weight)
		if !isWithinBound {
			for _, values := range probabilities {
				values[row] = 0
			}
		}
	}
}

// residualSums holds one logit's integer residuals, summed for each code of each column, and times
// each product of two scores. The gradient is a linear function of these.
type residualSums struct {
	byCode [][256]int64
	byPair []int64
}

func (s *residualSums) addRows(rows labelmodel.Rows, residuals []float32, scoreCount int) {
	var buffer [sliceSize]int64
	integers := buffer[:len(residuals)]
	for row, residual := range residuals {
		integers[row] = int64(residual)
	}
	for column, codes := range rows.Columns {
		sums := &s.byCode[column]
		for row, code := range codes[:len(integers)] {
			sums[code] += integers[row]
		}
	}
	if scoreCount > 0 {
		s.addProducts(rows.Scores, integers, scoreCount)
	}
}

func (s *residualSums) addProducts(scores linalg.Matrix, residuals []int64, scoreCount int) {
	width := scores.ColumnCount
	// The left half of each matrix is for the low digits, and the right half for the high digits.
	scaled := linalg.NewMatrix(labelmodel.ChunkSize, 2*width)
	products := linalg.NewMatrix(scoreCount, 2*width)
	for start := 0; start < len(residuals); start += labelmodel.ChunkSize {
		chunk := scores.SliceRows(start, min(start+labelmodel.ChunkSize, len(residuals)))
		for row := range chunk.RowCount {
			high := (residuals[start+row]+maxResidual+1+digitBase/2)/digitBase - digitBase/2
			linalg.Combine(scaled.Row(row)[:width], 0, chunk.Row(row), float32(residuals[start+row]-high*digitBase))
			linalg.Combine(scaled.Row(row)[width:], 0, chunk.Row(row), float32(high))
		}
		clear(products.Data)
		linalg.AddTransposedProduct(products, chunk.SliceColumns(0, scoreCount), scaled.SliceRows(0, chunk.RowCount))
		sums := s.byPair
		for score := range scoreCount {
			highProducts := products.Row(score)[width:]
			for other, lowProduct := range products.Row(score)[:score+1] {
				sums[other] += int64(lowProduct) + digitBase*int64(highProducts[other])
			}
			sums = sums[score+1:]
		}
	}
}

// addFeatureSums adds the sum of residuals times integer features to totals. Intermediate values may
// wrap around; the result cannot below 2^28 rows, since each row's term is below 2^35.
func (s *residualSums) addFeatureSums(totals []int64, features *integerFeatures) {
	addScaledFeatures := func(totals []int64, values []float32, factor int64) {
		for index, value := range values {
			totals[index] += mainStep * int64(value) * factor
		}
	}
	residualSum := int64(0)
	for _, sum := range s.byCode[0] {
		residualSum += sum
	}
	for _, block := range features.blocks {
		addScaledFeatures(totals[block.Start:], block.constant, residualSum)
		for index, column := range block.Columns {
			for code := range block.codeFeatures[index].RowCount {
				addScaledFeatures(totals[block.Start:], block.codeFeatures[index].Row(code), s.byCode[column][code])
			}
		}
	}
	for pair, sum := range s.byPair {
		totals[features.design.CountMainFeatures()+pair] += features.pairFactors[pair] * sum
	}
}

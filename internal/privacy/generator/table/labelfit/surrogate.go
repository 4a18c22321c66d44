package labelfit

import (
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/numeric/lbfgs"
	"cirrus.example/cirrus/internal/numeric/softlabel"
)

const (
	// maxSurrogateRowCount is about 35 rows for each feature.
	maxSurrogateRowCount = 40_000
	// priorFraction of the class shares is mixed into each row's probabilities, so that no row is ignored.
	priorFraction = 0.13
	// currentFraction is the weight of the current probabilities in the Hessian, against the initial ones.
	currentFraction = 0.75
	// tolerance is in nats of the whole log posterior.
	tolerance = 0.01
)

// surrogate estimates the Hessian of the real rows' log likelihood from synthetic rows, which cost no budget.
type surrogate struct {
	design *labelmodel.Design
	rows   labelmodel.Rows
	// rowWeights holds the number of real rows that each row stands for.
	rowWeights []float32
	// The probabilities and buffers have an element for each logit and row.
	initialProbabilities, probabilities, buffers [][]float32
}

// newSurrogate samples the synthetic rows in proportion to their curvature under start, and builds a
// design for them. realRowCount is a released value.
func newSurrogate(
	basis *labelmodel.Basis, synthetic [][]byte, start []labelmodel.Coefficients, realRowCount float64, scoreCount int,
) *surrogate {
	probabilities := predictSmoothedProbabilities(basis, synthetic, start)
	curvatures := make([]float64, len(synthetic[0]))
	for _, values := range probabilities {
		for row, probability := range values {
			curvatures[row] += float64(probability * (1 - probability))
		}
	}
	s := &surrogate{initialProbabilities: make([][]float32, len(probabilities))}
	var rows []uint32
	var momentWeights []float32
	rate := min(maxSurrogateRowCount, float64(len(curvatures))/2) / floats.Sum(curvatures)
	credit := 0.5
	for row, curvature := range curvatures {
		inclusion := min(rate*curvature, 1)
		credit += inclusion
		if credit < 1 {
			continue
		}
		credit--
		rows = append(rows, uint32(row))
		s.rowWeights = append(s.rowWeights, float32(realRowCount/float64(len(curvatures))/inclusion))
		momentWeights = append(momentWeights, float32(curvature/inclusion))
		for index, values := range probabilities {
			s.initialProbabilities[index] = append(s.initialProbabilities[index], values[row])
		}
	}
	for _, values := range s.initialProbabilities {
		s.probabilities = append(s.probabilities, slices.Clone(values))
		s.buffers = append(s.buffers, slices.Clone(values))
	}
	columns := labelmodel.SelectRows(synthetic, rows)
	s.design = basis.NewDesign(columns, momentWeights)
	if scoreCount > 0 {
		s.design = s.design.AddPairs(columns, momentWeights, start, scoreCount, pairSD*computePairFactor(basis))
	}
	s.rows = s.design.EncodeRows(columns)
	return s
}

// predictSmoothedProbabilities returns the probability of each logit's class in each row.
func predictSmoothedProbabilities(
	basis *labelmodel.Basis,
	columns [][]byte,
	logits []labelmodel.Coefficients,
) [][]float32 {
	byRow := softlabel.ComputeProbabilities(basis.Compile(logits).ComputeLogits(columns), basis.ClassCount)
	var probabilities [][]float32
	for class := basis.ClassCount - basis.LogitCount; class < basis.ClassCount; class++ {
		share := float32(min(max(basis.Columns[basis.LabelIndex].Shares[class], 1e-5), 1-1e-5))
		values := make([]float32, len(columns[0]))
		for row := range values {
			values[row] = (1-priorFraction)*byRow[row*basis.ClassCount+class] + priorFraction*share
		}
		probabilities = append(probabilities, values)
	}
	return probabilities
}

// computeInformation returns the curvature of each logit's intercept.
func (s *surrogate) computeInformation() []float64 {
	information := make([]float64, len(s.probabilities))
	for index, values := range s.probabilities {
		for row, probability := range values {
			information[index] += float64(s.rowWeights[row] * probability * (1 - probability))
		}
	}
	return information
}

// updateProbabilities moves the Hessian to predictors.
func (s *surrogate) updateProbabilities(predictors []*labelmodel.Predictor) {
	for index, predictor := range predictors {
		predictor.ComputeLogits(s.probabilities[index], s.rows)
	}
	labelmodel.ApplySoftmax(s.probabilities)
	for index, values := range s.probabilities {
		for row, initial := range s.initialProbabilities[index] {
			values[row] = currentFraction*values[row] + (1-currentFraction)*initial
		}
	}
}

// multiplyHessian writes Hessian·direction to product.
func (s *surrogate) multiplyHessian(product, direction []float64) {
	featureCount := len(s.design.Moments)
	for index, changes := range s.buffers {
		s.design.NewPredictor(0, direction[index*featureCount:]).ComputeLogits(changes, s.rows)
	}
	for row, weight := range s.rowWeights {
		meanChange := float32(0)
		for index, changes := range s.buffers {
			meanChange += s.probabilities[index][row] * changes[row]
		}
		for index, changes := range s.buffers {
			changes[row] = weight * s.probabilities[index][row] * (changes[row] - meanChange)
		}
	}
	for index, changes := range s.buffers {
		s.design.SumFeatures(product[index*featureCount:], s.rows, changes)
	}
}

// newtonProblem is the log likelihood's expansion around center, with a ridge for each weight.
type newtonProblem struct {
	center, gradient, ridges []float64
}

// solveProblem moves weights toward the problem's maximum.
func (s *surrogate) solveProblem(weights []float64, problem newtonProblem, iterationCount int) {
	featureCount := len(s.design.Moments)
	information := s.computeInformation()
	step := make([]float64, len(weights))
	lbfgs.Minimize(func(point, gradient, preconditioner []float64) float64 {
		s.multiplyHessian(gradient, floats.SubTo(step, point, problem.center))
		loss := floats.Dot(step, gradient)/2 - floats.Dot(step, problem.gradient)
		for index, weight := range point {
			ridge := problem.ridges[index]
			loss += ridge * weight * weight / 2
			gradient[index] += ridge*weight - problem.gradient[index]
			preconditioner[index] = 1 / (information[index/featureCount]*s.design.Moments[index%featureCount] + ridge)
		}
		return loss
	}, weights, iterationCount, tolerance)
}

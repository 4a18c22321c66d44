package course

import (
	"math"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/numeric/chain"
	"cirrus.example/cirrus/internal/numeric/linalg"
)

const (
	calibrationRoundCount = 10
	// A course's history amplifies a shift of an intercept, so a node starts by correcting initialRate of its error.
	// The rate grows while the error keeps its sign.
	initialRate, maxRate, rateIncrease, rateDecrease = 0.12, 0.6, 1.4, 0.5
	// sharePadding keeps a rare test's shares from following their sampling error.
	sharePadding = 0.004
)

// Calibrate returns the sampler of weights, after it has moved their intercepts until the courses have the model's
// event share, length, missing shares and mean scores. A small bias in each step, from clipping, shrinkage or votes on
// single weights, adds up over a course.
func (m *Model) Calibrate(weights linalg.Matrix, drawStatic DrawStaticFunc) *Sampler {
	rates, previous := make([]float64, len(m.Layout.Nodes)), make([]float64, len(m.Layout.Nodes))
	floats.AddConst(initialRate, rates)
	for round := range calibrationRoundCount {
		drawn := m.Compile(weights).NewStream(m.Design, drawStatic, [32]byte{byte(round)}).
			DrawCourses(2 * m.CountSampledCourses())
		for node, gap := range m.measureGaps(drawn) {
			if gap*previous[node] > 0 {
				rates[node] = min(rates[node]*rateIncrease, maxRate)
			} else if round > 0 {
				rates[node] *= rateDecrease
			}
			rate := rates[node]
			if node == EventColumn {
				rate = min(maxRate, 2/float64(round)) // The later rounds average their sampling errors.
			}
			weights.Row(0)[node] += float32(rate * min(max(gap, -1), 1) / chain.InterceptFeature)
			previous[node] = gap
		}
	}
	return m.Compile(weights)
}

// measureGaps returns how far each node's mean is below its target, in units of its output.
func (m *Model) measureGaps(drawn *Courses) []float64 {
	actual, gaps := m.CountShares(drawn), make([]float64, len(m.Layout.Nodes))
	padding := sharePadding + 4*m.Shares.ObservedSigma
	for index, node := range m.Layout.Nodes {
		c, shares := &m.Layout.Columns[node.Column], actual.Steps[node.Column]
		expectedMissing, missing := c.Shares[c.MissingCode()], shares[c.MissingCode()]
		switch {
		case node.Column == m.GetGapColumn() && node.Kind == chain.NodeMissing:
			gaps[index] = 2 * math.Log(expectedMissing/missing)
		case node.Kind == chain.NodeMissing:
			gaps[index] = math.Log((expectedMissing + padding) / (1 - expectedMissing + padding) *
				(1 - missing + padding) / (missing + padding))
		case node.Kind == chain.NodeLocation && node.Column != m.GetGapColumn():
			scores := c.Scores()
			gaps[index] = (floats.Dot(scores, c.Shares[:len(scores)])/(1-expectedMissing) -
				floats.Dot(scores, shares[:len(scores)])/(1-missing)) * (1 - missing) / (1 - missing + padding)
		}
	}
	// The sum of a course's probabilities has the mean of its event, and less variance if that is rare.
	sum := 0.0
	for _, probability := range drawn.Probabilities {
		if !math.IsNaN(float64(probability)) {
			sum += float64(probability)
		}
	}
	share := sum / float64(drawn.CountCourses())
	if actual.EventShare > 0.5 {
		share = actual.EventShare
	}
	gaps[EventColumn] = math.Log(math.Log1p(-m.Shares.EventShare) / math.Log1p(-min(share+1e-9, 1-minShare)))
	return gaps
}

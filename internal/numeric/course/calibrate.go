package course

import (
	"math"
	"math/bits"
	"slices"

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
	// countPadding does the same for a count of drawn events or gaps.
	countPadding = 2
	// finalEventWeight adds 30 to the log odds of the end, which no draw overcomes: a sampler's noise is below 12.
	finalEventWeight = 15
)

// Calibrate returns the sampler of weights, after it has moved their intercepts until the courses have the model's
// event share, length, missing shares and mean scores. It also matches the gaps, and the share that continues after the
// event. A small bias in each step, from clipping, shrinkage or votes on single weights, adds up over a course.
func (m *Model) Calibrate(weights linalg.Matrix, drawStatic DrawStaticFunc) *Sampler {
	rates, previous := make([]float64, len(m.Layout.Nodes)), make([]float64, len(m.Layout.Nodes))
	floats.AddConst(initialRate, rates)
	m.initializeEndingWeight(weights)
	gapShares := slices.Clone(m.Shares.Steps[m.GetGapColumn()])
	startMap := m.fitStartMap(drawStatic)
	for round := range calibrationRoundCount {
		drawn := m.compileWithGaps(weights, gapShares, startMap).NewStream(m.Design, drawStatic, [32]byte{byte(round)}).
			DrawCourses(2 * m.CountSampledCourses())
		actual := m.CountShares(drawn)
		if !m.IsSurvival() {
			rate := min(1, 3/float64(round+1)) // The later rounds average their sampling errors.
			m.adjustEndingWeight(weights, drawn, rate)
			m.adjustGapShares(gapShares, actual, drawn.CountSteps(), rate)
		}
		for node, gap := range m.measureGaps(drawn, actual) {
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
	return m.compileWithGaps(weights, gapShares, startMap)
}

// initializeEndingWeight makes a final event end every course. Any other starts near its prior, because votes for a
// final event can put the weight where a few rounds would not bring it back.
func (m *Model) initializeEndingWeight(weights linalg.Matrix) {
	const maxDistance = 1
	if m.IsSurvival() {
		return
	}
	weight, prior := m.getEndingWeight(weights), *m.getEndingWeight(m.NewPrior())
	if *weight = min(max(*weight, prior-maxDistance), prior+maxDistance); m.Shares.IsEventFinal() {
		*weight = finalEventWeight
	}
}

func (m *Model) adjustEndingWeight(weights linalg.Matrix, drawn *Courses, rate float64) {
	_, endedCount, continuedCount := drawn.CountEndings()
	eventCount := float64(endedCount + continuedCount)
	computeLogOdds := func(count float64) float64 {
		return math.Log((count + countPadding) / (eventCount - count + countPadding))
	}
	excess := computeLogOdds(float64(continuedCount)) - computeLogOdds(m.Shares.ContinuedShare*eventCount)
	if !m.Shares.IsEventFinal() {
		*m.getEndingWeight(weights) += float32(rate * excess / eventFeature)
	}
}

// compileWithGaps is Compile with the cut points of gapShares, and with startMap.
func (m *Model) compileWithGaps(weights linalg.Matrix, gapShares []float64, startMap *StartMap) *Sampler {
	s, shares := m.Compile(weights), *m.Shares
	shares.Steps = append(slices.Clone(shares.Steps[:m.GetGapColumn()]), gapShares)
	s.Chain, s.StartMap = m.NewModel(&shares).Layout.CompileContext(weights), startMap
	return s
}

// DistanceGroupCount bounds the results of FindDistanceGroup.
const DistanceGroupCount = 2*8 + 1

// FindDistanceGroup returns the group of level, where the groups double in width on either side of the level common.
func FindDistanceGroup(level, common int) int {
	return DistanceGroupCount/2 + bits.Len(uint(max(level-common, 0))) - bits.Len(uint(max(common-level, 0)))
}

// adjustGapShares takes a step of iterative proportional fitting, in groups that double in width away from the most
// common gap. An intercept cannot do this: rare long gaps hold much of the time, and their share depends on the tail of
// the logistic distribution, on the noise in its scale, and on how many of them pass the last time.
func (m *Model) adjustGapShares(gapShares []float64, actual *Shares, stepCount int, rate float64) {
	levels := gapShares[:len(gapShares)-1]
	expected, drawn := m.Shares.Steps[m.GetGapColumn()][:len(levels)], actual.Steps[m.GetGapColumn()][:len(levels)]
	common, gapCount := floats.MaxIdx(expected), floats.Sum(drawn)*float64(stepCount)
	countGroups := func(shares []float64) (counts [DistanceGroupCount]float64) {
		for level, share := range shares {
			counts[FindDistanceGroup(level, common)] += share
		}
		floats.Scale(gapCount/floats.Sum(shares), counts[:])
		floats.AddConst(countPadding, counts[:])
		return counts
	}
	expectedCounts, drawnCounts := countGroups(expected), countGroups(drawn)
	for level := range levels {
		group := FindDistanceGroup(level, common)
		levels[level] *= math.Pow(expectedCounts[group]/drawnCounts[group], rate)
	}
	floats.Scale(floats.Sum(expected)/floats.Sum(levels), levels)
}

// measureGaps returns how far each node's mean is below its target, in units of its output.
func (m *Model) measureGaps(drawn *Courses, actual *Shares) []float64 {
	gaps := make([]float64, len(m.Layout.Nodes))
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

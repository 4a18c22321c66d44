package course

import (
	"slices"

	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/schema"
)

// minShare keeps every logit of the shares finite.
const minShare = 1e-4

// Shares holds the distributions from which a model derives its features. Each course weighs the same, but
// in the shares of the gaps each gap does, so that their mean and StepCount give the mean duration.
type Shares struct {
	// Static[column][code] follows Design.StaticSchema, and Steps[column][code] Design.StepSchema.
	Static [][]float64 `json:"static"`
	Steps  [][]float64 `json:"steps"`
	// EventShare is the share of the courses that have the event, and StepCount their mean length.
	EventShare float64 `json:"event_share"`
	StepCount  float64 `json:"step_count"`
	// ContinuedShare is the share of the courses with the event that have a step after it.
	ContinuedShare float64 `json:"continued_share"`
	// ObservedSigma is the privacy noise in a measurement's share of missing cells.
	ObservedSigma float64 `json:"-"`
}

// IsEventFinal reports whether the event ends every course, as death does.
func (s *Shares) IsEventFinal() bool { return s.ContinuedShare < minShare }

func (d *Design) newUniformShares() *Shares {
	listShares := func(tableSchema *schema.Schema) (shares [][]float64) {
		for index := range tableSchema.Columns {
			codeCount := tableSchema.Columns[index].LevelCount() + 1
			shares = append(shares, slices.Repeat([]float64{1 / float64(codeCount)}, codeCount))
		}
		return shares
	}
	return &Shares{Static: listShares(d.StaticSchema), Steps: listShares(d.StepSchema)}
}

// CountStaticShares returns Shares.Static for the given static columns.
func (d *Design) CountStaticShares(static [][]byte) [][]float64 {
	shares := make([][]float64, len(static))
	for column, codes := range static {
		shares[column] = make([]float64, d.StaticSchema.Columns[column].LevelCount()+1)
		for _, code := range codes {
			shares[column][code] += 1 / float64(len(codes))
		}
	}
	return shares
}

// CountShares takes at least one course.
func (d *Design) CountShares(c *Courses) *Shares {
	fractions, sums := make([]float64, len(c.Steps)), make([]float64, len(c.Steps))
	levelShares := d.newUniformShares().Steps
	for column, shares := range levelShares {
		levelShares[column] = shares[:len(shares)-1]
		floats.Scale(minShare, levelShares[column])
	}
	for course := range c.CountCourses() {
		d.MeasureCourse(fractions, c, course)
		floats.AddScaled(sums, 1/float64(c.CountCourses()), fractions)
		for column := 1; column < len(c.Steps); column++ {
			codes := c.Steps[column][c.Bounds[course]:c.Bounds[course+1]]
			weight := 1.0
			if column != d.GetGapColumn() {
				weight /= fractions[column] * float64(len(codes))
			}
			for _, code := range codes {
				if int(code) < len(levelShares[column]) {
					levelShares[column][code] += weight
				}
			}
		}
	}
	s := d.NewShares(
		d.CountStaticShares(c.Static),
		levelShares,
		sums,
		float64(c.CountSteps())/float64(c.CountCourses()),
	)
	// Without an event, there is no evidence that it changes the length of a course.
	s.ContinuedShare = 1 - 1/s.StepCount
	if _, endedCount, continuedCount := c.CountEndings(); endedCount+continuedCount > 0 {
		s.ContinuedShare = float64(continuedCount) / float64(endedCount+continuedCount)
	}
	return s
}

// NewShares takes the relative frequencies of the levels of each column of StepSchema but the event, the means of
// MeasureCourse, and the mean step count. The last two may be noisy. The caller sets ContinuedShare.
func (d *Design) NewShares(static, levelShares [][]float64, meanFractions []float64, stepCount float64) *Shares {
	const minObservedShare = 0.002
	s := &Shares{
		Static: static, StepCount: min(max(stepCount, 1), float64(d.GetStepUnit())),
		EventShare: min(max(meanFractions[EventColumn], minShare), 1-minShare),
	}
	hazard := s.EventShare / s.StepCount
	s.Steps = [][]float64{{1 - hazard, hazard, 0}}
	for column := 1; column < len(levelShares); column++ {
		observedShare := meanFractions[column]
		if column == d.GetGapColumn() {
			observedShare = 1 - 1/s.StepCount
		}
		observedShare = min(max(observedShare, minObservedShare), 1-minObservedShare)
		shares := slices.Clone(levelShares[column])
		floats.Scale(observedShare/floats.Sum(shares), shares)
		s.Steps = append(s.Steps, append(shares, 1-observedShare))
	}
	return s
}

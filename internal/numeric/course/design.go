// Package course models a patient's course as a static row and a sequence of steps.
//
// A table's chain draws the static row, which includes the start time. This package holds the chain that draws each
// step from the course so far: the event, the measurements, and the gap to the next step. A missing gap ends the
// course. The private generator and the votes fit the same nodes. See docs/design/courses.md.
package course

import (
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/chain"
)

// EventColumn is the index of the event in Design.StepSchema, and of its node in a Model's layout.
const EventColumn = 0

// The features that every channel shows to all nodes, to the event's node, to its own column's nodes, and to the later
// columns of the same step.
const sharedFeatureCount, riskFeatureCount, ownFeatureCount, cellFeatureCount = 2, 3, 9, 3

// In a survival table, this many static features have an effect on the event that changes with time: a treatment can
// raise the early hazard and lower the late one. The limit bounds the time of a fit.
const maxEarlyFeatureCount = 32

// Design is all that the schema determines of a model. It is immutable.
type Design struct {
	*schema.Course

	Schema *schema.Schema
	// StaticSchema has the static columns and the start time. StepSchema has the event, the measurements and the gap.
	// In both, a patient weighs one row.
	StaticSchema, StepSchema *schema.Schema

	// A channel is one series of a measurement: a number's normal score, or the indicator of a category's value.
	// channelBounds[column] is the first channel of a column of StepSchema.
	channelBounds []int
	// timeKnots are those of the features that all nodes read, and fineKnots those for the end of the course.
	timeKnots, fineKnots []int
	// earlyKnots are the times between which the effects of earlyFeatures on the event can change.
	earlyKnots, earlyFeatures []int
	offsets                   featureOffsets
}

// featureOffsets holds the first feature of each block, in order. Static features follow the intercept.
type featureOffsets struct {
	time, firstStep, afterEvent, eventAge, fineTime, shared, event, cells, risk, own, early, end int
}

// eventAges are the times since the event from which the probability of the course's end can change. Each effect
// lasts, so a synthetic course that outlives all real ones still ends as they did.
var eventAges = []int{2, 4, 6, 7, 8, 9, 10, 12, 24, 48}

// NewDesign takes a schema of kind course.
func NewDesign(courseSchema *schema.Schema) *Design {
	d := &Design{Course: courseSchema.Course(), Schema: courseSchema}
	// Generated names keep the added columns from colliding with the declared ones.
	deriveSchema := func(columns []schema.Column) *schema.Schema {
		for index := range columns {
			columns[index].Name = fmt.Sprintf("%d %s", index, courseSchema.PatientID)
		}
		return courseSchema.DeriveTableSchema(columns, "", 1)
	}
	constant := schema.Column{Type: schema.TypeCategory, Values: []string{"1"}}
	start, gap := constant, constant
	if !d.IsSurvival() {
		start = courseSchema.Columns[schema.CourseTimeIndex]
	}
	if !d.IsSurvival() && d.MaxTime > 1 {
		gap = schema.Column{Type: schema.TypeInteger, Min: 1, Max: float64(d.MaxTime)}
	}
	static := append(selectElements(courseSchema.Columns, d.StaticIndexes), start)
	if len(static) == 1 {
		static = append(static, constant) // A schema needs two columns.
	}
	d.StaticSchema = deriveSchema(static)
	d.StepSchema = deriveSchema(append(selectElements(courseSchema.Columns, d.listStepIndexes()), gap))
	d.assignFeatures()
	return d
}

func selectElements[Value any](values []Value, indexes []int) (selected []Value) {
	for _, index := range indexes {
		selected = append(selected, values[index])
	}
	return selected
}

// listStepIndexes returns the schema's index of each column of StepSchema but the gap.
func (d *Design) listStepIndexes() []int { return append([]int{d.EventIndex}, d.MeasurementIndexes...) }

// GetGapColumn returns the index of the gap in StepSchema.
func (d *Design) GetGapColumn() int { return len(d.StepSchema.Columns) - 1 }

// CountChannels returns the number of series that the measurements have together.
func (d *Design) CountChannels() int { return d.channelBounds[d.GetGapColumn()] }

// CountFeatures returns the number of features of a step.
func (d *Design) CountFeatures() int { return d.offsets.end }

// CountBaseFeatures is CountFeatures without the products of static features and time, which are the last.
func (d *Design) CountBaseFeatures() int { return d.offsets.early }

func (d *Design) assignFeatures() {
	const timeIntervalCount, fineIntervalCount = 8, 24
	d.timeKnots, d.fineKnots = listKnots(d.MaxTime, timeIntervalCount), listKnots(d.MaxTime, fineIntervalCount)
	uniform := d.newUniformShares()
	d.channelBounds = []int{0, 0}
	for column := 1; column < d.GetGapColumn(); column++ {
		c := chain.NewFixedColumn(d.StepSchema, column, uniform.Steps[column], true)
		d.channelBounds = append(d.channelBounds, d.channelBounds[column]+len(tabulateChannels(&c)))
	}
	count := 1
	for column, features := range d.tabulateStaticFeatures(uniform) {
		// A number's last feature is its line, and a category's the missing indicator.
		first, end := count, count+len(features)-1
		if c := chain.NewFixedColumn(d.StaticSchema, column, uniform.Static[column], true); c.IsNumber {
			first, end = end, end+1
		}
		for feature := first; feature < end && len(d.earlyFeatures) < maxEarlyFeatureCount; feature++ {
			d.earlyFeatures = append(d.earlyFeatures, feature)
		}
		count += len(features)
	}
	d.earlyKnots = []int{0}
	for knot := 1; d.IsSurvival() && 3*knot <= 2*d.MaxTime; knot *= 2 {
		d.earlyKnots = append(d.earlyKnots, knot)
	}
	o, channelCount := &d.offsets, d.CountChannels()
	for _, block := range []struct {
		offset *int
		size   int
	}{
		{&o.time, len(d.timeKnots)}, {&o.firstStep, 1}, {&o.afterEvent, 1}, {&o.eventAge, len(eventAges)},
		{&o.fineTime, len(d.fineKnots)}, {&o.shared, sharedFeatureCount * channelCount}, {&o.event, 1},
		{&o.cells, cellFeatureCount * channelCount}, {&o.risk, riskFeatureCount * channelCount},
		{&o.own, ownFeatureCount * channelCount}, {&o.early, len(d.earlyFeatures) * (len(d.earlyKnots) - 1)},
	} {
		*block.offset, count = count, count+block.size
	}
	o.end = count
}

// listKnots divides the times evenly, and the first interval in halves, because a course changes fastest at its start.
func listKnots(maxTime, intervalCount int) (knots []int) {
	for knot := 1; 3*knot*intervalCount < 2*maxTime; knot *= 2 {
		knots = append(knots, knot)
	}
	for index := range intervalCount + 1 {
		knots = append(knots, index*maxTime/intervalCount)
	}
	slices.Sort(knots)
	return slices.Compact(knots)
}

// isRead reports whether node has a weight for feature. Noise grows with the weights, so a measurement reads all of
// its own history, and little of the others'.
func (d *Design) isRead(feature int, node chain.Node) bool {
	o := &d.offsets
	isEvent, isGap := node.Column == EventColumn, node.Column == d.GetGapColumn()
	isScale := node.Kind == chain.NodeScale
	readsFineTime := isGap && node.Kind == chain.NodeMissing
	firstChannel := d.channelBounds[node.Column]
	isOwn := func(channel int) bool {
		return !isGap && firstChannel <= channel && channel < d.channelBounds[node.Column+1]
	}
	switch {
	case feature >= o.early:
		return isEvent
	case feature >= o.own:
		return isOwn((feature - o.own) / ownFeatureCount)
	case feature >= o.risk:
		return isEvent || isOwn((feature-o.risk)/riskFeatureCount)
	case feature >= o.cells:
		isIndicator := (feature-o.cells)%cellFeatureCount == cellFeatureCount-1
		return (feature-o.cells)/cellFeatureCount < firstChannel && (isIndicator || !isScale)
	case feature == o.event, feature == o.afterEvent:
		return !isEvent && !isScale && !d.IsSurvival()
	case feature >= o.shared:
		return !isScale || isOwn((feature-o.shared)/sharedFeatureCount)
	case feature >= o.fineTime:
		return readsFineTime
	case feature >= o.eventAge:
		// Elsewhere, noise in these weights would mark the event's rows.
		return isGap && !isScale && !d.IsSurvival()
	case feature == o.firstStep:
		return true
	case feature >= o.time:
		return !isScale && !readsFineTime
	}
	return !isScale
}

// IsEventWeight reports whether a weight ties the event to other cells, as a cause or as an effect.
func (d *Design) IsEventWeight(feature, node int) bool {
	o := &d.offsets
	return node == EventColumn || feature == o.event || (o.afterEvent <= feature && feature < o.fineTime)
}

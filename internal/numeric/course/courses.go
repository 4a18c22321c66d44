package course

import (
	"slices"

	"cirrus.example/cirrus/internal/format/schema"
)

// Courses holds courses as a chain draws them.
type Courses struct {
	// Static has the columns of Design.StaticSchema, and a row for each course.
	Static [][]byte
	// Steps has the columns of Design.StepSchema. The event is missing after its step, and the gap in the last step.
	// A course of a survival table has a step for each time from 0.
	Steps [][]byte
	// Bounds holds the first step of each course, and then the step count.
	Bounds []int
	// Probabilities holds each drawn step's probability of the event, or NaN after it.
	Probabilities []float32
	// EndProbabilities holds, for each drawn course of a survival table, the probability of censoring at its last step.
	EndProbabilities []float32
}

// NewCourses returns an empty set.
func (d *Design) NewCourses() *Courses {
	return &Courses{
		Static: make([][]byte, len(d.StaticSchema.Columns)), Steps: make([][]byte, len(d.StepSchema.Columns)),
		Bounds: []int{0},
	}
}

// CountCourses returns the number of courses.
func (c *Courses) CountCourses() int { return len(c.Bounds) - 1 }

// CountSteps returns the number of steps of all courses.
func (c *Courses) CountSteps() int { return c.Bounds[c.CountCourses()] - c.Bounds[0] }

// CountEndings counts the courses without the event, those that end at its step, and those that continue after it.
func (c *Courses) CountEndings() (eventFreeCount, endedCount, continuedCount int) {
	for _, end := range c.Bounds[1:] {
		switch c.Steps[EventColumn][end-1] {
		case 0:
			eventFreeCount++
		case schema.EventCode:
			endedCount++
		default:
			continuedCount++
		}
	}
	return eventFreeCount, endedCount, continuedCount
}

// Slice returns a view of the courses from start to end.
func (c *Courses) Slice(start, end int) *Courses {
	view := &Courses{Steps: c.Steps, Bounds: c.Bounds[start : end+1], Probabilities: c.Probabilities}
	for _, codes := range c.Static {
		view.Static = append(view.Static, codes[start:end])
	}
	return view
}

// TakeSteps returns a view of the first courses, until they have stepCount steps.
func (c *Courses) TakeSteps(stepCount int) *Courses {
	end, _ := slices.BinarySearch(c.Bounds, c.Bounds[0]+stepCount)
	return c.Slice(0, min(end, c.CountCourses()))
}

// AppendRows appends the valid course in the rows from start to end of columns, which has the layout of a batch.
func (d *Design) AppendRows(c *Courses, columns [][]byte, start, end int) {
	times, events := columns[schema.CourseTimeIndex][start:end], columns[d.EventIndex][start:end]
	static := make([]byte, len(c.Static))
	for position, index := range d.StaticIndexes {
		static[position] = columns[index][start]
	}
	stepEvents, gaps := &c.Steps[EventColumn], &c.Steps[d.GetGapColumn()]
	if d.IsSurvival() {
		*stepEvents = append(append(*stepEvents, make([]byte, times[0])...), events[0])
		*gaps = append(*gaps, make([]byte, times[0])...)
	} else {
		static[len(d.StaticIndexes)] = times[0]
		*stepEvents = append(*stepEvents, events[0])
		for step, event := range events[1:] {
			if events[step] == schema.EventCode {
				event = d.StepSchema.Columns[EventColumn].MissingCode()
			}
			*stepEvents, *gaps = append(*stepEvents, event), append(*gaps, times[step+1]-times[step]-1)
		}
	}
	*gaps = append(*gaps, d.StepSchema.Columns[d.GetGapColumn()].MissingCode())
	for position, index := range d.MeasurementIndexes {
		c.Steps[1+position] = append(c.Steps[1+position], columns[index][start:end]...)
	}
	for position, code := range static {
		c.Static[position] = append(c.Static[position], code)
	}
	c.Bounds = append(c.Bounds, len(*gaps))
}

// writeRows reverses AppendRows for one course, from row on, as far as columns has room. It returns the next row.
// probabilities may be nil.
func (d *Design) writeRows(columns [][]byte, probabilities []float32, row int, c *Courses, course int) int {
	start, end := c.Bounds[course], c.Bounds[course+1]
	time := c.Static[len(d.StaticIndexes)][course]
	if d.IsSurvival() {
		start, time = end-1, byte(end-1-start)
	}
	end = min(end, start+len(columns[0])-row)
	for position, index := range d.MeasurementIndexes {
		copy(columns[index][row:], c.Steps[1+position][start:end])
	}
	if probabilities != nil && d.IsSurvival() {
		// The row's time is known, so this is the event's part of the two ways to end there. The conversion keeps the
		// compiler from fusing the product with the sum.
		hazard := c.Probabilities[start]
		probabilities[row] = hazard / (hazard + float32((1-hazard)*c.EndProbabilities[course]))
	} else if probabilities != nil {
		copy(probabilities[row:], c.Probabilities[start:end])
	}
	for step, marker := start, byte(schema.FirstStepCode); step < end; step, marker, row = step+1, 0, row+1 {
		columns[schema.CourseIDIndex][row], columns[schema.CourseTimeIndex][row] = marker, time
		columns[d.EventIndex][row] = min(c.Steps[EventColumn][step], schema.EventCode)
		for position, index := range d.StaticIndexes {
			columns[index][row] = c.Static[position][course]
		}
		time += c.Steps[d.GetGapColumn()][step] + 1
	}
	return row
}

// GetStepUnit returns the step count of the longest possible course.
func (d *Design) GetStepUnit() int { return d.MaxTime + 1 }

// MeasureCourse writes the fraction of a course's steps in which each column of StepSchema is observed. The event's
// element is 1 if the course has the event, and else 0.
func (d *Design) MeasureCourse(fractions []float64, c *Courses, course int) {
	start, end := c.Bounds[course], c.Bounds[course+1]
	for column, codes := range c.Steps {
		count, missingCode := 0, d.StepSchema.Columns[column].MissingCode()
		for _, code := range codes[start:end] {
			if code != missingCode {
				count++
			}
		}
		fractions[column] = float64(count) / float64(end-start)
	}
	fractions[EventColumn] = float64(min(c.Steps[EventColumn][end-1], schema.EventCode))
}

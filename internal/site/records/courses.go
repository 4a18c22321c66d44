package records

import (
	"cmp"
	"maps"
	"slices"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

// readCourses reads the steps as a table whose first column is the time, and arranges each patient's as one course.
func readCourses(courseSchema *schema.Schema, paths []string, options Options) (*dataset.Dataset, *Report, error) {
	columns := map[string]ColumnMapping{}
	maps.Copy(columns, options.Mapping.Columns)
	rule := columns[courseSchema.Time.Name]
	rule.stepTime, rule.time = courseSchema.Time, courseSchema.Time
	columns[courseSchema.Time.Name] = rule
	for _, index := range courseSchema.Course().StaticIndexes {
		rule := columns[courseSchema.Columns[index].Name]
		rule.isStatic = true
		columns[courseSchema.Columns[index].Name] = rule
	}
	options.Mapping.Columns, options.course = columns, courseSchema.Course()
	data, report, err := ReadFiles(courseSchema.DeriveStepSchema(), paths, options)
	if err != nil {
		return nil, nil, err
	}
	data = data.ArrangeCourses(courseSchema)
	// A refresh compares these counts with those of the previous fit, which has seen only the arranged courses.
	events, classes := data.Columns[options.course.EventIndex], report.Losses.Outcomes[0].Classes
	classes[0].KeptCount, classes[1].KeptCount = 0, 0
	for row, event := range events {
		if row == 0 || data.Patients[row] != data.Patients[row-1] || event != events[row-1] {
			classes[event].KeptCount++
		}
	}
	return data, report, nil
}

// rowScope is the relation of a row to its patient's course.
type rowScope uint8

const (
	scopeStep rowScope = iota
	// scopeUntimed marks a row that is omitted for lack of a time, except for its static values.
	scopeUntimed
	// scopeStatic marks a row that has no time and needs none.
	scopeStatic
	// The other rows are out of scope: their faults lose nothing.
	scopeEarly
	scopeLate
	scopeOtherStay
)

// stepLog holds what the grid of a course's steps omits.
type stepLog struct {
	// Course has the indexes of the step schema.
	schema.Course
	findsRestarts bool
	times         []stepTime
	scopes        []rowScope
	// lateStepCount counts the dropped rows of IssueLateStep that no other issue counts as dropped.
	lateStepCount int
	// staticConflicts holds the cells of static columns whose records disagree, and whether that implies two stays.
	staticConflicts map[cellPosition]bool
}

// newStepLog returns nil for a nil course.
func newStepLog(course *schema.Course) *stepLog {
	if course == nil {
		return nil
	}
	log := &stepLog{staticConflicts: map[cellPosition]bool{}}
	log.MaxTime, log.EventIndex = course.MaxTime, course.EventIndex-schema.CourseTimeIndex
	for _, index := range course.StaticIndexes {
		log.StaticIndexes = append(log.StaticIndexes, index-schema.CourseTimeIndex)
	}
	for _, index := range course.MeasurementIndexes {
		log.MeasurementIndexes = append(log.MeasurementIndexes, index-schema.CourseTimeIndex)
	}
	return log
}

func (c *collector) logStep(row int, step stepTime) {
	if log := c.steps; row == len(log.times) {
		log.times, log.scopes = append(log.times, step), append(log.scopes, scopeStep)
	} else if known := &log.times[row]; isKnownTime(known.time) || isKnownTime(known.dayEnd) {
		known.rank = min(known.rank, step.rank)
	} else {
		*known = step
	}
}

// getStepTime returns the time of a row before rounding, or NaN. That of an early row is negative.
func (c *collector) getStepTime(row int) float32 {
	time, code := c.steps.times[row].time, c.data.Columns[0][row]
	switch {
	case code == c.columns[0].missingCode && time < 0:
		return time
	case code == c.columns[0].missingCode:
		return unknownStepTime.time
	case !isKnownTime(time): // The mapping's values has replaced the cell.
		return float32(code)
	}
	return max(time, 0)
}

func (c *collector) isStep(row int) bool {
	return c.steps == nil || c.steps.scopes[row] <= scopeUntimed
}

func (c *collector) isInScope(row int) bool {
	return c.steps == nil || c.steps.scopes[row] <= scopeStatic
}

func (c *collector) hasEvent(row int) bool {
	return c.getCodeOrDefault(row, c.columns[c.steps.EventIndex]) == schema.EventCode
}

// hasCell reports whether row has a value or a fault in any of the columns at indexes.
func (c *collector) hasCell(row int, indexes []int) bool {
	return slices.ContainsFunc(indexes, func(index int) bool {
		return c.data.Columns[index][row] != c.columns[index].missingCode || c.getState(row, index) != 0
	})
}

// findUsableSteps is findUsableRows for a course.
func (c *collector) findUsableSteps() []bool {
	c.placeDatedEvents()
	c.markOtherStays()
	c.checkStepTimes()
	isKept := c.findUsableRows()
	hasStep := make([]bool, c.data.PatientCount)
	for row, patient := range c.data.Patients {
		hasStep[patient] = hasStep[patient] || isKept[row]
	}
	for row, patient := range c.data.Patients {
		switch {
		case c.isOmitted[row]:
		case hasStep[patient]:
			if c.steps.scopes[row] == scopeLate {
				c.steps.lateStepCount++
			}
		case c.steps.scopes[row] == scopeLate:
			c.addRowIssue(IssueLatePatient, c.columns[0].column.Name, row, "")
		// In a survival table, the time of any row may be that of censoring.
		case c.steps.scopes[row] == scopeStatic && c.steps.IsSurvival():
			c.omitRow(row, IssueNoStepTime, c.columns[0].column.Name, "")
		case c.steps.scopes[row] == scopeStatic:
			c.addRowIssue(IssueStaticOnly, "", row, "")
		}
	}
	return isKept
}

// placeDatedEvents lets no step of its day follow an event that has only a date. In a course of hours or minutes,
// the event has occurred by the end of that day, and any other value of such a row has no step.
func (c *collector) placeDatedEvents() {
	timeColumn, codes := c.columns[0], c.data.Columns[0]
	var listRows func(patient int) []int32
	for row, step := range c.steps.times {
		switch isTimed := isKnownTime(step.time); {
		case !isKnownTime(step.dayEnd):
		case !isTimed && c.hasEvent(row):
			codes[row], c.steps.times[row].time = timeColumn.column.EncodeNumber(float64(step.dayEnd)), step.dayEnd
			for _, index := range c.steps.MeasurementIndexes {
				if c.hasCell(row, []int{index}) {
					c.data.Columns[index][row] = c.columns[index].missingCode
					c.addState(row, index, stateLost)
				}
			}
		case !isTimed && (c.steps.IsSurvival() || c.hasCell(row, c.steps.MeasurementIndexes)):
			c.addState(row, 0, stateLost)
		case step.time >= 0 && int(codes[row]) <= c.steps.MaxTime && c.hasEvent(row):
			if listRows == nil {
				listRows = c.groupRows()
			}
			for _, other := range listRows(int(c.data.Patients[row])) {
				if known := c.steps.times[other]; !isKnownTime(known.dayEnd) && 0 <= known.time &&
					known.time <= step.dayEnd && known.startRank == step.startRank {
					codes[row] = max(codes[row], min(codes[other], byte(c.steps.MaxTime)))
				}
			}
		}
	}
}

// checkStepTimes sets the scope of each row of the patient's own stay, omits those that lack a time that they need,
// and reports those that will merge with another.
func (c *collector) checkStepTimes() {
	name, hasTime := c.columns[0].column.Name, make([][256 / 64]uint64, c.data.PatientCount)
	for row, code := range c.data.Columns[0] {
		word, bit := &hasTime[c.data.Patients[row]][code/64], uint64(1)<<(code%64)
		switch scope, time := &c.steps.scopes[row], c.getStepTime(row); {
		case *scope != scopeStep:
		case time < 0:
			*scope = scopeEarly
		case isKnownTime(time) && int(code) > c.steps.MaxTime && !c.steps.IsSurvival():
			*scope = scopeLate
		case c.isOmitted[row]:
		case !isKnownTime(time) && c.isStaticRow(row):
			*scope = scopeStatic
		case !isKnownTime(time):
			*scope = scopeUntimed
			c.omitRow(row, IssueNoStepTime, name, "")
		case *word&bit != 0 && int(code) <= c.steps.MaxTime:
			c.addRowIssue(IssueMergedStep, name, row, "")
		default:
			*word |= bit
		}
	}
}

// isStaticRow reports whether row has nothing that needs a time, and no fault in its time.
func (c *collector) isStaticRow(row int) bool {
	return !c.hasEvent(row) && !c.hasCell(row, c.steps.MeasurementIndexes) && c.getState(row, 0)&stateLost == 0
}

// countEvents compares the events that begin a longer course with those that follow its first step.
func (c *collector) countEvents(isKept []bool) *EventLosses {
	type course struct {
		firstTime, lastTime, eventTime, eventRow int
	}
	const never = schema.MaxLevelCount + 1
	courses := slices.Repeat([]course{{firstTime: never, eventTime: never}}, c.data.PatientCount)
	for row, patient := range c.data.Patients {
		if own, time := &courses[patient], int(c.data.Columns[0][row]); isKept[row] {
			own.firstTime, own.lastTime = min(own.firstTime, time), max(own.lastTime, time)
			if time < own.eventTime && time <= c.steps.MaxTime && c.hasEvent(row) {
				own.eventTime, own.eventRow = time, row
			}
		}
	}
	losses := &EventLosses{Name: c.columns[c.steps.EventIndex].column.Name}
	for _, own := range courses {
		if own.eventTime == own.firstTime && own.firstTime < own.lastTime {
			losses.AtStartCount++
			c.addRowIssue(IssueEventAtStart, losses.Name, own.eventRow, "")
		} else if own.firstTime < own.eventTime && own.eventTime != never {
			losses.LaterCount++
		}
	}
	return losses
}

// mergeSteps gives all rows of a step its earliest value of each measurement, and all steps of a course its static
// values. It precedes the defaults, which would hide a later value.
func (c *collector) mergeSteps(isKept []bool) {
	listRows, codes, times := c.groupRows(), c.data.Columns[0], c.steps.times
	var steps, others []int32
	for patient := range c.data.PatientCount {
		steps, others = steps[:0], others[:0]
		for _, row := range listRows(patient) {
			if scope := c.steps.scopes[row]; isKept[row] {
				steps = append(steps, row)
			} else if scope == scopeUntimed || (!c.isOmitted[row] && (scope == scopeStatic || scope == scopeEarly)) {
				others = append(others, row)
			}
		}
		// The mapping may clamp early records to the first step. They then follow its own, the nearest first.
		getLead := func(row int32) float32 { return max(-c.steps.times[row].time, 0) }
		slices.SortFunc(steps, func(a, b int32) int {
			if codes[a] != codes[b] {
				return cmp.Compare(codes[a], codes[b])
			}
			return cmp.Or(cmp.Compare(getLead(a), getLead(b)), cmp.Compare(times[a].rank, times[b].rank),
				cmp.Compare(times[a].time, times[b].time), cmp.Compare(a, b))
		})
		for first, end := 0, 1; first < len(steps); end++ {
			if end == len(steps) || codes[steps[end]] != codes[steps[first]] {
				if end-first > 1 {
					c.copyFirstValues(c.steps.MeasurementIndexes, steps[first:end], steps[first:end])
				}
				first = end
			}
		}
		// NaN sorts first, so the rows without a time precede the early ones, of which the latest is first.
		slices.SortStableFunc(others, func(a, b int32) int { return cmp.Compare(-times[a].time, -times[b].time) })
		stepCount := len(steps)
		steps = append(steps, others...)
		c.copyFirstValues(c.steps.StaticIndexes, steps, steps[:stepCount])
	}
}

// copyFirstValues sets the cells of targets to the first value in sources, for each of the columns at indexes.
func (c *collector) copyFirstValues(indexes []int, sources, targets []int32) {
	for _, index := range indexes {
		codes, missingCode := c.data.Columns[index], c.columns[index].missingCode
		if position := slices.IndexFunc(
			sources,
			func(row int32) bool { return codes[row] != missingCode },
		); position >= 0 {
			code := codes[sources[position]]
			for _, row := range targets {
				codes[row] = code
			}
		}
	}
}

package records

import (
	"math"
	"strconv"
	"time"

	"cirrus.example/cirrus/internal/site/records/source"
)

// stepTime locates a record in its course more finely than the grid does. Its times are in the schema's unit.
type stepTime struct {
	// time is NaN if it is unknown. dayEnd is NaN, unless the record has only a date, whose day ends then.
	time, dayEnd float32
	// rank orders the record by order_by, and startRank its stay by the start date.
	rank, startRank int32
}

var unknownStepTime = stepTime{time: float32(math.NaN()), dayEnd: float32(math.NaN())}

func isKnownTime(time float32) bool { return !math.IsNaN(float64(time)) }

// parseDurationField returns the zero time for a missing or unreadable date.
func (r *recordEncoder) parseDurationField(column *columnEncoder, located *field) *parsedTime {
	cell, file := r.getCell(located), r.getOrigin(located)
	parsed := &r.durationDates[column.index][0]
	if located == column.value {
		parsed = &r.durationDates[column.index][1]
	}
	if *cell == parsed.cell && file == parsed.origin {
		return parsed
	}
	*parsed = parsedTime{cell: *cell, origin: file}
	if column.rule.YearsSince != "" && !column.dates.missingSet.hasCell(*cell) {
		if parsed.Time, parsed.isDateOnly = parsePartialDate(*cell); parsed.isDateOnly {
			return parsed
		}
	}
	parsed.Time, parsed.issue = column.dates.parseDate(*cell, file.format)
	parsed.isDateOnly = column.rule.TimeSince != "" && column.dates.isDateOnly(cell, parsed.Time)
	return parsed
}

// encodeDuration encodes the years, days or elapsed time from the start date to the column's source date.
func (r *recordEncoder) encodeDuration(column *columnEncoder) {
	parseField := func(located *field) *parsedTime {
		parsed := r.parseDurationField(column, located)
		if parsed.issue != "" {
			r.addCell(column, column.missingCode, parsed.issue, parsed.cell.String())
		}
		return parsed
	}
	start := &column.constantStart
	if column.startDate != nil {
		start = parseField(column.startDate)
	}
	if column.rule.stepTime != nil {
		r.step.startRank = computeRank(r.dates.applyZone(start.Time), source.StatusFinal)
	}
	switch end := parseField(column.value); {
	case start.IsZero() || end.IsZero():
	case column.rule.TimeSince != "":
		r.encodeElapsedTime(column, start, end)
	case column.startDate != nil && column.rule.stepTime == nil && countDays(start.Time, end.Time) < 0:
		r.addCell(column, column.missingCode, IssueDateOrder, "")
	case column.rule.YearsSince != "":
		r.addDuration(column, float64(countYears(start.Time, end.Time)))
	default:
		r.addDuration(column, float64(countDays(start.Time, end.Time)))
	}
}

func (r *recordEncoder) addDuration(column *columnEncoder, number float64) {
	duration := source.Cell{Number: number, IsNumber: true}
	code, issue := column.encodeCell(
		&duration,
		cellContext{unit: &column.defaultUnit, number: r.getNumberTarget(column), isTied: &r.isTied},
	)
	if issue == "" {
		r.addCell(column, code, "", "")
	} else {
		r.addCell(column, code, issue, duration.String())
	}
}

// getNumberTarget returns the cellContext.number of column.
func (r *recordEncoder) getNumberTarget(column *columnEncoder) *float64 {
	if column.rule.stepTime == nil {
		return nil
	}
	return &r.exactTime
}

// encodeElapsedTime encodes the time of a course. A date without a time stands for its whole day.
func (r *recordEncoder) encodeElapsedTime(column *columnEncoder, start, end *parsedTime) {
	unitSeconds := column.rule.stepTime.GetUnitDuration().Seconds()
	origin := r.dates.applyZone(start.Time)
	measureTime := func(date time.Time) float64 { return float64(date.Unix()-origin.Unix()) / unitSeconds }
	dayStart := time.Date(end.Year(), end.Month(), end.Day(), 0, 0, 0, 0, origin.Location())
	if end.isDateOnly && !start.isDateOnly {
		r.step.dayEnd = float32(measureTime(dayStart.AddDate(0, 0, 1).Add(-time.Second)))
	}
	switch {
	case unitSeconds >= secondsPerDay && (start.isDateOnly || end.isDateOnly):
		r.addDuration(column, float64(countDays(start.Time, end.Time))*secondsPerDay/unitSeconds)
		return
	case end.isDateOnly:
		first, last := measureTime(dayStart), measureTime(dayStart.AddDate(0, 0, 1).Add(-time.Second))
		if last < 0 || first >= column.column.Max { // The whole day is outside the course.
			r.addDuration(column, first)
		} else {
			r.step.dayEnd = float32(last)
			r.addIssue(IssueDateWithoutTime, column.column.Name, end.cell.String())
		}
	case r.dates.getClock(start.Time) != r.dates.getClock(end.Time):
		r.addCell(column, column.missingCode, IssueMixedTimeZones, end.cell.String())
	default:
		r.addDuration(column, measureTime(r.dates.applyZone(end.Time)))
	}
	if start.isDateOnly {
		r.addIssue(IssueDateWithoutTime, column.column.Name, start.cell.String())
		r.encoded.cells = append(
			r.encoded.cells,
			encodedCell{column: byte(column.index), code: column.missingCode, state: stateAltered},
		)
	}
}

// parseStepKey returns a key that is equal for all spellings, if the field holds a date of a course's time.
func (r *recordEncoder) parseStepKey(located *field) (key string, isDate bool) {
	column := r.columns[0]
	if column.rule.stepTime == nil || column.rule.getStartDate() == "" ||
		(located != column.startDate && located != column.value) {
		return "", false
	}
	parsed := r.parseDurationField(column, located)
	if parsed.IsZero() {
		return "", false
	}
	if parsed.key == "" {
		parsed.key = strconv.FormatInt(r.dates.applyZone(parsed.Time).Unix(), 10)
		// A record with only a date is not at midnight, but a start date is.
		if parsed.isDateOnly && located == column.value {
			parsed.key += "d"
		}
	}
	return parsed.key, true
}

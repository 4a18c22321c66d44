package records

import (
	"cmp"
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records/quantity"
	"cirrus.example/cirrus/internal/site/records/source"
)

// This file finds a second stay from one patient's own records. See journal/second-stays.md.

// minRunLength is the number of rises for each fall that a shuffled series has with a chance below 1e-7.
const minRunLength = 13

// sample is one final result of a series: a test of a long file, or the records of a wide one that begin with the
// same measurement.
type sample struct {
	// fileNumber is that of the record. Its row may have begun in an earlier file.
	row, rank, fileNumber int32
	time                  float32
	// series is 0 for a record that is in none. valueHash tells results from their copies.
	series, valueHash uint16
}

// mayHideRestarts reports whether the time is a number, and nothing says where it restarts. Derived columns find a
// repeated time themselves, unless records merge.
func (m Mapping) mayHideRestarts(tableSchema *schema.Schema) bool {
	isStayField := func(name string) bool { return stayNamePattern.MatchString(source.NormalizeName(name)) }
	if m.TimePer != "" || slices.ContainsFunc(m.Ignore, isStayField) {
		return false
	} else if rule, isCourse := m.findStepTime(); isCourse {
		return rule.getStartDate() == ""
	}
	return tableSchema.HasDerivedColumns() && m.TimeSource != "" && m.isGrouped()
}

// encodeSample follows the encoding of the record's time, and of its cells from firstCell on.
func (r *recordEncoder) encodeSample(record *encodedRecord, status source.Status, firstCell int) sample {
	encoded := sample{rank: record.rank, time: r.step.time}
	if r.hasTimes {
		if ticks := r.encoded.times[len(r.encoded.times)-1].ticks; ticks != unknownTicks {
			encoded.time = float32(ticks)
		}
	}
	if status != source.StatusFinal || !isKnownTime(encoded.time) || (!r.hasTimes && encoded.time < 0) {
		return sample{}
	}
	for _, cell := range r.encoded.cells[firstCell:] {
		column := r.columns[cell.column]
		if cell.code == column.missingCode || column.rule.time != nil || column.rule.isStatic ||
			(r.long != nil && column.rule.Codes == nil) {
			continue
		}
		encoded.valueHash = (encoded.valueHash*257+uint16(cell.column))*263 + uint16(cell.code)
		if r.long != nil {
			encoded.series = uint16(record.testIndex) + 1
		} else if encoded.series == 0 && !column.isOutcome {
			encoded.series = uint16(cell.column) + 1
		}
	}
	return encoded
}

// omitRestartedPatients omits each patient whose records show two stays, and reports those who may have two.
func (c *collector) omitRestartedPatients() {
	hasRestart := make([]bool, c.data.PatientCount)
	if c.samples != nil {
		c.findRestartedSeries(hasRestart)
	}
	if c.steps != nil && c.steps.findsRestarts {
		c.findRestartedStatics(hasRestart)
	}
	c.omitOverlappingPatients(hasRestart)
}

func (c *collector) findRestartedSeries(hasRestart []bool) {
	listIndexes := groupIndexes(len(c.samples), c.data.PatientCount,
		func(index int) uint32 { return c.data.Patients[c.samples[index].row] })
	searches := make([]seriesSearch, (len(hasRestart)+patientsPerTask-1)/patientsPerTask)
	parallel.RunTasks(len(searches), func(task int) {
		searches[task].collector = c
		for patient := task * patientsPerTask; patient < min((task+1)*patientsPerTask, len(hasRestart)); patient++ {
			hasRestart[patient] = searches[task].checkPatient(listIndexes(patient))
		}
	})
	for _, search := range searches {
		for _, row := range search.mergedRows {
			c.addRowIssue(IssueMergedStep, c.getTimeName(), int(row), "")
		}
	}
	c.samples = nil // Releases their memory.
}

// seriesSearch holds the buffer and the findings of one goroutine.
type seriesSearch struct {
	*collector
	buffer []sample
	// mergedRows holds a row for each result that differs from another of its row, series and time.
	mergedRows []int32
}

// checkPatient reports whether any series restarts among the samples at indexes.
func (s *seriesSearch) checkPatient(indexes []int32) (hasRestart bool) {
	slices.SortFunc(indexes, func(a, b int32) int {
		first, second := &s.samples[a], &s.samples[b]
		if first.series != second.series {
			return int(first.series) - int(second.series)
		} else if first.rank != second.rank {
			return cmp.Compare(first.rank, second.rank)
		}
		return int(a - b)
	})
	samples := s.buffer[:0]
	for _, index := range indexes {
		if !s.isOmitted[s.samples[index].row] {
			samples = append(samples, s.samples[index])
		}
	}
	for first, end := 0, 1; first < len(samples); end++ {
		if end == len(samples) || samples[end].series != samples[first].series {
			hasRestart = hasSecondRun(samples[first:end]) || hasRestart
			hasRestart = hasRestart || s.hasInterleavedFiles(samples[first:end])
			isSplit := isPartitioned(samples[first:end]) && s.isInOneShardSet(samples[first:end]...)
			hasRestart = (s.checkRecurringTimes(samples[first:end]) && !isSplit) || hasRestart
			first = end
		}
	}
	s.buffer = samples
	return hasRestart
}

func countChanges(series []sample) (riseCount, fallCount int) {
	for index := 1; index < len(series); index++ {
		if series[index].time > series[index-1].time {
			riseCount++
		} else if series[index].time < series[index-1].time {
			fallCount++
		}
	}
	return riseCount, fallCount
}

// hasSecondRun takes the samples of a series in the order of order_by, or else of the input. It reports whether their
// time advances, falls back by more than half within one file, and advances again through times of its own.
func hasSecondRun(series []sample) bool {
	riseCount, fallCount := countChanges(series)
	isOrdered := series[0].rank != series[len(series)-1].rank
	if fallCount > riseCount && !isOrdered { // The newest record is first.
		series, riseCount, fallCount = slices.Clone(series), fallCount, riseCount
		slices.Reverse(series)
	}
	if fallCount == 0 || riseCount < 2*fallCount || (!isOrdered && riseCount < minRunLength*fallCount) {
		return false
	}
	for index := 1; index+2 < len(series); index++ {
		previous, run := series[index-1], series[index:index+3]
		isCopy := func(added sample) bool {
			return slices.ContainsFunc(series[:index], func(earlier sample) bool { return earlier.time == added.time })
		}
		if 2*run[0].time < previous.time && run[0].time < previous.time && run[0].time < run[1].time &&
			run[1].time < run[2].time &&
			(isOrdered || previous.fileNumber == run[0].fileNumber) {
			return !isCopy(run[0]) || !isCopy(run[1])
		}
	}
	return false
}

// isPartitioned takes the same series. It reports whether three or more files each hold a sorted part of it, and none
// has the first times of another, as a second stay would.
func isPartitioned(series []sample) bool {
	first, last := series[0], series[len(series)-1]
	if first.rank != last.rank || first.fileNumber == last.fileNumber {
		return false
	}
	var parts [][]float32
	for start, end := 0, 1; start < len(series); end++ {
		if end < len(series) && series[end].fileNumber == series[start].fileNumber {
			continue
		} else if riseCount, fallCount := countChanges(series[start:end]); riseCount > 0 && fallCount > 0 {
			return false
		}
		var times []float32
		for ; start < end; start++ {
			times = append(times, series[start].time)
		}
		slices.Sort(times)
		parts = append(parts, slices.Compact(times))
	}
	slices.SortFunc(parts, slices.Compare) // A prefix then precedes a part that starts with it.
	for index, next := range parts[1:] {
		if part := parts[index]; len(part) <= len(next) && slices.Equal(part, next[:len(part)]) {
			return false
		}
	}
	return len(parts) > 2
}

// checkRecurringTimes takes the same series, and reorders it. It reports whether it is sorted by time except for a few
// restarts, after which times recur with other values. A shuffled series has too many, and a copy has the same values.
func (s *seriesSearch) checkRecurringTimes(series []sample) (hasRestart bool) {
	riseCount, fallCount := countChanges(series)
	series[0].rank = 0
	for index := 1; index < len(series); index++ { // A rank becomes the number of changes of time before its sample.
		if series[index].rank = series[index-1].rank; series[index].time != series[index-1].time {
			series[index].rank++
		}
	}
	if fallCount > 0 {
		slices.SortStableFunc(series, func(a, b sample) int { return cmp.Compare(a.time, b.time) })
	}
	returnCount, changeCount, returnsToStart := 0, 0, false
	for index := 1; index < len(series); index++ {
		previous, next := series[index-1], series[index]
		if previous.time != next.time {
			continue
		}
		isChanged := previous.valueHash != next.valueHash
		if isChanged && previous.row == next.row && (s.steps != nil || previous.rank != next.rank) {
			s.mergedRows = append(s.mergedRows, next.row)
		}
		if previous.rank != next.rank {
			returnCount, returnsToStart = returnCount+1, returnsToStart || next.time == series[0].time
			if isChanged {
				changeCount++
			}
		}
	}
	restartCount, advanceCount := min(riseCount, fallCount), max(riseCount, fallCount)
	return (returnCount > 1 || returnsToStart) && 2*changeCount >= returnCount &&
		2*restartCount <= advanceCount && restartCount <= 1+advanceCount/4
}

func (c *collector) getTimeName() string {
	if c.steps != nil {
		return c.columns[0].column.Name
	}
	return c.data.Schema.Time.Name
}

func (e *columnEncoder) isAge() bool {
	return e.column.IsNumeric() && agePattern.MatchString(e.column.Name)
}

// isMeasured reports whether a static column may hold repeated measurements, as of weight, of which the first counts.
func (e *columnEncoder) isMeasured() bool {
	return !e.isAge() && (e.column.IsNumeric() || e.rule.Codes != nil)
}

// exceedsAging reports whether two codes of an age differ by more than a birthday and elapsed, in the column's unit.
func (e *columnEncoder) exceedsAging(first, second byte, elapsed float64) bool {
	low, high := min(first, second), max(first, second)
	return high-low > 1 && e.column.Levels()[high]-e.column.Levels()[low] > 1+elapsed
}

// logStaticConflict takes two different codes that the records of one row, and so of one time, have.
func (c *collector) logStaticConflict(row int, column *columnEncoder, first, second byte) {
	if !column.rule.isStatic || !c.steps.findsRestarts {
		return
	}
	isRestart := column.rule.Codes == nil
	if column.isAge() {
		isRestart = column.exceedsAging(first, second, 0)
	}
	position := cellPosition{int32(row), byte(column.index)}
	c.steps.staticConflicts[position] = c.steps.staticConflicts[position] || isRestart
}

func (c *collector) findRestartedStatics(hasRestart []bool) {
	listRows := c.groupRows()
	for patient := range hasRestart {
		rows := slices.DeleteFunc(listRows(patient), func(row int32) bool {
			return c.isOmitted[row] || c.getStepTime(int(row)) < 0
		})
		for _, index := range c.steps.StaticIndexes {
			hasRestart[patient] = hasRestart[patient] || c.checkStaticValues(c.columns[index], rows)
		}
		if c.steps.IsSurvival() && !hasRestart[patient] {
			hasRestart[patient] = c.checkSurvivalRows(rows)
		}
	}
}

// valueRange holds the first and last time of a static value. Rows without a time have -1.
type valueRange struct {
	code        byte
	first, last float32
	rowCount    int
}

// maxRunChance is the chance that a shuffle puts each static value in one run, above which such runs show nothing.
const maxRunChance = 1e-3

// isGroupedByStay takes rows that have each of ranges in one run. It reports whether that order is no accident:
// the rows are sorted by time except between the runs, or too many for a shuffle to group them.
func (c *collector) isGroupedByStay(rows []int32, ranges []valueRange) bool {
	chance, rowCount := 1.0, 0
	for index, values := range ranges {
		chance *= float64(index + 1)
		for count := range values.rowCount {
			rowCount++
			chance *= float64(count+1) / float64(rowCount)
		}
	}
	var series []sample
	for _, row := range rows {
		if time := c.getStepTime(int(row)); isKnownTime(time) {
			series = append(series, sample{time: time})
		}
	}
	riseCount, fallCount := countChanges(series)
	return chance < maxRunChance || min(riseCount, fallCount) < len(ranges)
}

// checkStaticValues reports whether one patient's rows have values of column that one stay cannot have.
func (c *collector) checkStaticValues(column *columnEncoder, rows []int32) (hasRestart bool) {
	var buffer [4]valueRange
	ranges, previous := buffer[:0], column.missingCode
	valueCount, runCount, conflictCount, lastRow := 0, 0, 0, 0
	for _, row := range rows {
		code, time := c.data.Columns[column.index][row], c.getStepTime(int(row))
		if code == column.missingCode {
			continue
		} else if !isKnownTime(time) {
			time = -1
		}
		if isRestart, hasConflict := c.steps.staticConflicts[cellPosition{row, byte(column.index)}]; isRestart {
			return true
		} else if hasConflict {
			conflictCount, lastRow = conflictCount+1, int(row)
		}
		if valueCount++; code != previous {
			runCount, previous, lastRow = runCount+1, code, int(row)
		}
		if position := slices.IndexFunc(
			ranges,
			func(known valueRange) bool { return known.code == code },
		); position < 0 {
			ranges = append(ranges, valueRange{code, time, time, 1})
		} else {
			ranges[position].rowCount++
			ranges[position].first, ranges[position].last = min(
				ranges[position].first,
				time,
			), max(
				ranges[position].last,
				time,
			)
		}
	}
	if len(ranges) < 2 && conflictCount == 0 {
		return false
	}
	slices.SortFunc(ranges, func(a, b valueRange) int { return cmp.Compare(a.first, b.first) })
	// Measurements may go back and forth, but then each value is no single run of the input.
	isOverlapRestart := !column.isMeasured() ||
		(column.rule.Codes == nil && runCount == len(ranges) && c.isGroupedByStay(rows, ranges))
	for index, next := range ranges[1:] {
		before := ranges[index]
		if (next.first < before.last && isOverlapRestart) ||
			(next.first == before.first && (column.rule.Codes == nil || column.isAge())) ||
			(column.isAge() && column.exceedsAging(before.code, next.code, c.measureAging(column, next.first-before.first))) {
			return true
		}
	}
	if column.isAge() {
		return conflictCount > 1 // One row may hold a birthday.
	} else if c.steps.IsSurvival() && column.rule.Codes == nil && valueCount == len(ranges) && valueCount > 1 {
		return true // Each row describes a stay of its own.
	} else if column.rule.getStartDate() == "" {
		c.addRowIssue(IssueVariedStatic, column.column.Name, lastRow, "")
	}
	return false
}

// measureAging converts a span of the course to the unit of an age. It returns the age's range if a unit is unknown.
func (c *collector) measureAging(age *columnEncoder, span float32) float64 {
	conversion, isKnown := quantity.FindConversion(c.columns[0].targetUnit, age.targetUnit)
	if !isKnown || age.targetUnit == "" {
		return age.column.Max - age.column.Min
	}
	return conversion.Apply(float64(span))
}

// checkSurvivalRows reports whether a patient's earliest row has the event, and a later one says that it has not occurred.
func (c *collector) checkSurvivalRows(rows []int32) (hasRestart bool) {
	events := c.data.Columns[c.steps.EventIndex]
	rows = slices.DeleteFunc(rows, func(row int32) bool {
		return !isKnownTime(c.getStepTime(int(row))) || events[row] == c.columns[c.steps.EventIndex].missingCode
	})
	if len(rows) < 2 {
		return false
	}
	slices.SortStableFunc(rows, func(a, b int32) int {
		return cmp.Or(cmp.Compare(c.getStepTime(int(a)), c.getStepTime(int(b))), cmp.Compare(events[b], events[a]))
	})
	if events[rows[0]] == schema.EventCode && events[rows[len(rows)-1]] != schema.EventCode {
		return true
	}
	c.addRowIssue(IssueRepeatedSurvivalRow, "", int(rows[1]), "")
	return false
}

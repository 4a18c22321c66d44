package records

import (
	"cmp"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/schema"
)

// patientsPerTask is the number of patients whose columns one goroutine derives at a time.
const patientsPerTask = 1024

// timeFault is a fault of the cells that are derived from the column at sourceIndex or, if that is -1, from any.
type timeFault struct {
	row, sourceIndex int
	state            cellState
	// issue is empty if the record has reported one already.
	issue IssueKind
}

// deriveColumns fills the derived columns of each row from its own patient's results.
func (c *collector) deriveColumns() {
	if c.history == nil {
		return
	}
	listRows := c.groupRows()
	faults := make([][]timeFault, (c.data.PatientCount+patientsPerTask-1)/patientsPerTask)
	parallel.RunTasks(len(faults), func(task int) {
		d := deriver{collector: c, resultsByColumn: make([][]result, len(c.columns))}
		for patient := task * patientsPerTask; patient < min((task+1)*patientsPerTask, c.data.PatientCount); patient++ {
			d.derivePatient(listRows(patient))
		}
		faults[task] = d.faults
	})
	for _, fault := range slices.Concat(faults...) {
		c.addTimeFault(fault)
	}
	c.history = nil // Releases its memory.
}

func (c *collector) addTimeFault(fault timeFault) {
	if fault.issue != "" {
		c.addRowIssue(fault.issue, "", fault.row, "")
	}
	for _, column := range c.columns {
		if column.isDerived() && (fault.sourceIndex < 0 || fault.sourceIndex == column.sourceIndex) {
			c.addState(fault.row, column.index, fault.state)
		}
	}
}

func (e *columnEncoder) isDerived() bool { return e.column.Derivation != nil && !e.rule.Absent }

// deriver holds the buffers of one goroutine. It writes only the derived cells of its own patients.
type deriver struct {
	*collector
	resultsByColumn   [][]result
	faults            []timeFault
	current, previous window
}

func (d *deriver) derivePatient(rows []int32) {
	times := d.history.times
	comparePeriods := func(a, b int32) int { return slices.Compare(times[a].period[:], times[b].period[:]) }
	slices.SortFunc(rows, func(a, b int32) int {
		return cmp.Or(comparePeriods(a, b), cmp.Compare(times[a].ticks, times[b].ticks), cmp.Compare(a, b))
	})
	rows = slices.DeleteFunc(rows, func(row int32) bool {
		if times[row].ticks == unknownTicks && !d.isOmitted[row] {
			d.faults = append(d.faults, timeFault{int(row), -1, stateLost, ""})
		}
		return times[row].ticks == unknownTicks || d.isOmitted[row]
	})
	for len(rows) > 0 {
		count, issue, clocks := 1, IssueKind(""), times[rows[0]].clocks
		for ; count < len(rows) && comparePeriods(rows[0], rows[count]) == 0; count++ {
			// A number that repeats has probably restarted at another stay, whose results may be in the future.
			if d.history.isNumeric && times[rows[count]].ticks == times[rows[count-1]].ticks {
				issue = IssueRepeatedTime
			}
			clocks |= times[rows[count]].clocks
		}
		if clocks == clockLocal|clockOffset {
			issue = IssueMixedTimeZones
		} else if clocks&clockDate != 0 && (clocks != clockDate || d.history.needsTimeOfDay) {
			issue = IssueDateWithoutTime
		}
		if issue == "" {
			d.derivePeriod(rows[:count])
		} else {
			for _, row := range rows[:count] {
				d.faults = append(d.faults, timeFault{int(row), -1, stateLost, issue})
			}
		}
		rows = rows[count:]
	}
}

// derivePeriod takes rows in the order of their times.
func (d *deriver) derivePeriod(rows []int32) {
	for index := range d.resultsByColumn {
		d.resultsByColumn[index] = d.resultsByColumn[index][:0]
	}
	for _, row := range rows {
		d.appendResults(d.resultsByColumn, int(row))
	}
	for index, results := range d.resultsByColumn {
		d.resultsByColumn[index] = sortResults(slices.DeleteFunc(results, func(r result) bool {
			if r.ticks == unknownTicks {
				d.faults = append(d.faults, timeFault{int(r.row), index, stateAltered, ""})
			}
			return r.ticks == unknownTicks
		}))
	}
	for _, column := range d.columns {
		if column.isDerived() {
			d.deriveColumn(column, rows)
		}
	}
}

func (d *deriver) deriveColumn(column *columnEncoder, rows []int32) {
	rule, unit := column.column.Derivation, d.history.ticksPerUnit
	for _, w := range []*window{&d.current, &d.previous} {
		*w = window{
			results: d.resultsByColumn[column.sourceIndex], levels: d.columns[column.sourceIndex].column.Levels(),
			aggregate: rule.GetAggregate(), length: int64(rule.GetWindow()) * unit, extremes: w.extremes[:0],
		}
	}
	for _, row := range rows {
		ticks := d.history.times[row].ticks
		value := d.current.advance(ticks - int64(rule.Lag)*unit)
		if rule.Change > 0 {
			value -= d.previous.advance(ticks - int64(rule.Change)*unit)
		}
		if cell := &d.data.Columns[column.index][row]; column.column.IsNumeric() {
			*cell = d.encodeDerivedNumber(column.column, value, row)
		} else if !math.IsNaN(value) {
			*cell = byte(value)
		}
	}
}

// window aggregates results[start:end], in amortized constant time for each result.
type window struct {
	results []result
	// levels is nil for a category, whose value is its code.
	levels    []float64
	aggregate schema.Aggregate
	// length is in ticks, or 0 for the whole history.
	length     int64
	start, end int
	sum        float64
	// extremes[extremeStart:] holds the indexes of the results that no later one equals or surpasses.
	extremes     []int
	extremeStart int
}

func (w *window) getValue(index int) float64 {
	if w.levels == nil {
		return float64(w.results[index].code)
	}
	return w.levels[w.results[index].code]
}

// advance returns the aggregate of the window that ends at ticks, which must not decrease. NaN is missing.
func (w *window) advance(ticks int64) float64 {
	for ; w.end < len(w.results) && w.results[w.end].ticks <= ticks; w.end++ {
		value := w.getValue(w.end)
		w.sum += value
		for last := len(w.extremes) - 1; last >= w.extremeStart &&
			(w.getValue(w.extremes[last]) <= value) == (w.aggregate == schema.AggregateMax); last-- {
			w.extremes = w.extremes[:last]
		}
		w.extremes = append(w.extremes, w.end)
	}
	for ; w.length > 0 && w.start < w.end && w.results[w.start].ticks <= ticks-w.length; w.start++ {
		w.sum -= w.getValue(w.start)
		if w.extremes[w.extremeStart] == w.start {
			w.extremeStart++
		}
	}
	switch count := w.end - w.start; {
	case w.aggregate == schema.AggregateCount:
		return float64(count)
	case count == 0:
		w.sum = 0 // Discards the rounding errors.
		return math.NaN()
	case w.aggregate == schema.AggregateLast:
		return w.getValue(w.end - 1)
	case w.aggregate == schema.AggregateMean:
		return w.sum / float64(count)
	}
	return w.getValue(w.extremes[w.extremeStart])
}

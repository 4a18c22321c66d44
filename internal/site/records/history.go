package records

import (
	"cmp"
	"math"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records/quantity"
	"cirrus.example/cirrus/internal/site/records/source"
)

// A time is an integer number of ticks, so that t − lag is exact. The tick of a date is a second.
const (
	ticksPerNumericUnit = 3600
	unknownTicks        = math.MinInt64
	// maxNumericTime excludes dates such as 20240302, and Unix times.
	maxNumericTime = 1e7
	// A workbook stores the dates from 1970 to 2299 as these numbers.
	minSerialDate, maxSerialDate = 25569, 146099
)

// recordTime locates a record in its patient's history.
type recordTime struct {
	ticks int64
	// period hashes the mapping's time_per, at which a numeric time restarts.
	period keyHash
	// clocks is empty for a numeric time.
	clocks clockSet
}

// result is a value of a column from which others are derived.
type result struct {
	ticks int64
	loggedResult
	// precedingCount is the number of earlier entries in withdrawalLog.results.
	precedingCount int
	// previousNumber is the one-based number in historyLog.results of the row's previous result, or 0.
	previousNumber int
}

// historyLog holds the time of each row and, if records merge, the results that their rows do not keep.
type historyLog struct {
	ticksPerUnit int64
	isNumeric    bool
	// needsTimeOfDay is set if a lag, change or window is no whole number of days.
	needsTimeOfDay bool
	isSource       columnSet
	// times holds the time of each row's latest record.
	times       []recordTime
	results     []result
	lastNumbers []int
}

func listSourceColumns(tableSchema *schema.Schema) (sources columnSet) {
	for _, column := range tableSchema.Columns {
		if column.Derivation != nil {
			sources.addColumn(tableSchema.FindColumn(column.Derivation.From))
		}
	}
	return sources
}

// newHistoryLog returns nil for a table without derived columns.
func newHistoryLog(tableSchema *schema.Schema, mapping Mapping) *historyLog {
	if !tableSchema.HasDerivedColumns() {
		return nil
	}
	log := &historyLog{
		ticksPerUnit: ticksPerNumericUnit,
		isNumeric:    mapping.TimeSource != "",
		isSource:     listSourceColumns(tableSchema),
	}
	if !log.isNumeric {
		log.ticksPerUnit = int64(tableSchema.Time.GetUnitDuration() / time.Second)
		log.needsTimeOfDay = slices.ContainsFunc(tableSchema.Columns, func(column schema.Column) bool {
			rule, isPartOfDay := column.Derivation, func(length int) bool {
				return int64(length)*log.ticksPerUnit%secondsPerDay != 0
			}
			return rule != nil && slices.ContainsFunc([]int{rule.Lag, rule.Change, rule.GetWindow()}, isPartOfDay)
		})
	}
	return log
}

// encodeTime returns the time of the current record, whose order_by date is ordered.
func (r *recordEncoder) encodeTime(ordered *parsedTime) recordTime {
	parsed, located, isKnown := recordTime{ticks: ordered.Unix()}, r.order, !ordered.IsZero()
	if r.time != nil {
		located = r.time
		parsed.ticks, isKnown = r.parseNumericTime()
	} else {
		parsed.clocks = r.dates.getClock(ordered.Time)
		if ordered.isDateOnly && r.schema.Time.GetUnitDuration() < 24*time.Hour {
			parsed.clocks = clockDate
		}
	}
	if r.timePeriod != nil && isKnown {
		key, _ := r.parseKey(r.timePeriod.name, r.getCell(r.timePeriod), r.getOrigin(r.timePeriod))
		if parsed.period, isKnown = hashKey(key, ""), key != ""; !isKnown {
			located = r.timePeriod
		}
	}
	if !isKnown {
		r.addIssue(IssueUnknownTime, located.name, r.getCell(located).String())
		return recordTime{ticks: unknownTicks}
	}
	return parsed
}

func (r *recordEncoder) parseNumericTime() (ticks int64, isKnown bool) {
	cell := r.getCell(r.time)
	number, unit := cell.Number, r.timeEncoder.defaultUnit.Conversion
	if cell.Doubt != 0 || cell.IsTime || r.mapping.missingSet.hasCell(*cell) {
		return 0, false
	} else if duration, isDuration := r.timeEncoder.parseDuration(cell); isDuration {
		return convertToTicks(duration)
	} else if cell.IsDuration {
		return 0, false
	} else if !cell.IsNumber {
		notation := r.getOrigin(r.time).notation
		if cell.HasDecimalPoint {
			notation = quantity.NotationPoint
		}
		var isPlain bool
		if number, isPlain = quantity.ParsePlain(cell.Text, notation); !isPlain {
			parsed := quantity.Parse(cleanText(cell.Text), notation)
			unit, isKnown = r.timeEncoder.findConversion(parsed.Unit)
			if len(parsed.Values) != 1 || parsed.Censoring != quantity.Measured || !isKnown ||
				(parsed.Unit != "" && r.timeEncoder.acceptsAnyUnit()) {
				return 0, false
			}
			number = parsed.Values[0]
		}
	}
	// A workbook stores a date, and a duration such as 6:00, in days.
	mayBeDate := cell.Epoch != source.EpochNone && r.mapping.hasDefaultTimeSource &&
		((minSerialDate <= number && number < maxSerialDate) || number != math.Trunc(number))
	ticks, isKnown = convertToTicks(unit.Apply(number))
	return ticks, isKnown && !mayBeDate
}

func convertToTicks(number float64) (ticks int64, isKnown bool) {
	return int64(math.Round(number * ticksPerNumericUnit)), math.Abs(number) < maxNumericTime
}

// logRecord precedes the merge of a record's cells into row.
func (c *collector) logRecord(row int, record *encodedRecord, at recordTime, cells []encodedCell) {
	log := c.history
	if row == len(log.times) {
		log.times = append(log.times, at)
	} else if known := &log.times[row]; known.ticks == unknownTicks {
		*known = at
	} else if at.ticks != unknownTicks && at.period != known.period {
		at.ticks = unknownTicks // The row has the period of its first record, where this time means nothing.
	} else {
		known.ticks, known.clocks = max(known.ticks, at.ticks), known.clocks|at.clocks
	}
	if !c.isGrouped {
		return
	}
	log.lastNumbers = append(log.lastNumbers, make([]int, len(log.times)-len(log.lastNumbers))...)
	for _, cell := range cells {
		if !log.isSource.hasColumn(int(cell.column)) || cell.code == c.columns[cell.column].missingCode {
			continue
		}
		added := result{at.ticks, loggedResult{int32(row), record.testIndex, record.rank, cell},
			len(c.withdrawals.results), log.lastNumbers[row]}
		if c.columns[cell.column].rule.Codes == nil { // A field belongs to no test, and has no status.
			added.testIndex, added.rank = -1, added.getMatchKey().minute
		}
		log.results = append(log.results, added)
		log.lastNumbers[row] = len(log.results)
	}
}

// appendResults appends the usable results of row, whatever their time. Those of an omitted row may be another
// patient's.
func (c *collector) appendResults(resultsByColumn [][]result, row int) {
	log, hasResult := c.history, columnSet{}
	if c.isOmitted[row] {
		return
	}
	number := 0
	if c.isGrouped {
		number = log.lastNumbers[row]
	}
	for ; number != 0; number = log.results[number-1].previousNumber {
		logged := log.results[number-1]
		column := int(logged.column)
		// A cell with results is missing only if they are withdrawn, or in conflict.
		if c.data.Columns[column][row] != c.columns[column].missingCode && !c.withdrawals.isWithdrawn(logged) {
			resultsByColumn[column] = append(resultsByColumn[column], logged)
			hasResult.addColumn(column)
		}
	}
	for index, column := range c.columns {
		if !log.isSource.hasColumn(index) || hasResult.hasColumn(index) {
			continue
		}
		if code := c.getCodeOrDefault(row, column); code != column.missingCode {
			own := loggedResult{
				row:         int32(row),
				testIndex:   -1,
				encodedCell: encodedCell{column: byte(index), code: code},
			}
			resultsByColumn[index] = append(
				resultsByColumn[index],
				result{ticks: log.times[row].ticks, loggedResult: own},
			)
		}
	}
}

// sortResults orders results by time, and then as in the input. Of those of one time and test, it keeps the best
// status, and each value once.
func sortResults(results []result) []result {
	compareTests := func(a, b result) int {
		return cmp.Or(cmp.Compare(a.ticks, b.ticks), cmp.Compare(a.getMatchKey().minute, b.getMatchKey().minute),
			cmp.Compare(a.testIndex, b.testIndex))
	}
	slices.SortFunc(results, func(a, b result) int {
		return cmp.Or(compareTests(a, b), cmp.Compare(a.rank, b.rank), cmp.Compare(a.row, b.row),
			cmp.Compare(a.previousNumber, b.previousNumber))
	})
	kept := results[:0]
	var isKeptCode [256]bool
	for _, next := range results {
		if last := len(kept) - 1; last < 0 || compareTests(kept[last], next) != 0 {
			isKeptCode = [256]bool{}
		} else if kept[last].rank != next.rank || isKeptCode[next.code] {
			continue
		}
		kept, isKeptCode[next.code] = append(kept, next), true
	}
	return kept
}

package records

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records/quantity"
	"cirrus.example/cirrus/internal/site/records/source"
)

// cellState is a set of the faults of one cell.
type cellState uint8

const (
	// stateLost marks a value that was omitted, and stateAltered one that was clamped or could not be ordered.
	stateLost cellState = 1 << iota
	stateAltered
	// stateErased marks a number that the grid rounds to 0.
	stateErased
	// stateBlankEvent marks an outcome's result without a value. It is lost unless another result has one.
	stateBlankEvent
	// stateVaried marks a cell whose records have different values.
	stateVaried
	// stateConflicting marks a cell that is lost whatever its records have.
	stateConflicting
)

// encodedCell is one record's candidate for a cell of its row.
type encodedCell struct {
	column, code byte
	state        cellState
	// isTied means that the value is as near to the level below code.
	isTied bool
}

// recordKind is the effect of a record on its row. The zero value is an ordinary record.
type recordKind uint8

const (
	// recordContinuation has the row and the fields of the previous record, so it holds only results.
	recordContinuation recordKind = iota + 1
	// recordOmitted has a patient, but a doubtful key.
	recordOmitted
	recordWithdrawal
)

// encodedRecord owns the cells of its block from the previous record's cellEnd to its own.
type encodedRecord struct {
	patientID, groupKey string
	line                int
	// The lowest rank is first. testIndex identifies the code of a long record.
	rank, testIndex, cellEnd int32
	matchedJoins             joinSet
	kind                     recordKind
	hasPeriodID              bool
}

// encodedBlock holds the usable records of a block. Each recordIndex is an index of records, in ascending order.
type encodedBlock struct {
	records []encodedRecord
	cells   []encodedCell
	// pixels holds the image of each record, if the schema has one.
	pixels []byte
	// times holds the time of each record, if the schema has derived columns.
	times []recordTime
	// steps holds the time of each record, if the schema is a course's.
	steps []stepTime
	// samples holds an entry for each record, if fileEncoder.findsRestarts.
	samples []sample
	// stays holds the stay of each record, if the file has stayFields.
	stays         []keyHash
	claims        []claim
	variants      []variant
	recordNumbers []source.RecordNumber
	issues        issueLog
}

// columnEncoder reads one column from its fields. Any of them may be nil.
type columnEncoder struct {
	*cellEncoder
	// sourceIndex is the index of the column from which this one is derived.
	index, sourceIndex                 int
	isOutcome                          bool
	value, startDate, unit, comparator *field
	candidates                         []candidate
	// constantStart replaces startDate.
	constantStart parsedTime
	dates         dateParser
}

// fileEncoder encodes each record of a file independently of all others. It is immutable.
type fileEncoder struct {
	*input
	columns []*columnEncoder
	// fieldColumns holds the columns that read a field of every record, and no test code.
	fieldColumns     []*columnEncoder
	dates            dateParser
	patient, order   *field
	time, timePeriod *field
	// timeEncoder has the units of time, if that is not nil.
	timeEncoder *cellEncoder
	// hasTimes is set if the schema has derived columns, and hasFieldSource if one reads any of fieldColumns.
	hasTimes, hasFieldSource        bool
	groupKeys, joinKeys, stayFields []*field
	long                            *longLayout
	// findsRestarts is set if only the records can tell that a numeric time restarts.
	findsRestarts bool
	// contextIndexes locates the main file's fields that select a record's row, joined rows and fieldColumns.
	contextIndexes []int
	// decoderSlots is a semaphore that bounds the full-size images in memory.
	decoderSlots chan struct{}
}

func newFileEncoder(in *input) (_ *fileEncoder, err error) {
	mapping := in.mapping
	e := &fileEncoder{input: in, patient: in.getField(mapping.PatientID), order: in.getField(mapping.OrderBy)}
	e.time, e.timePeriod = in.getField(mapping.TimeSource), in.getField(mapping.TimePer)
	e.hasTimes = in.schema.HasDerivedColumns()
	e.findsRestarts = mapping.mayHideRestarts(in.schema)
	sources := listSourceColumns(in.schema)
	e.decoderSlots = make(chan struct{}, runtime.GOMAXPROCS(0))
	if e.dates, err = newDateParser(mapping.DateFormat, mapping.TimeZone); err != nil {
		return nil, err
	}
	e.dates = e.dates.withMissing(mapping.Missing)
	for _, name := range mapping.GroupBy {
		if name != mapping.PatientID {
			e.groupKeys = append(e.groupKeys, in.getField(name))
		}
	}
	for _, join := range mapping.Joins {
		e.joinKeys = append(e.joinKeys, in.getField(join.Key))
	}
	for _, name := range in.stayNames {
		e.stayFields = append(e.stayFields, in.getField(name))
	}
	context := slices.Concat([]*field{e.patient}, e.groupKeys, e.joinKeys)
	for index := range in.schema.Columns {
		column, err := e.newColumnEncoder(index)
		if err != nil {
			return nil, fmt.Errorf("column %q: %w", in.schema.Columns[index].Name, err)
		}
		e.columns = append(e.columns, column)
		if column.rule.Source != "" {
			e.fieldColumns, e.hasFieldSource = append(
				e.fieldColumns,
				column,
			), e.hasFieldSource ||
				sources.hasColumn(index)
			context = append(context, column.value, column.startDate, column.unit, column.comparator)
			for _, other := range column.candidates {
				context = append(context, other.field)
			}
		}
	}
	for _, located := range context {
		if located != nil && located.fileIndex == 0 && !slices.Contains(e.contextIndexes, located.index) {
			e.contextIndexes = append(e.contextIndexes, located.index)
		}
	}
	if mapping.Long != nil {
		e.long = e.newLongLayout()
	}
	if e.time != nil {
		e.timeEncoder, err = e.newTimeEncoder()
	}
	return e, err
}

func (e *fileEncoder) newColumnEncoder(index int) (_ *columnEncoder, err error) {
	column := &e.schema.Columns[index]
	rule := e.mapping.Columns[column.Name]
	var shared LongLayout
	valueName := rule.Source
	if rule.Codes != nil {
		shared, valueName = *e.mapping.Long, e.mapping.Long.Value[0]
	}
	encoder := &columnEncoder{index: index, isOutcome: e.schema.IsOutcome(index), value: e.getField(valueName)}
	if column.Derivation != nil {
		encoder.sourceIndex = e.schema.FindColumn(column.Derivation.From)
	} else if start := rule.getStartDate(); start != "" {
		encoder.startDate = e.getField(start)
		encoder.dates = e.dates.withMissing(slices.Concat(e.mapping.Missing, rule.Missing))
		encoder.constantStart.Time, _ = parseConstantDate(start)
	} else if column.IsNumeric() && encoder.value != nil {
		encoder.unit = e.getField(rule.UnitSource, shared.Unit, unitKind.getImpliedName(valueName))
		impliedComparator := comparatorKind.getImpliedName(valueName)
		encoder.comparator = e.getField(rule.ComparatorSource, shared.Comparator, impliedComparator)
		encoder.candidates = encoder.selectCandidates()
	}
	encoder.cellEncoder, err = newCellEncoder(column, e.mapping, encoder.value)
	return encoder, err
}

// recordEncoder encodes the records of one block in order. What it remembers only saves time.
type recordEncoder struct {
	*fileEncoder
	block   *source.Block
	encoded *encodedBlock
	row     int
	// matches holds the record's row in each joined file, or nil. keyIssue is set if one of its keys is doubtful.
	matches  []*joinedRow
	keyIssue Issue
	// context is the last ordinary record, if the next one with the same context may continue it.
	context    *encodedRecord
	issueCount int
	lastTime   parsedTime
	// durationDates holds the last start and end of each column that is a duration.
	durationDates [][2]parsedTime
	// step is that of context, and exactTime receives its time.
	step      stepTime
	exactTime float64
	// isTied describes the cell that is being encoded.
	isTied   bool
	tests    memo[testKey, *test]
	statuses memo[string, resultStatus]
	units    memo[unitKey, cellUnit]
	// imageCells holds the image of each record in encoded.
	imageCells []imageCell
}

// memo remembers the results of a pure function.
type memo[Key comparable, Value any] map[Key]Value

func (m memo[Key, Value]) getValue(key Key, compute func() Value) Value {
	value, exists := m[key]
	if !exists {
		value = compute()
		m[key] = value
	}
	return value
}

// encodeBlock returns no error, because one record would then decide visibly whether a fit happens.
func (e *fileEncoder) encodeBlock(block *source.Block) *encodedBlock {
	cellCount := len(e.fieldColumns)
	if e.long != nil {
		cellCount = 2
	}
	encoded := &encodedBlock{
		records: make([]encodedRecord, 0, len(block.Lines)), cells: make([]encodedCell, 0, cellCount*len(block.Lines)),
		recordNumbers: e.normalizeRecordNumbers(block.RecordNumbers, e.files[0].origin), issues: issueLog{},
	}
	if e.columns[0].rule.stepTime != nil {
		encoded.steps = make([]stepTime, 0, len(block.Lines))
	}
	if e.findsRestarts {
		encoded.samples = make([]sample, 0, len(block.Lines))
	}
	encoded.issues.addSkippedRecords(block, "")
	for _, record := range block.Ignored {
		encoded.issues.addIssue(IssueIgnoredResource, "", record.Line, record.Cause)
	}
	r := &recordEncoder{
		fileEncoder: e, block: block, encoded: encoded, matches: make([]*joinedRow, len(e.joinKeys)),
		tests: memo[testKey, *test]{}, statuses: memo[string, resultStatus]{}, units: memo[unitKey, cellUnit]{},
		durationDates: make([][2]parsedTime, len(e.columns)),
	}
	var keys [][]source.Cell
	file := &blockFile{inputFile: e.files[0]}
	for _, key := range slices.Concat([]*field{e.patient}, e.joinKeys) {
		if key != nil && key.fileIndex == 0 {
			keys, file.codeFields = append(keys, block.Columns[key.index]), append(file.codeFields, key)
		}
	}
	if e.long != nil && e.long.code.fileIndex == 0 {
		file.codeFields = append(file.codeFields, e.long.code)
	}
	hasMatches := false
	for r.row = range block.Lines {
		if e.skipUnitRow(block, r.row, 0, keys, encoded.issues) ||
			e.skipShiftedRow(block, r.row, file, encoded.issues) {
			hasMatches = false // The next record may share its fields with this one, but not with the one before.
			continue
		}
		if !hasMatches || r.long == nil || !r.hasPreviousContext() {
			r.context, hasMatches = nil, true
			r.matchJoins()
		}
		r.encodeRecord()
	}
	r.encodeImages()
	return encoded
}

func (r *recordEncoder) hasPreviousContext() bool {
	for _, index := range r.contextIndexes {
		if cells := r.block.Columns[index]; cells[r.row] != cells[r.row-1] {
			return false
		}
	}
	return true
}

var blankCell source.Cell

// getCell returns the current record's cell, which must not be changed.
func (r *recordEncoder) getCell(located *field) *source.Cell {
	switch {
	case located.fileIndex == 0:
		return &r.block.Columns[located.index][r.row]
	case located.fileIndex < 0:
		return &located.absentCell
	case r.matches[located.fileIndex-1] == nil:
		return &blankCell
	}
	return &r.matches[located.fileIndex-1].cells[located.index]
}

// getOrigin describes the file that supplies getCell.
func (r *recordEncoder) getOrigin(located *field) *origin {
	if located.fileIndex > 0 && r.matches[located.fileIndex-1] != nil {
		return r.matches[located.fileIndex-1].origin
	}
	return r.files[0].origin
}

func (r *recordEncoder) addIssue(kind IssueKind, column, example string) {
	r.issueCount++
	r.encoded.issues.addIssue(kind, column, r.block.Lines[r.row], example)
}

func (r *recordEncoder) encodeRecord() {
	record := encodedRecord{line: r.block.Lines[r.row]}
	var measured *test
	var status resultStatus
	if r.long != nil {
		if measured, status = r.findTest(); measured == nil {
			return
		}
		record.testIndex = measured.index
	}
	ordered := r.parseOrder()
	record.rank = computeRank(ordered.Time, status.Status)
	firstCell := len(r.encoded.cells)
	// A time's issue alters the fields too, whether or not the previous record is of the same patient.
	if r.context != nil && record.rank >= r.context.rank && status.Status != source.StatusRetracted &&
		ordered.issue == "" {
		record.kind = recordContinuation
	} else if !r.encodeContext(&record, ordered.Time, status.Status) {
		return
	}
	for index, match := range r.matches {
		if joined := r.files[index+1].joined; match == nil && joined != nil && record.kind != recordOmitted {
			r.addIssue(IssueUnmatchedKey, joined.name, r.getCell(r.joinKeys[index]).String())
		}
	}
	if measured != nil && record.kind != recordOmitted {
		r.encodeResults(measured, status)
	}
	if ordered.issue != "" && (r.mapping.isGrouped() || !r.hasTimes) {
		r.addIssue(ordered.issue, r.order.name, ordered.cell.String())
		for index := firstCell; index < len(r.encoded.cells); index++ {
			r.encoded.cells[index].state |= stateAltered // It may not be the first value of its row.
		}
	}
	if r.hasTimes {
		r.encoded.times = append(r.encoded.times, r.encodeTime(ordered))
	}
	if r.columns[0].rule.stepTime != nil {
		r.step.rank = computeRank(ordered.Time, source.StatusFinal)
		r.encoded.steps = append(r.encoded.steps, r.step)
	}
	if r.findsRestarts {
		r.encoded.samples = append(r.encoded.samples, r.encodeSample(&record, status.Status, firstCell))
	}
	if r.stayFields != nil {
		r.encoded.stays = append(r.encoded.stays, r.encodeStay())
	}
	record.cellEnd = int32(len(r.encoded.cells))
	r.encoded.records = append(r.encoded.records, record)
}

// encodeContext finds the row of record and encodes fieldColumns. It reports whether the record has a patient.
func (r *recordEncoder) encodeContext(record *encodedRecord, ordered time.Time, status source.Status) bool {
	r.context, r.step, r.exactTime = nil, unknownStepTime, math.NaN()
	issueCount := r.issueCount
	if !r.encodeKeys(record, ordered) {
		return false
	}
	if r.schema.HasImages() {
		located := r.columns[r.schema.ImageIndex()].value
		r.imageCells = append(r.imageCells, imageCell{*r.getCell(located), r.getOrigin(located), -1})
	}
	if record.kind == recordOmitted {
		return true
	} else if status == source.StatusRetracted {
		record.kind = recordWithdrawal
		return true
	}
	for index, match := range r.matches {
		if match == nil {
			continue
		}
		match.isMatched.Store(true)
		record.matchedJoins |= 1 << index
		if match.ownership != nil {
			r.encoded.claims = append(r.encoded.claims, claim{len(r.encoded.records), match.ownership})
		}
	}
	for _, column := range r.fieldColumns {
		switch {
		case column.column.Type == schema.TypeImage:
			r.imageCells[len(r.imageCells)-1].cellIndex = len(r.encoded.cells)
			r.encoded.cells = append(r.encoded.cells, encodedCell{column: byte(column.index)})
		case column.rule.getStartDate() != "":
			r.encodeDuration(column)
		default:
			r.encodeValue(column, column.value)
		}
	}
	r.step.time = float32(r.exactTime)
	if r.long != nil && r.issueCount == issueCount && !r.hasFieldSource && record.groupKey != ungroupedKey {
		r.context = new(*record)
	}
	return true
}

// addCell adds a cell that has a value or an issue.
func (r *recordEncoder) addCell(column *columnEncoder, code byte, kind IssueKind, example string) {
	cell := encodedCell{column: byte(column.index), code: code, isTied: r.isTied && kind == ""}
	r.isTied = false
	if kind != "" {
		if !utf8.ValidString(example) {
			kind = IssueInvalidEncoding
		}
		r.addIssue(kind, column.column.Name, example)
		switch isDeclared := column.rule.OutOfRange != ""; {
		case kind == IssueCensored || kind == IssueLimitOffGrid || kind == IssueLateStep || kind == IssueEarlyStep:
		case isDeclared && (kind == IssueOutOfRange || kind == IssueRoundedToZero):
		case kind == IssueRoundedToZero:
			cell.state = stateErased
		case kind == IssueOutOfRange:
			cell.state = stateAltered
		default:
			cell.state = stateLost
		}
	}
	r.encoded.cells = append(r.encoded.cells, cell)
}

// encodeValue reports whether the field holds anything, readable or not.
func (r *recordEncoder) encodeValue(column *columnEncoder, located *field) (isPresent bool) {
	cell := r.getCell(located)
	if cell.Text == "" && !cell.IsNumber {
		return false
	}
	unit := column.defaultUnit
	if column.unit != nil {
		unit = r.resolveUnit(column)
	}
	censoring, isComparatorKnown := quantity.Measured, true
	if column.comparator != nil {
		censoring, isComparatorKnown = r.parseComparator(column.comparator)
	}
	doubt := r.applyCandidates(column, &unit, censoring)
	code, issue := column.encodeCell(
		cell,
		cellContext{r.getOrigin(located).notation, &unit, censoring, r.getNumberTarget(column), &r.isTied},
	)
	switch {
	case code == column.missingCode && issue == "":
		return false
	case doubt != "":
		r.addCell(column, column.missingCode, IssueAmbiguousQualifier, doubt)
	case !isComparatorKnown:
		r.addCell(column, column.missingCode, IssueUnknownComparator, r.getCell(column.comparator).String())
	case issue != "":
		r.addCell(column, code, issue, strings.TrimSpace(cell.String()+" "+unit.text))
	default:
		r.addCell(column, code, "", "")
	}
	if unit.variant != "" && code != column.missingCode {
		r.addVariant(variantKey{column.index, IssueMixedUnits, 0}, unit.variant, unit.text)
	}
	return true
}

// parseComparator reads a missing cell as no comparator.
func (r *recordEncoder) parseComparator(located *field) (_ quantity.Censoring, isKnown bool) {
	cell := r.getCell(located)
	if *cell == blankCell {
		return quantity.Measured, true
	}
	text := foldCode(cell.String())
	if censoring, isKnown := quantity.ParseComparator(text); isKnown &&
		(!located.mayHoldInitials || !initialsPattern.MatchString(text)) {
		return censoring, true
	}
	return quantity.Measured, r.mapping.missingSet.hasCell(*cell)
}

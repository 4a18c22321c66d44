package records

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/records/quantity"
	"cirrus.example/cirrus/internal/records/source"
	"cirrus.example/cirrus/internal/schema"
)

// unknownTime orders a record without a time after all others.
const unknownTime = math.MaxInt32

// encodedBlock holds the codes of a run of records.
type encodedBlock struct {
	lines     []int
	columns   [][]byte
	isSkipped []bool
	// imagelessRecords lists the records that were skipped for an unreadable image.
	imagelessRecords []int
	// misreadColumns holds, for each record, the columns whose cell was lost or altered.
	misreadColumns []columnSet
	// patientIDs, groupKeys and minutes are nil unless the mapping uses them.
	patientIDs, groupKeys []string
	minutes               []int32
	issues                issueLog
}

// blockEncoder encodes each record independently of all others. It is immutable.
type blockEncoder struct {
	*input
	schema        *schema.Schema
	cellEncoders  []*cellEncoder
	dates         dateParser
	columnsByCode map[string][]int
	// decoderSlots is a semaphore that bounds the full-size images in memory.
	decoderSlots chan struct{}
}

func newBlockEncoder(tableSchema *schema.Schema, in *input) (_ *blockEncoder, err error) {
	e := &blockEncoder{input: in, schema: tableSchema, columnsByCode: map[string][]int{}}
	e.decoderSlots = make(chan struct{}, runtime.GOMAXPROCS(0))
	if e.dates, err = newDateParser(in.mapping.DateFormat); err != nil {
		return nil, err
	}
	for index := range tableSchema.Columns {
		column := &tableSchema.Columns[index]
		rule := in.mapping.Columns[column.Name]
		origin := in.fieldsByName[rule.Source]
		for _, code := range rule.Codes {
			key := normalizeCode(code)
			e.columnsByCode[key], origin = append(e.columnsByCode[key], index), in.fieldsByName[in.mapping.Long.Value[0]]
		}
		encoder, err := newCellEncoder(column, in.mapping, origin)
		if err != nil {
			return nil, fmt.Errorf("column %q: %w", column.Name, err)
		}
		e.cellEncoders = append(e.cellEncoders, encoder)
	}
	return e, nil
}

func (e *blockEncoder) encodeBlock(block *source.Block) *encodedBlock {
	rowCount := len(block.Lines)
	encoded := &encodedBlock{lines: block.Lines, isSkipped: make([]bool, rowCount), issues: issueLog{}}
	encoded.misreadColumns = make([]columnSet, rowCount)
	for _, line := range block.MalformedLines {
		encoded.issues.addIssue(IssueMalformedRecord, "", line, "")
	}
	e.joinBlock(block, encoded.issues)
	e.encodeKeys(block, encoded)
	for index, encoder := range e.cellEncoders {
		encoded.columns = append(encoded.columns, slices.Repeat([]byte{encoder.missingCode}, rowCount*encoder.column.CellSize()))
		switch cells := e.getCells(block, encoder.rule.Source); {
		case encoder.column.Type == schema.TypeImage:
			e.encodeImages(cells, index, encoded)
		case encoder.rule.getStartDate() != "":
			e.encodeCells(e.computeDurations(block, index, encoded), index, encoded)
		default:
			e.encodeCells(cells, index, encoded)
		}
	}
	if e.mapping.Long != nil {
		e.encodeResults(block, encoded)
	}
	return encoded
}

func (e *blockEncoder) encodeKeys(block *source.Block, encoded *encodedBlock) {
	for row, cell := range e.getCells(block, e.mapping.PatientID) {
		encoded.patientIDs = append(encoded.patientIDs, normalizeKey(cell))
		if encoded.patientIDs[row] == "" {
			encoded.skipRow(row, IssueNoPatientID, e.mapping.PatientID, "")
		}
	}
	if e.mapping.isGrouped() {
		encoded.groupKeys = make([]string, len(block.Lines))
	}
	for _, name := range e.mapping.GroupBy {
		for row, cell := range e.getCells(block, name) {
			encoded.groupKeys[row] += normalizeKey(cell) + "\x00"
		}
	}
	for row, cell := range e.getCells(block, e.mapping.OrderBy) {
		minute := int32(unknownTime)
		if date, issue := e.dates.parseDate(cell, e.fieldsByName[e.mapping.OrderBy].file); issue != "" {
			encoded.issues.addIssue(issue, e.mapping.OrderBy, block.Lines[row], cell.String())
		} else if !date.IsZero() {
			minute = int32(max(min(date.Unix()/60, unknownTime), math.MinInt32))
		}
		encoded.minutes = append(encoded.minutes, minute)
	}
}

func (b *encodedBlock) skipRow(row int, kind IssueKind, column, example string) {
	if !b.isSkipped[row] {
		b.isSkipped[row] = true
		b.issues.addIssue(kind, column, b.lines[row], example)
		if kind == IssueUnreadableImage {
			b.imagelessRecords = append(b.imagelessRecords, row)
		}
	}
}

func (e *blockEncoder) addCellIssue(encoded *encodedBlock, kind IssueKind, row, columnIndex int, example string) {
	encoder := e.cellEncoders[columnIndex]
	encoded.issues.addIssue(kind, encoder.column.Name, encoded.lines[row], example)
	if !encoder.rule.expectsIssue(kind, columnIndex == e.schema.LabelIndex()) {
		encoded.misreadColumns[row].addColumn(columnIndex)
	}
}

func (e *blockEncoder) encodeCells(cells []source.Cell, columnIndex int, encoded *encodedBlock) {
	encoder, codes := e.cellEncoders[columnIndex], encoded.columns[columnIndex]
	for row := range cells {
		var issue IssueKind
		if codes[row], issue = encoder.encodeCell(&cells[row], "", quantity.Measured); issue != "" {
			e.addCellIssue(encoded, issue, row, columnIndex, cells[row].String())
		}
	}
}

// encodeResults writes the result of each long record to the columns that list its code.
func (e *blockEncoder) encodeResults(block *source.Block, encoded *encodedBlock) {
	layout := e.mapping.Long
	units, comparators := e.getCells(block, layout.Unit), e.getCells(block, layout.Comparator)
	for row, code := range e.getCells(block, layout.Code) {
		columnIndexes := e.columnsByCode[normalizeCode(code.String())]
		if columnIndexes == nil {
			encoded.skipRow(row, IssueUnmappedCode, layout.Code, code.String())
			continue
		}
		value, unit, censoring := source.Cell{}, "", quantity.Measured
		for _, name := range layout.Value {
			if isMissingCell(value) {
				value = e.getCells(block, name)[row]
			}
		}
		if units != nil && !isMissingCell(units[row]) {
			unit = units[row].String()
		}
		if comparators != nil {
			censoring = quantity.ParseComparator(normalizeKey(comparators[row]))
		}
		for _, index := range columnIndexes {
			var issue IssueKind
			if encoded.columns[index][row], issue = e.cellEncoders[index].encodeCell(&value, unit, censoring); issue != "" {
				e.addCellIssue(encoded, issue, row, index, strings.TrimSpace(value.String()+" "+unit))
			}
		}
	}
}

// computeDurations returns the years or days from each start date to the column's source date.
func (e *blockEncoder) computeDurations(block *source.Block, columnIndex int, encoded *encodedBlock) []source.Cell {
	rule := e.cellEncoders[columnIndex].rule
	parseField := func(name string, row int) time.Time {
		cell := e.getCells(block, name)[row]
		date, issue := e.dates.parseDate(cell, e.fieldsByName[name].file)
		if issue != "" {
			e.addCellIssue(encoded, issue, row, columnIndex, cell.String())
		}
		return date
	}
	countUnits := countDays
	if rule.YearsSince != "" {
		countUnits = countYears
	}
	start, isConstant := parseConstantDate(rule.getStartDate())
	durations := make([]source.Cell, len(block.Lines))
	for row := range durations {
		if !isConstant {
			start = parseField(rule.getStartDate(), row)
		}
		switch end := parseField(rule.Source, row); {
		case start.IsZero() || end.IsZero():
		case !isConstant && countDays(start, end) < 0:
			e.addCellIssue(encoded, IssueDateOrder, row, columnIndex, "")
		default:
			durations[row] = source.Cell{Number: float64(countUnits(start, end)), IsNumber: true}
		}
	}
	return durations
}

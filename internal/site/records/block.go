package records

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records/quantity"
	"cirrus.example/cirrus/internal/site/records/source"
)

// encodedBlock holds the codes of a run of records.
type encodedBlock struct {
	lines     []int
	columns   [][]byte
	isSkipped []bool
	// imagelessRecords lists the records that were skipped for an unreadable image or a rounded join key.
	imagelessRecords []int
	flags            []recordFlags
	// patientIDs, groupKeys and ranks are nil unless the mapping uses them. The lowest rank is first.
	patientIDs, groupKeys []string
	ranks                 []int32
	issues                issueLog
	// hasAssumedID marks the records whose patient ID has a period that is read as a thousands separator.
	hasAssumedID []bool
	subjects     []packedSubject
	// unitCells is reported once every column is encoded.
	unitCells []unitCell
	// units covers only the columns that convert no unit.
	units unitLog
	codes codeLog
	// keyColumns holds the keys that may be binary.
	keyColumns []keyColumn
	// results is nil unless a record may withdraw another.
	results []resultRecord
	// visits is nil unless a record is grouped by a FHIR Encounter that is contained or an entry of its Bundle.
	visits []*visitRecord
	// imageKeys holds the result of computeImageKey for each record, if the schema has an image.
	imageKeys []string
	// filesByField holds the file of each row, for the fields of joins that have several files.
	filesByField map[string][]*inputFile
}

func newEncodedBlock(block *source.Block) *encodedBlock {
	rowCount := len(block.Lines)
	return &encodedBlock{
		lines: block.Lines, isSkipped: make([]bool, rowCount), flags: make([]recordFlags, rowCount), issues: issueLog{},
		filesByField: map[string][]*inputFile{},
	}
}

// blockEncoder encodes each record independently of all others. It is immutable.
type blockEncoder struct {
	*input
	cellEncoders  []*cellEncoder
	dates         dateParser
	columnsByCode map[string][]int
	// columnsBySpelling is columnsByCode without case folding.
	columnsBySpelling map[string][]int
	// decoderSlots is a semaphore that bounds the full-size images in memory.
	decoderSlots chan struct{}
}

func newBlockEncoder(tableSchema *schema.Schema, in *input) (_ *blockEncoder, err error) {
	e := &blockEncoder{input: in, columnsByCode: map[string][]int{}, columnsBySpelling: map[string][]int{}}
	e.decoderSlots = make(chan struct{}, runtime.GOMAXPROCS(0))
	if e.dates, err = newDateParser(in.mapping.DateFormat, in.mapping.TimeZone); err != nil {
		return nil, err
	}
	e.dates = e.dates.withMissing(in.mapping.Missing)
	for index := range tableSchema.Columns {
		column := &tableSchema.Columns[index]
		rule := in.mapping.Columns[column.Name]
		origin := in.fieldsByName[rule.Source]
		for _, code := range rule.Codes {
			key, spelling := normalizeCode(code), cleanCode(code)
			e.columnsBySpelling[spelling] = append(e.columnsBySpelling[spelling], index)
			e.columnsByCode[key], origin = append(
				e.columnsByCode[key],
				index,
			), in.fieldsByName[in.mapping.Long.Value[0]]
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
	encoded := newEncodedBlock(block)
	encoded.units.indexesByUnit = map[statedUnit]int{}
	encoded.subjects = packSubjects(e.normalizeSubjects(block.Subjects))
	for kind, records := range map[IssueKind][]source.SkippedRecord{
		IssueMalformedRecord: block.Malformed, IssueIgnoredResource: block.Ignored, IssueQuotedRecords: block.QuotedRecords,
		IssueUncalculatedFormula: block.Uncalculated, IssueUnorderedRevision: block.Unordered,
		IssueObsoleteResult: block.Obsolete,
	} {
		for _, record := range records {
			encoded.issues.addIssue(kind, "", record.Line, record.Cause)
		}
	}
	e.joinBlock(block, encoded)
	e.encodeKeys(block, encoded)
	encoded.keyColumns = e.listKeyColumns(block, encoded)
	for index, encoder := range e.cellEncoders {
		encoded.columns = append(encoded.columns, slices.Repeat([]byte{encoder.missingCode},
			rowCount*encoder.column.CellSize()))
		switch cells := e.getCells(block, encoder.rule.Source); {
		case encoder.column.Type == schema.TypeImage:
			e.encodeImages(cells, index, encoded)
		case encoder.rule.getStartDate() != "":
			e.encodeCells(e.computeDurations(block, index, encoded), qualifiers{}, index, encoded)
		default:
			e.encodeCells(
				cells,
				e.getQualifiers(block, encoder.rule.Source, encoder.rule.UnitSource, ""),
				index,
				encoded,
			)
		}
	}
	if e.mapping.Long != nil {
		e.encodeResults(block, encoded)
	}
	e.reportUnitCells(encoded)
	return encoded
}

func (b *encodedBlock) skipRow(row int, kind IssueKind, column, example string) {
	if !b.isSkipped[row] {
		b.isSkipped[row] = true
		b.issues.addIssue(kind, column, b.lines[row], example)
		if kind == IssueUnreadableImage || kind == IssueRoundedKey {
			b.imagelessRecords = append(b.imagelessRecords, row)
		}
	}
}

func (e *blockEncoder) addCellIssue(encoded *encodedBlock, kind IssueKind, row, columnIndex int, example string) {
	encoder := e.cellEncoders[columnIndex]
	if !utf8.ValidString(example) {
		kind = IssueInvalidEncoding
	}
	encoded.issues.addIssue(kind, encoder.column.Name, encoded.lines[row], example)
	switch {
	case encoder.rule.expectsIssue(kind, columnIndex == e.schema.LabelIndex()):
	case kind == IssueRoundedToZero:
		encoded.flags[row].erasedColumns.addColumn(columnIndex)
	default:
		encoded.flags[row].misreadColumns.addColumn(columnIndex)
	}
}

func (e *blockEncoder) encodeCells(cells []source.Cell, qualifiers qualifiers, columnIndex int, encoded *encodedBlock) {
	files := encoded.filesByField[e.cellEncoders[columnIndex].rule.Source]
	for row := range cells {
		e.encodeCell(&cells[row], files, &qualifiers, row, columnIndex, encoded)
	}
}

// encodeCell reports whether the cell holds anything, readable or not. Unless files is nil, files[row] selects
// the notation.
func (e *blockEncoder) encodeCell(
	cell *source.Cell, files []*inputFile, qualifiers *qualifiers, row, columnIndex int, encoded *encodedBlock,
) (isPresent bool) {
	encoder := e.cellEncoders[columnIndex]
	if files != nil {
		encoder = encoder.withNotation(selectNotation(e.mapping, files[row]))
	}
	if cell.HasAlternatives {
		cell = encoder.selectAlternative(cell)
	}
	if cell.IsBoolean || cell.IsClassIndex {
		cell = encoder.mapped.selectSpelling(cell)
	}
	unit, unitIssue, otherUnit := e.getUnit(qualifiers, row, encoder)
	censoring, isComparatorKnown := quantity.Measured, true
	if qualifiers.comparators != nil {
		censoring, isComparatorKnown = e.parseComparator(qualifiers.comparators[row])
	}
	code, issue := encoder.encodeCell(cell, unit, censoring)
	if code == encoder.missingCode && issue == "" {
		return false
	}
	if unitIssue != "" && code != encoder.missingCode && encoder.dependsOnUnit(cell) {
		e.addCellIssue(encoded, unitIssue, row, columnIndex, otherUnit)
		if unitIssue == IssueAmbiguousUnit {
			return true
		}
	}
	if qualifiers.mayHoldInitials && encoder.column.IsNumeric() {
		if kind := e.classifyOperator(qualifiers.comparators[row]); kind != "" {
			encoded.issues.addIssue(kind, encoder.column.Name, encoded.lines[row], qualifiers.comparators[row].String())
			isComparatorKnown = isComparatorKnown || kind == IssueStaffInitials
		}
	}
	switch {
	case qualifiers.statuses != nil && e.parseStatus(qualifiers.statuses[row]) == source.StatusUnknown:
		e.addCellIssue(encoded, IssueUnknownStatus, row, columnIndex, qualifiers.statuses[row].String())
		return true
	case !isComparatorKnown && encoder.column.IsNumeric():
		e.addCellIssue(encoded, IssueUnknownComparator, row, columnIndex, qualifiers.comparators[row].String())
		return true
	case issue == IssueUnitRow:
		encoded.unitCells = append(encoded.unitCells, unitCell{row, columnIndex, strings.TrimSpace(cell.String())})
	case issue != "":
		e.addCellIssue(encoded, issue, row, columnIndex, strings.TrimSpace(cell.String()+" "+unit))
	case encoder.ambiguousLetters != nil && slices.Contains(encoder.impliedLetters, cell.Text):
		// The column loses one of its two values, which may be too rare for the input check, so both letters count.
		// The exception is a column whose default accepts any spelling, and which may correctly hold only this letter.
		if !encoder.rule.expectsIssue(IssueUnknownCategory, columnIndex == e.schema.LabelIndex()) {
			e.addCellIssue(encoded, IssueAmbiguousBoolean, row, columnIndex, cell.Text)
		}
	}
	if code != encoder.missingCode && unitIssue == "" {
		e.logStatedUnit(qualifiers, unit, row, columnIndex, encoded)
	}
	encoded.columns[columnIndex][row] = code
	return true
}

// encodeResults writes the result of each long record to the columns that list its code.
func (e *blockEncoder) encodeResults(block *source.Block, encoded *encodedBlock) {
	layout := e.mapping.Long
	qualifiersByColumn := make([]qualifiers, len(e.cellEncoders))
	for index, encoder := range e.cellEncoders {
		unitName := cmp.Or(encoder.rule.UnitSource, layout.Unit)
		qualifiersByColumn[index] = e.getQualifiers(block, layout.Value[0], unitName, layout.Comparator)
		qualifiersByColumn[index].statuses = e.getCells(block, layout.Status)
	}
	files := encoded.filesByField[layout.Value[0]] // As in newBlockEncoder, the first value field selects the notation.
	encoded.codes.indexesByVariant = map[codeVariant]int{}
	for row, code := range e.getCells(block, layout.Code) {
		columnIndexes := e.columnsByCode[normalizeCode(code.String())]
		if columnIndexes == nil {
			encoded.skipRow(row, IssueUnmappedCode, layout.Code, code.String())
			continue
		}
		variant := codeVariant{cleanCode(code.String()), block.GetCodeSystem(layout.Code, row)}
		e.logCodeVariant(variant, row, columnIndexes[0], encoded)
		for _, index := range columnIndexes {
			for position, name := range layout.Value {
				value := &e.getCells(block, name)[row]
				// A later field takes precedence over a spelling such as None, even if that is a category.
				if position < len(layout.Value)-1 && isMissingCell(*value) {
					continue
				}
				if e.encodeCell(value, files, &qualifiersByColumn[index], row, index, encoded) {
					if encoded.results != nil {
						encoded.results[row].hasValue = true
						if encoded.columns[index][row] == e.cellEncoders[index].missingCode {
							encoded.results[row].valueText = strings.Clone(cleanText(value.String()))
						}
					}
					break
				}
			}
		}
	}
}

// computeDurations returns the years or days from each start date to the column's source date.
func (e *blockEncoder) computeDurations(block *source.Block, columnIndex int, encoded *encodedBlock) []source.Cell {
	rule := e.cellEncoders[columnIndex].rule
	dates := e.dates.withMissing(slices.Concat(e.mapping.Missing, rule.Missing))
	parseField := func(name string, row int) time.Time {
		cell := e.getCells(block, name)[row]
		if date, isPartial := parsePartialDate(
			cell,
		); isPartial && rule.YearsSince != "" &&
			!dates.missingSet.hasCell(cell) {
			return date
		}
		date, issue := dates.parseDate(cell, e.getCellFile(encoded, name, row))
		if cell.IsZoneUnknown && e.dates.zone == nil {
			issue = cmp.Or(issue, IssueUnknownTimeZone)
		}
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

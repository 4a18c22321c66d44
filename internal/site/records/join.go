package records

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"cirrus.example/cirrus/internal/base/filepaths"
	"cirrus.example/cirrus/internal/site/records/source"
)

// maxJoinCount is the number of bits in a joinSet.
const maxJoinCount = 32

// joinSet is a set of indexes into the mapping's joins.
type joinSet uint32

// joinedTable holds the rows of the files of one join.
type joinedTable struct {
	joinIndex int
	name      string
	rowsByKey map[joinKey]*joinedRow
	// hasPatientIDs is true if every file has the patient ID.
	hasPatientIDs bool
	// subjects describes the Patients of FHIR files that are joined to FHIR records by the patient ID.
	subjects []packedSubject
	// filledKeys holds the key values of the rows whose patient ID comes from fill_down.
	filledKeys map[string]*filledKey
}

type filledKey struct {
	line                                 int
	hasMatchedRecord, hasUnmatchedRecord atomic.Bool
}

// joinKey has the patient, so that a row can neither match nor displace those of another patient. patientID
// is empty if the file has no such column, or if the records get theirs from this join.
type joinKey struct{ patientID, value string }

// joinPart describes the blocks of one joined file, whose columns start with the key and fieldCount fields.
type joinPart struct {
	*input
	file       *inputFile
	name, key  string
	fieldCount int
	// imageField is the index of the image among the fields, or -1.
	imageField int
	// patientColumn is the column of the patient ID, or -1.
	patientColumn     int
	suppliesPatientID bool
}

type joinedRow struct {
	cells     []source.Cell
	file      *inputFile
	patientID string
	isMatched atomic.Bool
	// isAmbiguous marks a key that several patients have in the join that supplies the patient ID.
	isAmbiguous bool
}

// joinCache holds the joined tables, so that several input files load each once. The key is the
// join's index, its fields and its files.
type joinCache map[string]*joinedTable

func (in *input) getJoinOptions(join Join) source.Options {
	return source.Options{
		Required: []string{cmp.Or(join.FileKey, join.Key)}, Encoding: in.mapping.Encoding, Sheet: join.Sheet,
		HasDecimalComma: in.mapping.Decimal == ",", IsLookup: true, ImageField: in.getMainOptions(nil).ImageField,
		TableLogs: in.tableLogs,
	}
}

// openJoin opens the first file of join, and returns the names that it lacks. A join that only repeats
// the key and the fields of an earlier one adds its files to that one.
func (in *input) openJoin(join Join, names []string) (unresolved []string, err error) {
	if err := checkNotRecursive(join.File); err != nil {
		return nil, err
	}
	paths := ExpandPatterns([]string{join.File})
	if unresolved, err = in.addFile(paths[0], in.getJoinOptions(join), names); err != nil {
		return nil, err
	}
	file := in.files[len(in.files)-1]
	if len(file.fields) == 0 {
		for index, earlier := range in.files[1 : len(in.files)-1] {
			isLacking := func(name string) bool { return file.Header.Find(name) == nil }
			if in.mapping.Joins[index].Key == join.Key && earlier.names != nil &&
				!slices.ContainsFunc(earlier.names, isLacking) {
				file = earlier
				break
			}
		}
	}
	for _, path := range paths {
		join.File = path
		file.parts = append(file.parts, join)
	}
	return unresolved, nil
}

// loadJoins reads the needed fields of every joined file into memory.
func (in *input) loadJoins(cache joinCache, issues issueLog) error {
	for index, join := range in.mapping.Joins {
		file := in.files[index+1]
		name := filepath.Base(join.File)
		if len(file.fields) == 0 {
			if file.parts != nil {
				issues.addIssue(IssueUnusedJoin, name, 0, "")
			}
			continue
		}
		cacheKey := fmt.Sprint(index, file.fields, file.parts)
		if cache[cacheKey] == nil {
			cache[cacheKey] = &joinedTable{
				joinIndex: index, name: name, rowsByKey: map[joinKey]*joinedRow{}, hasPatientIDs: true,
				filledKeys: map[string]*filledKey{},
			}
			for _, part := range file.parts {
				if err := in.loadPart(part, file, cache[cacheKey], issues); err != nil {
					return err
				}
			}
		}
		file.joined = cache[cacheKey]
	}
	return nil
}

// loadPart adds the rows of one file, which must have the fields of its join's first file.
func (in *input) loadPart(part Join, first *inputFile, joined *joinedTable, issues issueLog) error {
	table, err := source.Open(part.File, in.getJoinOptions(part))
	if err != nil {
		return err
	}
	defer table.Close()
	fields, _, err := in.locateFields(table.Header, first.names)
	if err != nil {
		return fmt.Errorf("%s: %w", part.File, err)
	}
	isSame := func(a, b locatedField) bool { return a.name == b.name && a.headerUnit == b.headerUnit }
	if !slices.EqualFunc(fields, first.fields, isSame) {
		return fmt.Errorf("%s: expected the fields %q with the same units as in %s", part.File, first.names, first.path)
	}
	keyIndex := table.Header.Find(cmp.Or(part.FileKey, part.Key))[0]
	headerIndexes := append([]int{keyIndex}, listHeaderIndexes(fields)...)
	patientColumn := -1
	if patientIndex := in.findPatientField(table, part, keyIndex); patientIndex >= 0 {
		if !slices.Contains(headerIndexes, patientIndex) {
			headerIndexes = append(headerIndexes, patientIndex)
		}
		patientColumn = slices.Index(headerIndexes, patientIndex)
	}
	joined.hasPatientIDs = joined.hasPatientIDs && patientColumn >= 0
	// The rows outlive table, and must not retain its buffers.
	file := &inputFile{Table: &source.Table{Format: table.Format, Separator: table.Separator}, path: part.File}
	isImage := func(located locatedField) bool { return located.name == in.getJoinOptions(part).ImageField }
	layout := joinPart{
		input: in, file: file, name: filepath.Base(part.File), key: part.Key, fieldCount: len(fields),
		patientColumn: patientColumn, suppliesPatientID: slices.Contains(first.names, in.mapping.PatientID),
		imageField: slices.IndexFunc(fields, isImage),
	}
	// Filling a patient ID that is the key, in column 0, would only repeat that key.
	fillsPatientIDs := patientColumn > 0 && slices.Contains(in.mapping.FillDown, in.mapping.PatientID)
	var carriedID source.Cell
	err = table.ReadBlocks(headerIndexes,
		func(decode func() *source.Block) error {
			block := decode()
			if fillsPatientIDs {
				joined.addFilledKeys(block, layout)
				carriedID = fillColumn(block, patientColumn, carriedID)
			}
			joined.indexBlock(block, layout, issues)
			return checkRowCount(len(joined.rowsByKey), maxRowCount)
		})
	if err != nil {
		return fmt.Errorf("%s: %w", part.File, err)
	}
	return nil
}

// addFilledKeys must precede fillColumn.
func (t *joinedTable) addFilledKeys(block *source.Block, part joinPart) {
	for row, cell := range block.Columns[part.patientColumn] {
		if !cell.IsBlank() {
			continue
		}
		if value := part.parseJoinKey(part.key, block.Columns[0][row], part.file.Table); value != "" {
			t.filledKeys[strings.Clone(value)] = &filledKey{line: block.Lines[row]}
		}
	}
}

// reportFilledKeys reports each filled row whose key only other patients' records have, all of them unmatched.
// Its blank ID was probably unknown, and not that of the row above.
func (t *joinedTable) reportFilledKeys(issues issueLog) {
	for _, value := range slices.Sorted(maps.Keys(t.filledKeys)) {
		if key := t.filledKeys[value]; key.hasUnmatchedRecord.Load() && !key.hasMatchedRecord.Load() {
			issues.addIssue(IssueBlankJoinedID, t.name, key.line, value)
		}
	}
}

// fillColumn applies fill_down to one column, starting with carried, and returns the cell to carry into the next
// block. Like cellFiller, it carries no cell past a malformed record.
func fillColumn(block *source.Block, column int, carried source.Cell) source.Cell {
	malformed := block.Malformed
	for row, line := range block.Lines {
		for ; len(malformed) > 0 && malformed[0].Line < line; malformed = malformed[1:] {
			carried = source.Cell{}
		}
		if cell := block.Columns[column][row]; !cell.IsBlank() {
			carried = cell
		}
		block.Columns[column][row] = carried
	}
	if len(malformed) > 0 {
		return source.Cell{}
	}
	return carried
}

// findPatientField returns the index of the patient ID in a joined file's header, or -1.
func (in *input) findPatientField(table *source.Table, part Join, keyIndex int) int {
	// A FHIR Patient has a row for each of its IDs, so those would count it twice.
	if in.mapping.PatientID == "" || table.Format == source.FormatFHIR {
		return -1
	}
	if part.Key == in.mapping.PatientID {
		return keyIndex
	}
	// A file_key that has the patient ID's name, such as id, holds the values of another field.
	if matches := table.Header.Find(in.mapping.PatientID); len(matches) > 0 && matches[0] != keyIndex {
		return matches[0]
	}
	return -1
}

// parseJoinKey returns the canonical form of a cell of file that is matched with the field name.
func (in *input) parseJoinKey(name string, cell source.Cell, file *source.Table) string {
	if name == in.mapping.PatientID {
		return in.parsePatientID(cell, file)
	}
	return in.parseKey(cell)
}

// isRoundedJoinKey reports whether a cell that is matched with the field name is rounded and not declared missing.
// It is false for the patient ID, which has its own issues.
func (in *input) isRoundedJoinKey(name string, cell source.Cell) bool {
	return isRounded(cell) && name != in.mapping.PatientID && !in.mapping.missingSet[normalizeKey(cell)]
}

func (t *joinedTable) indexBlock(block *source.Block, part joinPart, issues issueLog) {
	for _, record := range block.Malformed {
		issues.addIssue(IssueMalformedRecord, part.name, record.Line, record.Cause)
	}
	for _, record := range block.QuotedRecords {
		issues.addIssue(IssueQuotedRecords, part.name, record.Line, record.Cause)
	}
	for _, record := range block.Uncalculated {
		issues.addIssue(IssueUncalculatedFormula, part.name, record.Line, record.Cause)
	}
	if part.key == part.mapping.PatientID && part.files[0].Format == source.FormatFHIR {
		t.subjects = append(t.subjects, packSubjects(part.normalizeSubjects(block.Subjects))...)
	}
	for row, line := range block.Lines {
		if cell := block.Columns[0][row]; part.isRoundedJoinKey(part.key, cell) {
			issues.addIssue(IssueRoundedKey, part.name, line, cell.String())
		}
		added := &joinedRow{cells: make([]source.Cell, part.fieldCount), file: part.file}
		for index := range added.cells {
			added.cells[index] = block.Columns[index+1][row]
			added.cells[index].Text = strings.Clone(added.cells[index].Text) // Releases the rest of the line.
		}
		key := joinKey{value: strings.Clone(part.parseJoinKey(part.key, block.Columns[0][row], part.file.Table))}
		if part.patientColumn >= 0 {
			cell := block.Columns[part.patientColumn][row]
			added.patientID = strings.Clone(part.parsePatientID(cell, part.file.Table))
			// The row belongs to one patient, so it must not match like a row of a lookup table.
			if added.patientID == "" && key.value != "" && !part.suppliesPatientID &&
				(isMissingCell(cell) || part.mapping.missingSet[normalizeKey(cell)]) {
				issues.addIssue(IssueBlankJoinedID, part.name, line, key.value)
				continue
			}
			if added.patientID == "" && !isMissingCell(cell) {
				issues.addIssue(IssueMalformedRecord, part.name, line, "an unreadable patient ID")
				continue
			}
		}
		if !part.suppliesPatientID {
			key.patientID = added.patientID
		}
		part.reportBinaryKeys(block, row, key.patientID, issues)
		switch known := t.rowsByKey[key]; {
		case known == nil && key.value != "":
			t.rowsByKey[key] = added
		case known != nil && !part.haveSameValues(known, added):
			if known.patientID == added.patientID {
				issues.addIssue(IssueConflictingKey, part.name, line, "")
			} else {
				known.isAmbiguous = true
				issues.addIssue(IssueSharedKey, part.name, line, key.value)
			}
		}
	}
}

// reportBinaryKeys checks the key and the patient ID of one row. patientID is that of its joinKey.
func (p joinPart) reportBinaryKeys(block *source.Block, row int, patientID string, issues issueLog) {
	if !mayHoldBytes(p.file.Table) {
		return
	}
	checkField := func(name string, column int) {
		if cell := block.Columns[column][row]; p.binaryKeys.checkCollision(name, patientID, cell) {
			issues.addIssue(IssueAmbiguousBinaryID, p.name, block.Lines[row], formatBytes(cell))
		}
	}
	checkField(p.key, 0)
	if p.patientColumn > 0 {
		checkField(p.mapping.PatientID, p.patientColumn)
	}
}

// haveSameValues resolves image paths, because equal text in the manifests of two directories can name two files.
func (p joinPart) haveSameValues(first, second *joinedRow) bool {
	isEqual := slices.EqualFunc(first.cells, second.cells, hasSameText)
	if !isEqual || p.imageField < 0 || first.file == second.file {
		return isEqual
	}
	firstPath, _ := first.file.resolveImagePath(first.cells[p.imageField])
	secondPath, _ := second.file.resolveImagePath(second.cells[p.imageField])
	return firstPath == secondPath || filepaths.IsSameFile(firstPath, secondPath)
}

func hasSameText(first, second source.Cell) bool { return first.String() == second.String() }

// countUnmatchedPatients counts patients and not keys, of which one patient may have any number.
func countUnmatchedPatients(tables []*joinedTable) (count int) {
	isMatchedByID := map[string]bool{}
	for _, table := range tables {
		for _, row := range table.rowsByKey {
			isMatchedByID[row.patientID] = isMatchedByID[row.patientID] || row.isMatched.Load()
		}
	}
	for id, isMatched := range isMatchedByID {
		if id != "" && !isMatched {
			count++
		}
	}
	return count
}

// joinBlock appends the fields of the joined files to a block of the main file.
func (in *input) joinBlock(block *source.Block, encoded *encodedBlock) {
	for index, join := range in.mapping.Joins {
		file := in.files[index+1]
		firstColumn := len(block.Columns)
		if file.joined == nil {
			continue
		}
		rowFiles := slices.Repeat([]*inputFile{file}, len(block.Lines))
		for _, located := range file.fields {
			block.Columns = append(block.Columns, make([]source.Cell, len(block.Lines)))
			if len(file.parts) > 1 {
				encoded.filesByField[located.name] = rowFiles
			}
		}
		var patientCells []source.Cell
		if located, exists := in.fieldsByName[in.mapping.PatientID]; exists && located.index < firstColumn {
			patientCells = block.Columns[located.index]
		}
		for row, key := range in.getCells(block, join.Key) {
			if in.isRoundedJoinKey(join.Key, key) {
				// An unmatched record would get the label's default, although the file may have its label.
				encoded.skipRow(row, IssueRoundedKey, join.Key, key.String())
				continue
			}
			value := in.parseJoinKey(join.Key, key, in.getCellFile(encoded, join.Key, row).Table)
			match := file.joined.rowsByKey[joinKey{value: value}]
			if patientCells != nil {
				patientID := in.parsePatientID(patientCells[row], in.getPatientFile(encoded, row))
				match = cmp.Or(file.joined.rowsByKey[joinKey{patientID, value}], match)
			}
			if filled := file.joined.filledKeys[value]; filled != nil && match == nil {
				filled.hasUnmatchedRecord.Store(true)
			} else if filled != nil {
				filled.hasMatchedRecord.Store(true)
			}
			if match == nil || match.isAmbiguous {
				encoded.issues.addIssue(IssueUnmatchedKey, file.joined.name, block.Lines[row], key.String())
				continue
			}
			match.isMatched.Store(true)
			rowFiles[row] = match.file
			encoded.flags[row].matchedJoins |= 1 << index
			for offset, cell := range match.cells {
				block.Columns[firstColumn+offset][row] = cell
			}
		}
	}
}

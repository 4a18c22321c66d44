package records

import (
	"cmp"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"

	"cirrus.example/cirrus/internal/base/filepaths"
	"cirrus.example/cirrus/internal/format/schema"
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
	rows      []*joinedRow
	// indexesByKey has the patient in its key, so that a row can neither match nor displace those of another patient.
	// That ID is empty if the file has no such column, or if the records get theirs from this join.
	indexesByKey map[keyHash]int32
	// hasPatientIDs is true if every file has the patient ID.
	hasPatientIDs bool
}

func (t *joinedTable) findRow(key keyHash) *joinedRow {
	if index, exists := t.indexesByKey[key]; exists {
		return t.rows[index]
	}
	return nil
}

type joinedRow struct {
	cells     []source.Cell
	origin    *origin
	patientID string
	isMatched atomic.Bool
	// ownership is nil if the row names its patient, or belongs to a lookup table. Only the collector changes it.
	ownership *ownership
}

// joinCache holds the joined tables, so that several input files load each once. The key is the
// join's index, its fields and its files.
type joinCache map[string]*joinedTable

func (in *input) getJoinOptions(join Join) source.Options {
	options := in.options
	options.Required, options.Sheet, options.IsJoined = []string{cmp.Or(join.FileKey, join.Key)}, join.Sheet, true
	return options
}

// openJoin opens the first file of join, and returns the names that it lacks. A join that only repeats
// the key and the fields of an earlier one adds its files to that one.
func (in *input) openJoin(join Join, names []string) (unresolved []string, err error) {
	paths, err := in.mapping.ListFiles([]string{join.File})
	if err != nil {
		return nil, err
	}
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
	for _, join.File = range paths {
		file.parts = append(file.parts, join)
	}
	return unresolved, nil
}

// loadJoins reads the needed fields of every joined file into memory.
func (e *fileEncoder) loadJoins(rows *collector) error {
	for index, join := range e.mapping.Joins {
		file, name := e.files[index+1], filepath.Base(join.File)
		if len(file.fields) == 0 {
			if file.parts != nil {
				rows.issues.addIssue(IssueUnusedJoin, name, 0, "")
			}
			continue
		}
		cacheKey := fmt.Sprint(index, file.names, file.parts)
		if rows.joins[cacheKey] == nil {
			rows.joins[cacheKey] = &joinedTable{index, name, nil, map[keyHash]int32{}, true}
			for _, part := range file.parts {
				if err := e.loadPart(part, file, rows.joins[cacheKey], rows); err != nil {
					return err
				}
			}
		}
		file.joined = rows.joins[cacheKey]
	}
	return nil
}

// codeKeyPattern matches the normalized names of the keys of vocabularies and of wards.
var codeKeyPattern = regexp.MustCompile(
	`(concept|type|^item)id$|^(icd\d*|loinc|snomed|test|dx|diagnosis)code$|^(ward|department|caresite)(id|code)?$`)

// isCodeKey reports whether the key of join is a code that patients share by definition.
func (in *input) isCodeKey(join Join) bool {
	isCategory := func(column schema.Column) bool {
		return column.Values != nil && in.mapping.Columns[column.Name].Source == join.Key
	}
	return codeKeyPattern.MatchString(source.NormalizeName(join.Key)) ||
		(in.mapping.Long != nil && in.mapping.Long.Code == join.Key) || slices.ContainsFunc(in.schema.Columns, isCategory)
}

// joinPart describes the blocks of one joined file, whose columns are its fields, the key and any patient ID.
type joinPart struct {
	*input
	Join
	origin                          *origin
	fields                          []*field
	hasPatientID, suppliesPatientID bool
}

// loadPart adds the rows of one file, which must have the fields of its join's first file.
func (e *fileEncoder) loadPart(join Join, first *inputFile, joined *joinedTable, rows *collector) error {
	table, err := source.Open(join.File, e.getJoinOptions(join))
	if err != nil {
		return err
	}
	defer table.Close()
	join.IsLookup = join.IsLookup || e.isCodeKey(join)
	part := joinPart{input: e.input, Join: join, origin: e.newOrigin(join.File, table)}
	if part.fields, _, err = e.locateFields(table, first.names); err != nil {
		return fmt.Errorf("%s: %w", join.File, err)
	}
	isSame := func(a, b *field) bool { return a.name == b.name && a.headerUnit == b.headerUnit }
	if !slices.EqualFunc(part.fields, first.fields, isSame) {
		return fmt.Errorf("%s: expected the fields %q with the same units as in %s", join.File, first.names,
			first.origin.path)
	}
	keys := []*field{{name: join.Key, headerIndex: table.Header.Find(cmp.Or(join.FileKey, join.Key))[0]}}
	// A file_key that has the patient ID's name, such as id, holds the values of another field.
	if matches := table.Header.Find(e.mapping.PatientID); join.Key == e.mapping.PatientID {
		keys = append(keys, keys[0])
	} else if e.mapping.PatientID != "" && matches != nil && matches[0] != keys[0].headerIndex {
		keys = append(keys, &field{name: e.mapping.PatientID, headerIndex: matches[0]})
	}
	part.hasPatientID, part.suppliesPatientID = len(keys) > 1, slices.Contains(first.names, e.mapping.PatientID)
	joined.hasPatientIDs = joined.hasPatientIDs && part.hasPatientID
	file := &blockFile{&inputFile{Table: table, origin: part.origin, fields: part.fields}, joined.joinIndex + 1, keys}
	if err = e.checkTypes(table, keys); err == nil {
		err = e.readBlocks(table, slices.Concat(part.fields, keys), func(decode func() *source.Block) error {
			block := decode()
			rows.issues.addSkippedRecords(block, filepath.Base(join.File))
			if join.Key == e.mapping.PatientID {
				rows.owners.addRecordNumbers(e.normalizeRecordNumbers(block.RecordNumbers, part.origin))
			}
			for row := range block.Lines {
				if !e.skipUnitRow(block, row, joined.joinIndex+1, block.Columns[len(part.fields):], rows.issues) &&
					!e.skipShiftedRow(block, row, file, rows.issues) {
					part.indexRow(block, row, joined, rows.issues)
				}
			}
			return checkRowCount(len(joined.rows), maxRowCount)
		})
	}
	if err != nil {
		return fmt.Errorf("%s: %w", join.File, err)
	}
	return nil
}

func (p *joinPart) indexRow(block *source.Block, row int, joined *joinedTable, issues issueLog) {
	keyCell := &block.Columns[len(p.fields)][row]
	value, _ := p.parseKey(p.Key, keyCell, p.origin)
	added := &joinedRow{cells: make([]source.Cell, len(p.fields)), origin: p.origin}
	if p.Key == p.mapping.PatientID {
		added.patientID = strings.Clone(value) // The copy releases the rest of the line.
	} else if p.hasPatientID {
		id, _ := p.parseKey(p.mapping.PatientID, &block.Columns[len(p.fields)+1][row], p.origin)
		added.patientID = strings.Clone(id)
	} else if !p.IsLookup {
		added.ownership = &ownership{key: strings.Clone(value), joinName: joined.name}
	}
	if value == "" || (p.hasPatientID && added.patientID == "") {
		if !p.IsLookup {
			issues.addIssue(IssueUnattributedJoinedRow, filepath.Base(p.File), block.Lines[row], keyCell.String())
		}
		return
	}
	for index := range added.cells {
		added.cells[index] = block.Columns[index][row]
		added.cells[index].Text = strings.Clone(added.cells[index].Text)
	}
	key := hashKey(added.patientID, value)
	if p.suppliesPatientID {
		key = hashKey("", value)
	}
	switch known := joined.findRow(key); {
	case known == nil:
		joined.indexesByKey[key], joined.rows = int32(len(joined.rows)), append(joined.rows, added)
	case known.patientID != added.patientID:
		// The records with this key get no patient.
		known.cells[p.getField(p.mapping.PatientID).index] = source.Cell{Text: value, Doubt: source.DoubtConflict}
		issues.addIssue(IssueSharedKey, joined.name, block.Lines[row], value)
	case p.Keep == "last":
		joined.rows[joined.indexesByKey[key]] = added
	case p.Keep == "":
		p.mergeRows(known, added, joined.name)
	}
}

// mergeRows keeps the cells in which two rows of one key do not contradict each other.
func (p *joinPart) mergeRows(known, added *joinedRow, joinName string) {
	for index, cell := range added.cells {
		kept := &known.cells[index]
		if p.mapping.missingSet.hasCell(*kept) && known.origin.notation == added.origin.notation &&
			p.fields[index].name != p.options.ImageField {
			*kept = cell
		}
		isSame := p.mapping.missingSet.hasCell(cell) || p.fields[index].name == p.mapping.PatientID ||
			foldCode(kept.String()) == foldCode(cell.String())
		// Equal text in the manifests of two directories can name two files.
		if p.fields[index].name == p.options.ImageField {
			knownPath, isPath := known.origin.resolveImagePath(*kept)
			addedPath, _ := added.origin.resolveImagePath(cell)
			isSame = (!isPath && *kept == cell) || (isPath && filepaths.IsSameFile(knownPath, addedPath))
		}
		if !isSame && kept.Doubt == 0 {
			text := fmt.Sprintf("%.40s and %.40s in %s", kept, cell, joinName)
			*kept = source.Cell{Text: text, Doubt: source.DoubtConflict}
		}
	}
}

// countUnmatchedPatients counts patients and not keys, of which one patient may have any number.
func countUnmatchedPatients(tables []*joinedTable) int {
	unmatchedIDs := map[string]struct{}{}
	for _, isMatched := range []bool{false, true} {
		for _, table := range tables {
			for _, row := range table.rows {
				if row.isMatched.Load() != isMatched {
					continue
				} else if isMatched {
					delete(unmatchedIDs, row.patientID)
				} else {
					unmatchedIDs[row.patientID] = struct{}{}
				}
			}
		}
		if len(unmatchedIDs) == 0 {
			break
		}
	}
	return len(unmatchedIDs)
}

// matchJoins finds the current record's row in each joined file.
func (r *recordEncoder) matchJoins() {
	r.keyIssue = Issue{}
	clear(r.matches)
	for index, key := range r.joinKeys {
		joined := r.files[index+1].joined
		if joined == nil {
			continue
		}
		value := r.parseKeyField(key)
		patientID := value
		if key != r.patient {
			patientID = ""
			if r.patient != nil && r.patient.fileIndex <= index {
				patientID = r.parseKeyField(r.patient)
			}
		}
		match := joined.findRow(hashKey(patientID, value))
		if match == nil && patientID != "" && !joined.hasPatientIDs {
			match = joined.findRow(hashKey("", value))
		}
		r.matches[index] = match
	}
}

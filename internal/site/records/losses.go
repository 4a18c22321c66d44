package records

import (
	"maps"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

// Losses measures how much of an export the schema and the mapping failed to read. One patient adds
// at most 1 to each count of patients.
type Losses struct {
	// PatientCount includes the UnusablePatientCount patients who have no usable row.
	PatientCount, UnusablePatientCount int
	// InformativePatientCount is the number of patients who have a row with a label and another value.
	InformativePatientCount int
	// RecordCount includes the UnidentifiedRecordCount records that were malformed or lacked a patient
	// ID. One patient can add any number to both, so they must not decide whether a fit runs.
	RecordCount, UnidentifiedRecordCount int
	// SkippedPatientCount is the number of patients in the files that ReadUsableFiles skipped.
	SkippedPatientCount int
	// SharedImagePatientCount is a lower bound on the patients who have the image of another; see reportSharedImages.
	SharedImagePatientCount int
	// Split counts the people who may have several FHIR patient IDs, and Replaced those with IssueAmbiguousRevision.
	Split, Replaced IdentityLosses
	// Columns omits the image, and the columns that the mapping declares absent.
	Columns []ColumnLosses
	Joins   []JoinLosses
}

// ColumnLosses counts patients by their cells in one column.
type ColumnLosses struct {
	Name string
	// FirstRowMisreadCount counts the patients whose first row has a lost or altered cell.
	FirstRowMisreadCount int
	// A patient who has a cell that is not blank is in one of these, by the first such cell. An erased
	// cell is a number that the grid rounds to 0.
	ReadCount, MisreadCount, ErasedCount int
}

// JoinLosses describes how well the keys of a joined file match the records.
type JoinLosses struct {
	Name                string
	MatchedPatientCount int
	// UnmatchedPatientCount counts the patients of the joined file whose keys no record has. It is 0
	// unless that file HasPatientIDs.
	UnmatchedPatientCount int
	HasPatientIDs         bool
}

// columnSet is a set of column indexes.
type columnSet [schema.MaxColumnCount / 64]uint64

func (s *columnSet) addColumn(index int) { s[index/64] |= 1 << (index % 64) }

func (s *columnSet) hasColumn(index int) bool { return s[index/64]>>(index%64)&1 == 1 }

// recordFlags describes a record, or all records of a row.
type recordFlags struct {
	misreadColumns, erasedColumns columnSet
	matchedJoins                  joinSet
}

// expectsIssue reports whether a cell with this issue was read as the mapping intends. A label's
// default is meant for blank cells: on an unknown spelling, it would assign the wrong class.
func (r ColumnMapping) expectsIssue(kind IssueKind, isLabel bool) bool {
	switch kind {
	case IssueCensored, IssueLimitOffGrid, IssueUnknownTimeZone, IssueAssumedDecimal, IssueIgnoredUnit,
		IssueOverriddenUnit:
		return true
	case IssueUndeclaredUnit, IssueAmbiguousUnit, IssueAmbiguousBoolean:
		return false
	case IssueOutOfRange, IssueRoundedToZero:
		return r.OutOfRange != ""
	}
	return r.Default != "" && !isLabel
}

// lossCounter accumulates Losses.
type lossCounter struct {
	wellFormedRecordCount int
	// A record with an unreadable image or a rounded join key is counted by its patient's ID, if the input has IDs.
	imagelessPatientIDs     map[string]struct{}
	anonymousImagelessCount int
	// flagsByRow omits the rows that have no misread or erased cell.
	flagsByRow     map[int]recordFlags
	joinsByPatient []joinSet
}

func (c *lossCounter) addBlock(block *encodedBlock) {
	c.wellFormedRecordCount += len(block.lines)
	for _, record := range block.imagelessRecords {
		if block.patientIDs == nil {
			c.anonymousImagelessCount++
		} else if block.patientIDs[record] != "" { // Counting "" would let one patient add 2.
			c.imagelessPatientIDs[strings.Clone(block.patientIDs[record])] = struct{}{}
		}
	}
}

func (c *lossCounter) addRecord(row int, patient uint32, flags recordFlags) {
	if int(patient) == len(c.joinsByPatient) {
		c.joinsByPatient = append(c.joinsByPatient, 0)
	}
	c.joinsByPatient[patient] |= flags.matchedJoins
	if flags.misreadColumns == (columnSet{}) && flags.erasedColumns == (columnSet{}) {
		return
	}
	earlier := c.flagsByRow[row]
	for index := range flags.misreadColumns {
		flags.misreadColumns[index] |= earlier.misreadColumns[index]
		flags.erasedColumns[index] |= earlier.erasedColumns[index]
	}
	c.flagsByRow[row] = flags
}

// countLosses reads data before default values are applied and unusable rows are removed.
func (c *lossCounter) countLosses(
	data *dataset.Dataset, encoders []*cellEncoder, joins joinCache, issues issueLog,
) Losses {
	for _, id := range data.PatientIDs {
		delete(c.imagelessPatientIDs, id)
	}
	losses := Losses{
		PatientCount:            data.PatientCount + len(c.imagelessPatientIDs) + c.anonymousImagelessCount,
		InformativePatientCount: countInformativePatients(data, encoders),
		RecordCount:             c.wellFormedRecordCount,
		Columns:                 c.countColumnLosses(data, encoders),
		Joins:                   c.countJoinLosses(joins),
	}
	for key, issue := range issues {
		// A malformed record that names a column is one of a joined file.
		if key == (issueKey{kind: IssueMalformedRecord}) {
			losses.RecordCount += issue.Count
			losses.UnidentifiedRecordCount += issue.Count
		} else if key.kind == IssueNoPatientID {
			losses.UnidentifiedRecordCount += issue.Count
		}
	}
	return losses
}

func countInformativePatients(data *dataset.Dataset, encoders []*cellEncoder) (count int) {
	labelIndex := data.Schema.LabelIndex()
	label := encoders[labelIndex]
	isInformative := make([]bool, data.PatientCount)
	for row, patient := range data.Patients {
		if data.Labels()[row] == label.missingCode && label.defaultCode == label.missingCode {
			continue
		}
		for index := 0; index < len(encoders) && !isInformative[patient]; index++ {
			isImage := encoders[index].column.Type == schema.TypeImage
			if isImage || (index != labelIndex && data.Columns[index][row] != encoders[index].missingCode) {
				isInformative[patient] = true
				count++
			}
		}
	}
	return count
}

func (c *lossCounter) countColumnLosses(data *dataset.Dataset, encoders []*cellEncoder) (columns []ColumnLosses) {
	var indexes []int
	for index, encoder := range encoders {
		if encoder.column.Type != schema.TypeImage && !encoder.rule.Absent {
			indexes = append(indexes, index)
			columns = append(columns, ColumnLosses{Name: encoder.column.Name})
		}
	}
	countedColumns := make([]columnSet, data.PatientCount)
	nextPatient := uint32(0)
	for row, patient := range data.Patients {
		isFirstRow := patient == nextPatient // Patients are numbered in the order of their first rows.
		if isFirstRow {
			nextPatient++
		}
		flags := c.flagsByRow[row]
		for position, index := range indexes {
			column := &columns[position]
			switch {
			case countedColumns[patient].hasColumn(index):
				continue
			case flags.misreadColumns.hasColumn(index):
				column.MisreadCount++
				if isFirstRow {
					column.FirstRowMisreadCount++
				}
			case flags.erasedColumns.hasColumn(index):
				column.ErasedCount++
			case data.Columns[index][row] != encoders[index].missingCode:
				column.ReadCount++
			default:
				continue
			}
			countedColumns[patient].addColumn(index)
		}
	}
	return columns
}

// countJoinLosses describes each join once, although input files with different headers load it separately.
func (c *lossCounter) countJoinLosses(joins joinCache) (losses []JoinLosses) {
	tablesByJoin := map[int][]*joinedTable{}
	for _, table := range joins {
		tablesByJoin[table.joinIndex] = append(tablesByJoin[table.joinIndex], table)
	}
	for _, index := range slices.Sorted(maps.Keys(tablesByJoin)) {
		tables := tablesByJoin[index]
		lacksPatientIDs := func(table *joinedTable) bool { return !table.hasPatientIDs }
		join := JoinLosses{Name: tables[0].name, HasPatientIDs: !slices.ContainsFunc(tables, lacksPatientIDs)}
		if join.HasPatientIDs {
			join.UnmatchedPatientCount = countUnmatchedPatients(tables)
		}
		for _, matchedJoins := range c.joinsByPatient {
			join.MatchedPatientCount += int(matchedJoins >> index & 1)
		}
		losses = append(losses, join)
	}
	return losses
}

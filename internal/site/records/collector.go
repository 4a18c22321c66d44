package records

import (
	"slices"
	"sort"
	"strings"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

type groupKey struct {
	patient uint32
	fields  string
}

// collector assembles encoded blocks, in file order, into a dataset. It is the only step that
// relates one record to another, and it relates only records of the same patient.
type collector struct {
	identities   identityChecker
	data         *dataset.Dataset
	encoders     []*cellEncoder
	issues       issueLog
	patientsByID map[string]uint32
	rowsByGroup  map[groupKey]int
	// lines holds the line of each row's first record.
	lines []int
	// imageKeys holds the result of computeImageKey for each row, if the schema has an image.
	imageKeys []string
	// ranks holds the rank of each cell's record, row by row, if records have ranks.
	ranks      []int32
	fileStarts []fileStart
	losses     lossCounter

	withdrawalLog withdrawalLog
	// consistentUnits holds the units that reportMixedUnits has accepted. Only the local report depends on it.
	consistentUnits map[issueKey][]statedUnit
	visits          visitIndex
	binaryKeys      binaryKeyChecker
	// firstUsagesByCode holds each code's first spelling, system and exactColumns. Only the local report depends on it.
	firstUsagesByCode map[string]codeUsage
}

// fileStart is the first row of one of several input files.
type fileStart struct {
	path string
	row  int
}

func newCollector(tableSchema *schema.Schema) *collector {
	return &collector{
		data:   &dataset.Dataset{Schema: tableSchema, Columns: make([][]byte, len(tableSchema.Columns))},
		issues: issueLog{}, patientsByID: map[string]uint32{}, rowsByGroup: map[groupKey]int{},
		consistentUnits: map[issueKey][]statedUnit{}, firstUsagesByCode: map[string]codeUsage{},
		binaryKeys: binaryKeyChecker{historiesByClass: map[keyClass]*keyHistory{}},
		identities: identityChecker{
			historiesByPatient: map[string]*entryHistory{}, laterSubjects: map[packedSubject]struct{}{},
			replacedPatientIDs: map[string]struct{}{}, onlyEntriesByPatient: map[string]*packedEntry{},
		},
		withdrawalLog: withdrawalLog{
			indexesByTestCode: map[string]int32{}, indexesByFieldCodes: map[string]int32{},
			valueTextsByPosition: map[int]string{},
		},
		visits: visitIndex{rowsByAlias: map[visitAlias]int32{}},
		losses: lossCounter{flagsByRow: map[int]recordFlags{}, imagelessPatientIDs: map[string]struct{}{}},
	}
}

func (c *collector) startFile(path string) {
	c.fileStarts = append(c.fileStarts, fileStart{path, c.data.RowCount()})
}

// findFile returns the file in which row starts, or "" if there is only one.
func (c *collector) findFile(row int) string {
	count := sort.Search(len(c.fileStarts), func(index int) bool { return c.fileStarts[index].row > row })
	if count > 0 {
		return c.fileStarts[count-1].path
	}
	return ""
}

// prepareColumns reserves memory for rowCount further rows.
func (c *collector) prepareColumns(encoders []*cellEncoder, rowCount int) {
	c.encoders = encoders
	c.withdrawalLog.fieldColumns = listFieldColumns(encoders)
	for index, encoder := range encoders {
		c.data.Columns[index] = slices.Grow(c.data.Columns[index], rowCount*encoder.column.CellSize())
	}
}

func (c *collector) addBlock(block *encodedBlock) {
	for _, subject := range block.subjects {
		c.identities.checkSubject(subject, c.findFile(c.data.RowCount()), block.issues)
	}
	c.reportBinaryKeys(block)
	for _, issue := range block.issues {
		issue.FirstFile = c.findFile(c.data.RowCount())
		c.issues.mergeIssue(issue)
	}
	c.reportCodeVariants(block)
	c.losses.addBlock(block)
	file := c.findFile(c.data.RowCount())
	for start := 0; start < len(block.lines); start++ {
		if block.groupKeys != nil {
			if !block.isSkipped[start] {
				c.mergeRecord(block, start)
			} else if block.results != nil && block.results[start].isWithdrawal {
				c.logResult(block, start, 0)
			}
			continue
		}
		end := start
		for end < len(block.lines) && !block.isSkipped[end] {
			end++
		}
		c.appendRecords(block, start, end)
		start = end
	}
	c.addUnitUsages(block, file)
}

func (c *collector) appendRecords(block *encodedBlock, start, end int) {
	for record := start; record < end; record++ {
		patient := c.findPatient(block, record)
		c.losses.addRecord(c.data.RowCount(), patient, block.flags[record])
		c.data.Patients = append(c.data.Patients, patient)
	}
	c.lines = append(c.lines, block.lines[start:end]...)
	if block.imageKeys != nil {
		c.imageKeys = append(c.imageKeys, block.imageKeys[start:end]...)
	}
	for index, codes := range block.columns {
		size := c.encoders[index].column.CellSize()
		c.data.Columns[index] = append(c.data.Columns[index], codes[start*size:end*size]...)
	}
}

// findPatient returns the index of a record's patient, whom it adds if necessary.
func (c *collector) findPatient(block *encodedBlock, record int) uint32 {
	if block.patientIDs != nil {
		if patient, exists := c.patientsByID[block.patientIDs[record]]; exists {
			if c.identities.hasAssumedID[patient] != block.hasAssumedID[record] {
				c.issues.mergeIssue(&Issue{
					Kind:      IssueAmbiguousPatientID,
					Count:     1,
					FirstLine: block.lines[record],
					FirstFile: c.findFile(c.data.RowCount()),
				})
			}
			return patient
		}
		c.identities.hasAssumedID = append(c.identities.hasAssumedID, block.hasAssumedID[record])
		id := strings.Clone(block.patientIDs[record]) // Releases the rest of the line.
		c.patientsByID[id], c.data.PatientIDs = uint32(c.data.PatientCount), append(c.data.PatientIDs, id)
	}
	c.data.PatientCount++
	return uint32(c.data.PatientCount - 1)
}

// assignRow returns the row of a record with key. That is c.data.RowCount() if the record starts a row.
func (c *collector) assignRow(key groupKey, block *encodedBlock, record int) int {
	if block.visits != nil && block.visits[record] != nil && key.fields != ungroupedKey {
		return c.assignVisitRow(key, block.visits[record], block.lines[record])
	}
	row, exists := c.rowsByGroup[key]
	if !exists || key.fields == ungroupedKey {
		row = c.data.RowCount()
		c.rowsByGroup[key] = row
	}
	return row
}

// mergeRecord keeps, for each column of the record's group, the earliest value that is not missing.
func (c *collector) mergeRecord(block *encodedBlock, record int) {
	key := groupKey{c.findPatient(block, record), block.groupKeys[record]}
	row := c.assignRow(key, block, record)
	if row == c.data.RowCount() {
		c.logResult(block, record, c.data.RowCount())
		c.appendRecords(block, record, record+1)
		for index := 0; block.ranks != nil && index < len(block.columns); index++ {
			c.ranks = append(c.ranks, block.ranks[record])
		}
		return
	}
	c.logResult(block, record, row)
	c.losses.addRecord(row, key.patient, block.flags[record])
	for index, encoder := range c.encoders {
		code := block.columns[index][record]
		cellIndex := row*len(c.encoders) + index
		if code == encoder.missingCode {
			continue
		}
		if c.data.Columns[index][row] == encoder.missingCode ||
			(block.ranks != nil && block.ranks[record] < c.ranks[cellIndex]) {
			c.data.Columns[index][row] = code
			if block.ranks != nil {
				c.ranks[cellIndex] = block.ranks[record]
			}
		}
	}
}

// finishDataset applies default values and removes unusable rows.
func (c *collector) finishDataset(joins joinCache) (*dataset.Dataset, *Report) {
	c.visits = visitIndex{} // Releases its memory.
	c.reportSplitUUIDs()
	c.applyWithdrawals()
	c.reportRemainingUnits()
	c.withdrawalLog = withdrawalLog{} // Releases its memory.
	losses := c.losses.countLosses(c.data, c.encoders, joins, c.issues)
	for _, table := range joins {
		table.reportFilledKeys(c.issues)
	}
	c.identities.checkJoinedSubjects(joins, c.patientsByID, c.issues)
	losses.Split = c.identities.countSplitPatients(c.patientsByID, c.issues)
	losses.Replaced = c.identities.countReplacedPatients(c.patientsByID)
	for _, column := range losses.Columns {
		if c.data.RowCount() > 0 && column == (ColumnLosses{Name: column.Name}) {
			c.issues.mergeIssue(&Issue{Kind: IssueEmptyColumn, Column: column.Name, Count: c.data.RowCount()})
		}
	}
	c.applyDefaultCodes()
	isKept := c.findUsableRows()
	losses.SharedImagePatientCount = c.reportSharedImages(isKept)
	c.data.KeepRows(isKept)
	losses.UnusablePatientCount = losses.PatientCount - c.data.PatientCount
	report := c.issues.buildReport()
	report.RowCount = c.data.RowCount()
	report.PatientCount = c.data.PatientCount
	report.Losses = losses
	return c.data, report
}

func (c *collector) applyDefaultCodes() {
	for index, encoder := range c.encoders {
		for row := 0; encoder.defaultCode != encoder.missingCode && row < c.data.RowCount(); row++ {
			if c.data.Columns[index][row] == encoder.missingCode {
				c.data.Columns[index][row] = encoder.defaultCode
			}
		}
	}
}

// findUsableRows reports the other rows.
func (c *collector) findUsableRows() []bool {
	tableSchema := c.data.Schema
	isKept := make([]bool, c.data.RowCount())
	hasRow := make([]bool, c.data.PatientCount)
	for row, label := range c.data.Labels() {
		switch patient := c.data.Patients[row]; {
		case int(label) == tableSchema.ClassCount():
			c.addRowIssue(IssueNoLabel, tableSchema.Label, row)
		case tableSchema.OneRowPerPatient && hasRow[patient]:
			c.addRowIssue(IssueRepeatedPatient, "", row)
		default:
			isKept[row] = true
			hasRow[patient] = true
		}
	}
	return isKept
}

func (c *collector) addRowIssue(kind IssueKind, column string, row int) {
	c.issues.mergeIssue(
		&Issue{Kind: kind, Column: column, Count: 1, FirstLine: c.lines[row], FirstFile: c.findFile(row)},
	)
}

package records

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

// collector assembles encoded blocks, in file order, into a dataset. It is the only step that relates one record to
// another. Those belong to one patient, except in ownerLog and removeRepeatedFile.
type collector struct {
	data      *dataset.Dataset
	columns   []*columnEncoder
	isGrouped bool
	// hasRanks is set if a later record may precede an earlier one, and hasWithdrawals if it may remove one.
	hasRanks, hasWithdrawals bool
	// hasLinkedImages is set if the images come from a manifest or a joined file.
	hasLinkedImages bool
	issues          issueLog
	joins           joinCache
	patientsByID    map[keyHash]uint32
	rowsByGroup     map[keyHash]int32
	joinsByPatient  []joinSet
	hasPeriodID     []bool
	// lines holds the line of each row's first record.
	lines     []int
	isOmitted []bool
	// statesByRow holds the state of each column, for the rows that have any.
	statesByRow map[int][]cellState
	// hasVariedOutcome holds the cells of outcomes whose records disagree.
	hasVariedOutcome map[cellPosition]bool
	// deferredTies holds the tied cells of the rows without a patient ID, in ascending order.
	deferredTies  []cellPosition
	hasSeededTies bool
	// ranks holds the rank of each cell's record, row by row.
	ranks       []int32
	fileStarts  []fileStart
	pathsByHash map[[sha256.Size]byte]string
	variants    map[variantKey]*variantLog
	owners      ownerLog
	withdrawals withdrawalLog
	stays       stayLog
	// steps is nil unless the table is a course's.
	steps *stepLog
	// samples holds the records in which restarts are sought.
	samples []sample
	// history is nil without derived columns.
	history  *historyLog
	rowLimit int
	// checkRecordCount is nil if records share rows, and once the input has been counted.
	checkRecordCount func(limit int) error
}

// fileStart is the first row of one of several input files, and the number of patients before it.
type fileStart struct {
	path, shardSet    string
	row, patientCount int
}

func newCollector(tableSchema *schema.Schema) *collector {
	return &collector{
		data:   &dataset.Dataset{Schema: tableSchema, Columns: make([][]byte, len(tableSchema.Columns))},
		issues: issueLog{}, joins: joinCache{}, patientsByID: map[keyHash]uint32{}, rowsByGroup: map[keyHash]int32{},
		statesByRow: map[int][]cellState{}, pathsByHash: map[[sha256.Size]byte]string{},
		variants: map[variantKey]*variantLog{}, hasVariedOutcome: map[cellPosition]bool{},
		stays:  stayLog{indexes: map[stayKey]int32{}},
		owners: ownerLog{patientIDsByRecordNumber: map[string]string{}, sharedNumbersByID: map[string]string{}},
	}
}

// findFile returns the file in which row starts, or "" if there is only one.
func (c *collector) findFile(row int) string {
	count := sort.Search(len(c.fileStarts), func(index int) bool { return c.fileStarts[index].row > row })
	if count > 0 {
		return c.fileStarts[count-1].path
	}
	return ""
}

// startFile reserves memory for rowCount further rows.
func (c *collector) startFile(encoder *fileEncoder, rowCount int) {
	if encoder.hasSiblings {
		path := encoder.files[0].origin.path
		c.fileStarts = append(c.fileStarts, fileStart{path, getShardSet(path), c.data.RowCount(), c.data.PatientCount})
	}
	c.columns, c.isGrouped = encoder.columns, encoder.mapping.isGrouped()
	c.stays.isDeclared = encoder.stayFields != nil && encoder.mapping.TimePer != ""
	c.stays.hasStartDates = c.columns[0].rule.stepTime != nil && c.columns[0].startDate != nil
	if c.steps != nil {
		c.steps.findsRestarts = encoder.findsRestarts
	}
	hasStatus := encoder.long != nil && encoder.long.status != nil
	c.hasRanks, c.hasWithdrawals = c.isGrouped && (hasStatus || encoder.order != nil), hasStatus && !encoder.isFHIR()
	for index, column := range c.columns {
		if column.column.Type == schema.TypeImage &&
			(column.value.fileIndex > 0 || encoder.files[0].origin.isManifest()) {
			c.hasLinkedImages = true
		}
		c.data.Columns[index] = slices.Grow(c.data.Columns[index], rowCount*column.column.CellSize())
	}
}

// removeRepeatedFile reports the last file if an earlier one has the same rows, in whatever format. One row does not
// count, because two patients may well be equal. Rows with a patient ID stay: they add no patient, and one more record
// in either file must not decide whether all others count twice.
func (c *collector) removeRepeatedFile() {
	start := c.fileStarts[len(c.fileStarts)-1]
	if c.isGrouped || c.data.RowCount()-start.row < 2 {
		return
	}
	hash := sha256.New()
	for index, column := range c.columns {
		hash.Write(c.data.Columns[index][start.row*column.column.CellSize():])
	}
	if c.data.PatientIDs != nil {
		_ = binary.Write(hash, binary.LittleEndian, c.data.Patients[start.row:]) // A hash never returns an error.
	}
	earlierPath, isRepeated := c.pathsByHash[[sha256.Size]byte(hash.Sum(nil))]
	if !isRepeated {
		c.pathsByHash[[sha256.Size]byte(hash.Sum(nil))] = start.path
		return
	}
	c.issues.addIssue(IssueRepeatedFile, "", 0, fmt.Sprintf("%s repeats %s", start.path, earlierPath))
	if c.data.PatientIDs != nil {
		return
	}
	for _, log := range c.variants {
		log.numbersByRow = log.numbersByRow[:min(len(log.numbersByRow), start.row)]
	}
	for index, column := range c.columns {
		c.data.Columns[index] = c.data.Columns[index][:start.row*column.column.CellSize()]
	}
	for row := start.row; row < c.data.RowCount(); row++ {
		delete(c.statesByRow, row)
	}
	c.data.Patients, c.lines, c.isOmitted = c.data.Patients[:start.row], c.lines[:start.row], c.isOmitted[:start.row]
	c.data.PatientCount, c.joinsByPatient = start.patientCount, c.joinsByPatient[:start.patientCount]
	c.deferredTies = slices.DeleteFunc(c.deferredTies, func(tie cellPosition) bool { return int(tie.row) >= start.row })
	c.owners.claims = slices.DeleteFunc(c.owners.claims, func(used claim) bool { return used.index >= start.row })
}

func (c *collector) addBlock(block *encodedBlock) {
	for _, issue := range block.issues {
		issue.FirstFile = c.findFile(c.data.RowCount())
		c.issues.mergeIssue(issue)
	}
	c.owners.addRecordNumbers(block.recordNumbers)
	claims, variants := block.claims, block.variants
	row, cellStart, patientID := 0, int32(0), ""
	for index := range block.records {
		record := &block.records[index]
		cells := block.cells[cellStart:record.cellEnd]
		cellStart = record.cellEnd
		if record.kind != recordContinuation {
			patientID = record.patientID
		}
		c.resolveTies(patientID, cells)
		if record.kind == recordWithdrawal {
			c.logWithdrawal(record, cells)
			continue
		}
		if record.kind != recordContinuation {
			row = c.assignRow(record)
		}
		if block.pixels != nil {
			size := len(block.pixels) / len(block.records)
			copy(c.data.Pixels()[row*size:], block.pixels[index*size:][:size])
		}
		if c.history != nil {
			c.logRecord(row, record, block.times[index], cells)
		}
		if c.steps != nil {
			c.logStep(row, block.steps[index])
		}
		if block.samples != nil && block.samples[index].series != 0 {
			c.samples = append(c.samples, block.samples[index])
			added := &c.samples[len(c.samples)-1]
			added.row, added.fileNumber = int32(row), int32(len(c.fileStarts))
		}
		for _, cell := range cells {
			c.mergeCell(row, record.rank, cell)
			if c.hasWithdrawals && c.columns[cell.column].rule.Codes != nil {
				c.withdrawals.results = append(c.withdrawals.results,
					loggedResult{int32(row), record.testIndex, record.rank, cell})
			}
		}
		if block.stays != nil {
			c.logStay(row, block, index)
		}
		for ; len(claims) > 0 && claims[0].index == index; claims = claims[1:] {
			c.addClaim(claims[0].ownership, row)
		}
		for ; len(variants) > 0 && variants[0].recordIndex <= index; variants = variants[1:] {
			if variants[0].recordIndex == index {
				c.addVariant(variants[0], row)
			}
		}
	}
}

// assignRow returns the row of record, which it adds if necessary, with its patient.
func (c *collector) assignRow(record *encodedRecord) int {
	patientKey := hashKey(record.patientID, "")
	patient, exists := c.patientsByID[patientKey]
	if !exists {
		patient = uint32(c.data.PatientCount)
		c.data.PatientCount++
		c.joinsByPatient, c.hasPeriodID = append(
			c.joinsByPatient,
			0,
		), append(
			c.hasPeriodID[:patient],
			record.hasPeriodID,
		)
		if record.patientID != "" {
			id := strings.Clone(record.patientID) // Releases the rest of the line.
			c.patientsByID[patientKey], c.data.PatientIDs = patient, append(c.data.PatientIDs, id)
		}
	}
	if c.hasPeriodID[patient] != record.hasPeriodID { // 1.001 and 1001 may be one person or two.
		c.owners.sharedNumbersByID[record.patientID] = record.patientID
	}
	c.joinsByPatient[patient] |= record.matchedJoins
	if c.isGrouped && record.groupKey != ungroupedKey {
		key := hashKey(record.patientID, record.groupKey)
		if row, exists := c.rowsByGroup[key]; exists {
			return int(row)
		}
		c.rowsByGroup[key] = int32(c.data.RowCount())
	}
	c.data.Patients, c.lines = append(c.data.Patients, patient), append(c.lines, record.line)
	c.isOmitted = append(c.isOmitted, record.kind == recordOmitted)
	for index, column := range c.columns {
		if column.column.Type == schema.TypeImage {
			c.data.Columns[index] = append(c.data.Columns[index], make([]byte, column.column.CellSize())...)
		} else {
			c.data.Columns[index] = append(c.data.Columns[index], column.missingCode)
		}
	}
	if c.hasRanks {
		c.ranks = append(c.ranks, make([]int32, len(c.columns))...)
	}
	return c.data.RowCount() - 1
}

// mergeCell keeps, for each column of a row, the earliest value that is not missing.
func (c *collector) mergeCell(row int, rank int32, cell encodedCell) {
	column := c.columns[cell.column]
	if cell.state != 0 {
		c.addState(row, column.index, cell.state)
	}
	if cell.code == column.missingCode || column.column.Type == schema.TypeImage {
		return
	}
	code := &c.data.Columns[cell.column][row]
	if *code != column.missingCode && *code != cell.code {
		if c.hasWithdrawals && column.rule.Codes == nil {
			c.addState(row, column.index, stateVaried)
		}
		if c.steps != nil {
			c.logStaticConflict(row, column, *code, cell.code)
		}
		if column.isOutcome && !column.column.IsNumeric() {
			c.hasVariedOutcome[cellPosition{int32(row), cell.column}] = true
		}
	}
	if c.hasRanks {
		if keptRank := &c.ranks[row*len(c.columns)+column.index]; *code == column.missingCode || rank < *keptRank {
			*code, *keptRank = cell.code, rank
		}
	} else if *code == column.missingCode {
		*code = cell.code
	}
}

func (c *collector) addState(row, columnIndex int, state cellState) {
	states := c.statesByRow[row]
	if states == nil {
		states = make([]cellState, len(c.columns))
		c.statesByRow[row] = states
	}
	states[columnIndex] |= state
}

func (c *collector) getState(row, columnIndex int) cellState {
	if states := c.statesByRow[row]; states != nil {
		return states[columnIndex]
	}
	return 0
}

// finishDataset omits what is doubtful, applies default values and removes unusable rows.
func (c *collector) finishDataset(options Options) (*dataset.Dataset, *Report) {
	c.resolveDeferredTies()
	c.applyWithdrawals()
	c.ranks, c.rowsByGroup, c.withdrawals.results = nil, nil, nil // Releases their memory.
	c.resolveStates()
	c.omitSharedKeys()
	if options.OmitsSharedImages && c.data.Schema.HasImages() {
		c.omitSharedImages()
	}
	c.omitOverlappingStays()
	c.omitRestartedPatients()
	c.deriveColumns()
	var isKept []bool
	if c.steps != nil {
		isKept = c.findUsableSteps()
	} else {
		isKept = c.findUsableRows()
	}
	losses := c.countLosses(isKept)
	if c.steps != nil {
		losses.Event = c.countEvents(isKept)
		c.mergeSteps(isKept)
	}
	for _, column := range c.columns {
		for row := 0; column.defaultCode != column.missingCode && row < c.data.RowCount(); row++ {
			c.data.Columns[column.index][row] = c.getCodeOrDefault(row, column)
		}
	}
	losses.Constraints = c.countConstraintLosses(isKept)
	c.data.KeepRows(isKept)
	report := c.issues.buildReport(max(len(c.fileStarts), 1))
	if c.steps != nil {
		report.DroppedRowCount += c.steps.lateStepCount
	}
	losses.UnusablePatientCount = losses.PatientCount - c.data.PatientCount
	report.RowCount, report.PatientCount, report.Losses = c.data.RowCount(), c.data.PatientCount, losses
	return c.data, report
}

func (c *collector) getCodeOrDefault(row int, column *columnEncoder) byte {
	code := c.data.Columns[column.index][row]
	if code == column.missingCode && code != column.defaultCode && c.getState(row, column.index)&stateLost == 0 {
		return column.defaultCode
	}
	return code
}

// resolveStates reduces each state to stateLost, stateAltered and stateErased. A lost outcome omits its row.
func (c *collector) resolveStates() {
	for _, row := range slices.Sorted(maps.Keys(c.statesByRow)) {
		for index, state := range c.statesByRow[row] {
			if state == 0 {
				continue
			}
			column, code := c.columns[index], &c.data.Columns[index][row*c.columns[index].column.CellSize()]
			if state&stateConflicting != 0 {
				*code, state = column.missingCode, state|stateLost
			} else if state&stateBlankEvent != 0 && *code == column.missingCode && column.defaultCode != *code {
				c.addRowIssue(IssueBlankEvent, column.column.Name, row, "")
				state |= stateLost
			}
			c.statesByRow[row][index] = state & (stateLost | stateAltered | stateErased)
			if column.isOutcome && state&stateLost != 0 {
				c.omitRow(row, IssueNoLabel, column.column.Name, "")
			}
		}
	}
}

// findUsableRows reports the other rows.
func (c *collector) findUsableRows() []bool {
	tableSchema := c.data.Schema
	isKept, hasRow := make([]bool, c.data.RowCount()), make([]bool, c.data.PatientCount)
	required := slices.DeleteFunc(slices.Clone(c.columns), func(column *columnEncoder) bool {
		return !column.isOutcome || column.defaultCode != column.missingCode
	})
	imageIndex := tableSchema.ImageIndex()
	for row, patient := range c.data.Patients {
		missingIndex := slices.IndexFunc(required, func(column *columnEncoder) bool {
			return c.data.Columns[column.index][row] == column.missingCode
		})
		switch {
		case c.isOmitted[row] || !c.isStep(row) || (imageIndex >= 0 && c.getState(row, imageIndex) != 0):
		case missingIndex >= 0:
			c.addRowIssue(IssueNoLabel, required[missingIndex].column.Name, row, "")
		case tableSchema.OneRowPerPatient && hasRow[patient]:
			c.addRowIssue(IssueRepeatedPatient, "", row, "")
		default:
			isKept[row], hasRow[patient] = true, true
		}
	}
	return isKept
}

func (c *collector) addRowIssue(kind IssueKind, column string, row int, example string) {
	c.issues.mergeIssue(&Issue{
		Kind: kind, Column: column, Count: 1, FirstLine: c.lines[row], FirstFile: c.findFile(row),
		Examples: []string{example},
	})
}

// groupRows returns a function that lists the rows of a patient in ascending order. The caller may reorder them.
func (c *collector) groupRows() func(patient int) []int32 {
	return groupIndexes(c.data.RowCount(), c.data.PatientCount, func(row int) uint32 { return c.data.Patients[row] })
}

// groupIndexes is a counting sort of the indexes below indexCount.
func groupIndexes(indexCount, groupCount int, getGroup func(index int) uint32) func(group int) []int32 {
	ends := make([]int, groupCount+1)
	for index := range indexCount {
		ends[getGroup(index)+1]++
	}
	for group := range groupCount {
		ends[group+1] += ends[group]
	}
	indexes, next := make([]int32, indexCount), slices.Clone(ends)
	for index := range indexCount {
		group := getGroup(index)
		indexes[next[group]] = int32(index)
		next[group]++
	}
	return func(group int) []int32 { return indexes[ends[group]:ends[group+1]] }
}

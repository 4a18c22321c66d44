package records

import (
	"math"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records/source"
)

// resultRecord describes a record of a long file that has a status field.
type resultRecord struct {
	testCode      string
	columnIndexes []int
	isWithdrawal  bool
	// hasValue is set for a value that is not missing, readable or not.
	hasValue bool
	// valueText is the text of that value if a column has the missing code for it.
	valueText string
	// position is the index of the record's first result in withdrawalLog.results. logResult sets it.
	position int
	// mayLackTimeOfDay is set for a withdrawal at local or UTC midnight, either of which may represent a date.
	mayLackTimeOfDay bool
}

func isMidnight(recordTime time.Time) bool { return recordTime.Hour() == 0 && recordTime.Minute() == 0 }

// describeResults returns nil for FHIR, in which only a copy with the same id withdraws an Observation.
func (e *blockEncoder) describeResults(block *source.Block, statuses []source.Cell) []resultRecord {
	if statuses == nil || e.files[0].Format == source.FormatFHIR {
		return nil
	}
	results := make([]resultRecord, len(statuses))
	for row, cell := range e.getCells(block, e.mapping.Long.Code) {
		code := normalizeCode(cell.String())
		results[row] = resultRecord{testCode: code, columnIndexes: e.columnsByCode[code]}
	}
	return results
}

// loggedResult is a candidate for one cell. testIndex is a value of withdrawalLog.indexesByTestCode.
type loggedResult struct {
	row, testIndex, rank int32
	columnIndex          uint16
	code                 byte
}

// buildMatchKey replaces the code, and reduces the rank to its minute by removing the status that computeRank subtracts.
func (r loggedResult) buildMatchKey(code byte) loggedResult {
	rank := r.rank + int32(source.StatusRetracted)
	r.rank, r.code = (rank&^(ranksPerMinute-1))/ranksPerMinute, code
	return r
}

// loggedRecord owns the next resultCount entries of withdrawalLog.results, which is at least 1.
// fieldCodesIndex is an index of withdrawalLog.fieldCodes.
type loggedRecord struct{ resultCount, fieldCodesIndex int32 }

// withdrawalKey keeps an ambiguous and an unambiguous withdrawal with one match key apart.
type withdrawalKey struct {
	matchKey    loggedResult
	isAmbiguous bool
	// valueText identifies a value that has the missing code. It is empty for any other.
	valueText string
}

// withdrawal is a record such as HL7's W or D. It adds no patient and no row, so result.row is resolved last.
type withdrawal struct {
	result                    loggedResult
	patientID, groupKey, file string
	// valueText is that of withdrawalKey.
	valueText string
	// precedingCount is the number of logged results before the record.
	line, precedingCount int
	isApplied            bool
	// isAmbiguous is set if the record identifies no result, so that its matches are only reported.
	isAmbiguous bool
}

// removesResult reports whether w, which may be nil, removes a matching result at position of withdrawalLog.results.
func (w *withdrawal) removesResult(position int) bool {
	return w != nil && !w.isAmbiguous && position < w.precedingCount &&
		w.result.buildMatchKey(w.result.code).rank != unknownMinute
}

// withdrawalLog holds every result, because a withdrawal may restore one that the withdrawn result displaced.
type withdrawalLog struct {
	results           []loggedResult
	withdrawals       []withdrawal
	indexesByTestCode map[string]int32
	records           []loggedRecord
	// Each distinct entry of fieldCodes holds a record's codes in fieldColumns, the columns that list no test code.
	fieldColumns        []int
	fieldCodes          []string
	indexesByFieldCodes map[string]int32
	// valueTextsByPosition holds the text of each entry of results that has a value, but the missing code.
	valueTextsByPosition map[int]string
	// unitUsages holds the units of results, which are compared after the withdrawals are applied.
	unitUsages []unitUsage
}

func (l *withdrawalLog) internTestCode(code string) int32 {
	index, exists := l.indexesByTestCode[code]
	if !exists {
		index = int32(len(l.indexesByTestCode))
		l.indexesByTestCode[strings.Clone(code)] = index
	}
	return index
}

// internFieldCodes returns the index in l.fieldCodes of the record's codes.
func (l *withdrawalLog) internFieldCodes(block *encodedBlock, record int) int32 {
	codes := make([]byte, 0, schema.MaxColumnCount)
	for _, columnIndex := range l.fieldColumns {
		codes = append(codes, block.columns[columnIndex][record])
	}
	index, exists := l.indexesByFieldCodes[string(codes)]
	if !exists {
		index = int32(len(l.fieldCodes))
		l.fieldCodes = append(l.fieldCodes, string(codes))
		l.indexesByFieldCodes[l.fieldCodes[index]] = index
	}
	return index
}

func listFieldColumns(encoders []*cellEncoder) (columnIndexes []int) {
	for index, encoder := range encoders {
		if len(encoder.rule.Codes) == 0 {
			columnIndexes = append(columnIndexes, index)
		}
	}
	return columnIndexes
}

// logResult logs a record that merges into row, or a withdrawal, for which row is unused.
func (c *collector) logResult(block *encodedBlock, record, row int) {
	if block.results == nil {
		return
	}
	log, described := &c.withdrawalLog, block.results[record]
	block.results[record].position = len(log.results)
	for _, index := range described.columnIndexes {
		result := loggedResult{
			row: int32(row), testIndex: log.internTestCode(described.testCode), rank: block.ranks[record],
			columnIndex: uint16(index), code: block.columns[index][record],
		}
		isMissing := result.code == c.encoders[index].missingCode
		valueText := ""
		if isMissing {
			valueText = described.valueText
		}
		if described.isWithdrawal {
			log.withdrawals = append(log.withdrawals, withdrawal{
				result: result, patientID: strings.Clone(block.patientIDs[record]), groupKey: block.groupKeys[record],
				file: c.findFile(c.data.RowCount()), line: block.lines[record], precedingCount: len(log.results),
				isAmbiguous: isMissing && (described.hasValue || described.mayLackTimeOfDay), valueText: valueText,
			})
		} else {
			if valueText != "" {
				log.valueTextsByPosition[len(log.results)] = valueText
			}
			log.results = append(log.results, result)
		}
	}
	if !described.isWithdrawal {
		fieldCodesIndex := log.internFieldCodes(block, record)
		log.records = append(log.records, loggedRecord{int32(len(described.columnIndexes)), fieldCodesIndex})
	}
}

// indexWithdrawals returns the last withdrawal for each key whose row exists.
func (c *collector) indexWithdrawals() map[withdrawalKey]*withdrawal {
	withdrawalsByKey := map[withdrawalKey]*withdrawal{}
	for _, record := range c.withdrawalLog.withdrawals {
		patient, hasPatient := c.patientsByID[record.patientID]
		row, hasRow := c.rowsByGroup[groupKey{patient, record.groupKey}]
		if hasPatient && hasRow {
			record.result.row = int32(row)
			matchKey := record.result.buildMatchKey(record.result.code)
			withdrawalsByKey[withdrawalKey{matchKey, record.isAmbiguous, ""}] = &record
			if record.valueText != "" {
				unambiguous := record
				unambiguous.isAmbiguous = false
				withdrawalsByKey[withdrawalKey{matchKey, false, record.valueText}] = &unambiguous
			}
		}
	}
	return withdrawalsByKey
}

// matchWithdrawal reports whether result is withdrawn, and adds an issue if it is or may be.
func (c *collector) matchWithdrawal(
	result loggedResult, valueText string, position int, withdrawalsByKey map[withdrawalKey]*withdrawal,
) bool {
	encoder := c.encoders[result.columnIndex]
	kind := IssueAmbiguousWithdrawal
	var match *withdrawal
	valueKey, missingKey := result.buildMatchKey(result.code), result.buildMatchKey(encoder.missingCode)
	for _, key := range []withdrawalKey{{valueKey, false, valueText}, {missingKey, false, ""}, {missingKey, true, ""}} {
		switch record := withdrawalsByKey[key]; {
		case record == nil:
		case record.removesResult(position):
			match, kind, record.isApplied = record, IssueWithdrawnResult, true
		case match == nil && !record.isApplied:
			match = record
		}
	}
	if match != nil {
		c.issues.mergeIssue(
			&Issue{Kind: kind, Column: encoder.column.Name, Count: 1, FirstLine: match.line, FirstFile: match.file},
		)
	}
	return kind == IssueWithdrawnResult
}

// withdrawResults takes the results of one record, which start at position of the log, and sets each withdrawn one
// and its cell to missing. It reports whether the record is withdrawn, which it is not if any of its values remains.
func (c *collector) withdrawResults(
	results []loggedResult, position int, withdrawalsByKey map[withdrawalKey]*withdrawal,
) bool {
	hasMatch, hasRemainingValue := false, false
	for index, result := range results {
		valueText := c.withdrawalLog.valueTextsByPosition[position+index]
		switch missingCode := c.encoders[result.columnIndex].missingCode; {
		case valueText != "":
			hasMatch = c.matchWithdrawal(result, valueText, position+index, withdrawalsByKey) || hasMatch
		case result.code == missingCode:
			key := withdrawalKey{matchKey: result.buildMatchKey(missingCode)}
			hasMatch = hasMatch || withdrawalsByKey[key].removesResult(position+index)
		case c.matchWithdrawal(result, "", position+index, withdrawalsByKey):
			hasMatch = true
			results[index].code, c.data.Columns[result.columnIndex][result.row] = missingCode, missingCode
		default:
			hasRemainingValue = true
		}
	}
	return hasMatch && !hasRemainingValue
}

// applyWithdrawals selects each cell that a withdrawn record may have supplied again, from the remaining records.
// A cell of fieldColumns keeps its value if none of them has one, because an export may state a label only once.
func (c *collector) applyWithdrawals() {
	withdrawalsByKey := c.indexWithdrawals()
	log := c.withdrawalLog
	if len(withdrawalsByKey) == 0 {
		return
	}
	isWithdrawn := make([]bool, len(log.records))
	position := 0
	for index, record := range log.records {
		results := log.results[position:][:record.resultCount]
		if isWithdrawn[index] = c.withdrawResults(results, position, withdrawalsByKey); isWithdrawn[index] {
			for _, columnIndex := range log.fieldColumns {
				c.ranks[int(results[0].row)*len(c.encoders)+columnIndex] = math.MaxInt32
			}
		}
		position += len(results)
	}
	for _, result := range log.results {
		c.mergeResult(result)
	}
	position = 0
	for index, record := range log.records {
		field := log.results[position] // It has the record's row and rank.
		position += int(record.resultCount)
		if isWithdrawn[index] {
			continue
		}
		for offset, columnIndex := range log.fieldColumns {
			field.columnIndex, field.code = uint16(columnIndex), log.fieldCodes[record.fieldCodesIndex][offset]
			c.mergeResult(field)
		}
	}
}

// mergeResult writes a result that is not missing to its cell, if the cell is missing or has a later rank.
func (c *collector) mergeResult(result loggedResult) {
	missingCode := c.encoders[result.columnIndex].missingCode
	code := &c.data.Columns[result.columnIndex][result.row]
	rank := &c.ranks[int(result.row)*len(c.encoders)+int(result.columnIndex)]
	if result.code != missingCode && (*code == missingCode || result.rank < *rank) {
		*code, *rank = result.code, result.rank
	}
}

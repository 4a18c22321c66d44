package records

import (
	"strings"
	"time"

	"cirrus.example/cirrus/internal/site/records/source"
)

// resultRecord describes a record of a long file that has a status field.
type resultRecord struct {
	testCode      string
	columnIndexes []int
	isWithdrawal  bool
	// hasValue is set for a value that is not missing, readable or not.
	hasValue bool
	// mayLackTimeOfDay is set for a withdrawal at midnight, which is also how a date is parsed.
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

// withdrawal is a record such as HL7's W or D. It adds no patient and no row, so result.row is resolved last.
type withdrawal struct {
	result                    loggedResult
	patientID, groupKey, file string
	// precedingCount is the number of logged results before the record.
	line, precedingCount int
	isApplied            bool
	// isAmbiguous is set if the record identifies no result, so that its matches are only reported.
	isAmbiguous bool
}

// withdrawalLog holds every result, because a withdrawal may restore one that the withdrawn result displaced.
type withdrawalLog struct {
	results           []loggedResult
	withdrawals       []withdrawal
	indexesByTestCode map[string]int32
}

func (l *withdrawalLog) internTestCode(code string) int32 {
	index, exists := l.indexesByTestCode[code]
	if !exists {
		index = int32(len(l.indexesByTestCode))
		l.indexesByTestCode[strings.Clone(code)] = index
	}
	return index
}

// logResult logs a record that merges into row, or a withdrawal, for which row is unused.
func (c *collector) logResult(block *encodedBlock, record, row int) {
	if block.results == nil {
		return
	}
	log, described := &c.withdrawalLog, block.results[record]
	for _, index := range described.columnIndexes {
		result := loggedResult{
			row: int32(row), testIndex: log.internTestCode(described.testCode), rank: block.ranks[record],
			columnIndex: uint16(index), code: block.columns[index][record],
		}
		isMissing := result.code == c.encoders[index].missingCode
		if described.isWithdrawal {
			log.withdrawals = append(log.withdrawals, withdrawal{
				result: result, patientID: strings.Clone(block.patientIDs[record]), groupKey: block.groupKeys[record],
				file: c.findFile(c.data.RowCount()), line: block.lines[record], precedingCount: len(log.results),
				isAmbiguous: isMissing && (described.hasValue || described.mayLackTimeOfDay),
			})
		} else if !isMissing {
			log.results = append(log.results, result)
		}
	}
}

// indexWithdrawals returns the last withdrawal for each match key whose row exists, preferring an unambiguous one.
func (c *collector) indexWithdrawals() map[loggedResult]*withdrawal {
	withdrawalsByKey := map[loggedResult]*withdrawal{}
	for _, record := range c.withdrawalLog.withdrawals {
		patient, hasPatient := c.patientsByID[record.patientID]
		row, hasRow := c.rowsByGroup[groupKey{patient, record.groupKey}]
		if hasPatient && hasRow {
			record.result.row = int32(row)
			key := record.result.buildMatchKey(record.result.code)
			if earlier := withdrawalsByKey[key]; earlier == nil || earlier.isAmbiguous || !record.isAmbiguous {
				withdrawalsByKey[key] = &record
			}
		}
	}
	return withdrawalsByKey
}

// matchWithdrawal reports whether result is withdrawn, and adds an issue if it is or may be.
func (c *collector) matchWithdrawal(
	result loggedResult, position int, withdrawalsByKey map[loggedResult]*withdrawal,
) bool {
	encoder := c.encoders[result.columnIndex]
	kind := IssueAmbiguousWithdrawal
	var match *withdrawal
	for _, code := range []byte{result.code, encoder.missingCode} {
		key := result.buildMatchKey(code)
		switch record := withdrawalsByKey[key]; {
		case record == nil:
		case position < record.precedingCount && key.rank != unknownMinute && !record.isAmbiguous:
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

// applyWithdrawals selects each cell that has a withdrawn result again, from its remaining results.
func (c *collector) applyWithdrawals() {
	withdrawalsByKey := c.indexWithdrawals()
	results := c.withdrawalLog.results
	c.withdrawalLog = withdrawalLog{}
	if len(withdrawalsByKey) == 0 {
		return
	}
	remaining := results[:0]
	for position, result := range results {
		if c.matchWithdrawal(result, position, withdrawalsByKey) {
			c.data.Columns[result.columnIndex][result.row] = c.encoders[result.columnIndex].missingCode
		} else {
			remaining = append(remaining, result)
		}
	}
	for _, result := range remaining {
		code := &c.data.Columns[result.columnIndex][result.row]
		rank := &c.ranks[int(result.row)*len(c.encoders)+int(result.columnIndex)]
		if *code == c.encoders[result.columnIndex].missingCode || result.rank < *rank {
			*code, *rank = result.code, result.rank
		}
	}
}

package records

import (
	"cirrus.example/cirrus/internal/site/records/source"
)

// loggedResult is a candidate for one cell.
type loggedResult struct {
	row, testIndex, rank int32
	encodedCell
}

// matchKey identifies the results of one row, column, test and minute.
type matchKey struct {
	cellPosition
	testIndex, minute int32
}

type cellPosition struct {
	row    int32
	column byte
}

// getMatchKey removes the status that computeRank subtracts.
func (r loggedResult) getMatchKey() matchKey {
	minute := (r.rank + int32(source.StatusRetracted)) &^ (ranksPerMinute - 1)
	return matchKey{cellPosition{r.row, r.column}, r.testIndex, minute}
}

// withdrawal is a record such as HL7's W or D. It adds no patient and no row, so its row is resolved last.
type withdrawal struct {
	loggedResult
	group keyHash
	file  string
	// precedingCount is the number of logged results before the record.
	line, precedingCount int
}

// withdrawalLog holds every result, because a withdrawal may restore one that the withdrawn result displaced.
type withdrawalLog struct {
	results     []loggedResult
	withdrawals []withdrawal
	// lastByKey holds the precedingCount of each key's last withdrawal.
	lastByKey map[matchKey]int
}

func (l *withdrawalLog) isWithdrawn(logged result) bool {
	return logged.precedingCount < l.lastByKey[logged.getMatchKey()]
}

func (c *collector) logWithdrawal(record *encodedRecord, cells []encodedCell) {
	for _, cell := range cells {
		c.withdrawals.withdrawals = append(c.withdrawals.withdrawals, withdrawal{
			loggedResult{0, record.testIndex, record.rank, cell}, hashKey(record.patientID, record.groupKey),
			c.findFile(c.data.RowCount()), record.line, len(c.withdrawals.results),
		})
	}
}

// applyWithdrawals removes the earlier results that have the matchKey of a withdrawal, and selects each affected cell
// again. A withdrawal without any omits the cell if it may mean a remaining result: one with its value, or any if it
// has none.
func (c *collector) applyWithdrawals() {
	lastByKey, isAffected := map[matchKey]int{}, map[cellPosition]bool{}
	c.withdrawals.lastByKey = lastByKey
	var withdrawals []withdrawal
	for _, record := range c.withdrawals.withdrawals {
		if row, hasRow := c.rowsByGroup[record.group]; hasRow {
			record.row = row
			withdrawals = append(withdrawals, record)
			lastByKey[record.getMatchKey()], isAffected[cellPosition{row, record.column}] = record.precedingCount, true
			c.data.Columns[record.column][row] = c.columns[record.column].missingCode
			delete(c.hasVariedOutcome, cellPosition{row, record.column})
			if states := c.statesByRow[int(row)]; states != nil {
				states[record.column] &= stateConflicting
			}
		}
	}
	if withdrawals == nil {
		return
	}
	isApplied, isRemaining := map[matchKey]bool{}, map[loggedResult]bool{}
	for position, result := range c.withdrawals.results {
		key := result.getMatchKey()
		if !isAffected[key.cellPosition] {
			continue
		} else if position < lastByKey[key] {
			isApplied[key] = true
			continue
		}
		c.mergeCell(int(result.row), result.rank, result.encodedCell)
		if missingCode := c.columns[result.column].missingCode; result.code != missingCode {
			isRemaining[result.describeValue(result.code)], isRemaining[result.describeValue(missingCode)] = true, true
		}
	}
	for _, record := range withdrawals {
		kind, name := IssueWithdrawnResult, c.columns[record.column].column.Name
		if isApplied[record.getMatchKey()] {
			c.omitVariedFields(int(record.row))
		} else if kind = IssueAmbiguousWithdrawal; isRemaining[record.describeValue(record.code)] {
			c.addState(int(record.row), int(record.column), stateConflicting)
		} else {
			continue
		}
		c.issues.mergeIssue(&Issue{
			Kind: kind, Column: name, Count: 1, FirstLine: record.line, FirstFile: record.file,
		})
	}
}

// describeValue identifies the results of r's row, column and test that have code, at any time.
func (r loggedResult) describeValue(code byte) loggedResult {
	return loggedResult{row: r.row, testIndex: r.testIndex, encodedCell: encodedCell{column: r.column, code: code}}
}

// omitVariedFields omits the cells of row that a withdrawn record may have supplied against another record.
func (c *collector) omitVariedFields(row int) {
	for index, state := range c.statesByRow[row] {
		if state&(stateVaried|stateConflicting) == stateVaried {
			c.addState(row, index, stateConflicting)
			c.addRowIssue(IssueAmbiguousWithdrawal, c.columns[index].column.Name, row, "")
		}
	}
}

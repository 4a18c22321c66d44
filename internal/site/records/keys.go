package records

import (
	"math"
	"strconv"
	"time"

	"cirrus.example/cirrus/internal/site/records/source"
)

const (
	// ranksPerMinute leaves room in a rank for the status of a result. It must be a power of 2.
	ranksPerMinute = 4
	// unknownMinute orders a record without a time after all others.
	unknownMinute = math.MaxInt32/ranksPerMinute - 1
	// ungroupedKey is the group key of a record that merges with no other.
	ungroupedKey = "\x01"
)

// encodeKeys finds the patient of each record and, if records merge, its group and its rank in it.
func (e *blockEncoder) encodeKeys(block *source.Block, encoded *encodedBlock) {
	for row, cell := range e.getCells(block, e.mapping.PatientID) {
		file := e.getPatientFile(encoded, row)
		encoded.patientIDs = append(encoded.patientIDs, e.parsePatientID(cell, file))
		encoded.hasAssumedID = append(encoded.hasAssumedID, e.hasUndeclaredPeriod(cell.String()))
		if encoded.patientIDs[row] == "" {
			encoded.skipRow(row, IssueNoPatientID, e.mapping.PatientID, "")
		}
		if isMisencoded(cell, file) {
			encoded.issues.addIssue(IssueInvalidEncoding, e.mapping.PatientID, block.Lines[row], "")
		}
	}
	if !e.mapping.isGrouped() {
		return
	}
	times := make([]time.Time, len(block.Lines))
	for row, cell := range e.getCells(block, e.mapping.OrderBy) {
		var issue IssueKind
		times[row], issue = e.dates.parseDate(cell, e.getCellFile(encoded, e.mapping.OrderBy, row))
		if issue != "" {
			encoded.issues.addIssue(issue, e.mapping.OrderBy, block.Lines[row], cell.String())
		}
	}
	for row := range times {
		encoded.groupKeys = append(encoded.groupKeys, e.buildGroupKey(block, row, times[row], encoded.issues))
	}
	encoded.visits = e.describeVisits(block, times)
	var statuses []source.Cell
	if e.mapping.Long != nil {
		statuses = e.getCells(block, e.mapping.Long.Status)
	}
	if statuses == nil && e.mapping.OrderBy == "" {
		return
	}
	encoded.results = e.describeResults(block, statuses)
	for row := range times {
		status := source.StatusFinal
		if statuses != nil {
			status = e.parseStatus(statuses[row])
		}
		if status == source.StatusRetracted {
			encoded.isSkipped[row] = true
			if encoded.results != nil {
				encoded.results[row].isWithdrawal = !source.IsCancellation(cleanText(statuses[row].String()))
				encoded.results[row].mayLackTimeOfDay = isMidnight(times[row]) || isMidnight(times[row].UTC())
			}
		}
		encoded.ranks = append(encoded.ranks, computeRank(times[row], status))
	}
}

// buildGroupKey never takes a blank for a visit, which would merge the results of many years. It falls
// back to the record's day, then to the other fields, then to a row of its own.
func (e *blockEncoder) buildGroupKey(block *source.Block, row int, recordTime time.Time, issues issueLog) (key string) {
	hasBlank := false
	hasOtherKey := false
	for _, name := range e.mapping.GroupBy {
		if name == e.mapping.PatientID {
			continue
		}
		part := e.parseKey(e.getCells(block, name)[row])
		if encounter := block.GetEncounter(name, row); encounter != nil && encounter.IsContained && part != "" {
			key += part + "\x00" // The local id stays in the key, so GetKey can only split a group.
			part = encounter.GetKey()
		}
		key += part + "\x00"
		if part == "" {
			hasBlank = true
			issues.addIssue(IssueBlankGroupKey, name, block.Lines[row], "")
		} else {
			hasOtherKey = true
		}
	}
	switch {
	case hasBlank && !recordTime.IsZero():
		return key + strconv.Itoa(countDays(time.Time{}, recordTime))
	case hasBlank && !hasOtherKey:
		return ungroupedKey
	}
	return key
}

// computeRank orders results by time, and those of one minute from corrected to preliminary.
func computeRank(recordTime time.Time, status source.Status) int32 {
	minute := int64(unknownMinute)
	if !recordTime.IsZero() {
		minute = max(min(recordTime.Unix()/60, unknownMinute), -unknownMinute)
	}
	return int32(minute)*ranksPerMinute - int32(status)
}

package records

import (
	"hash/maphash"
	"math"
	"slices"
	"strconv"
	"strings"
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
	// omittedKey is the group key of a patient's omitted records.
	omittedKey = "\x02"
)

// parsedTime is the result of parseDate for cell in the file origin.
type parsedTime struct {
	time.Time
	issue  IssueKind
	cell   source.Cell
	origin *origin
	// isDateOnly is set if the cell has no time of day.
	isDateOnly bool
	// key caches the result of parseStepKey.
	key string
}

// parseOrder returns the current record's order_by time.
func (r *recordEncoder) parseOrder() *parsedTime {
	if r.order == nil {
		return &r.lastTime
	}
	if cell, file := r.getCell(r.order), r.getOrigin(r.order); *cell != r.lastTime.cell || file != r.lastTime.origin {
		r.lastTime.cell, r.lastTime.origin = *cell, file
		r.lastTime.Time, r.lastTime.issue = r.dates.parseDate(*cell, file.format)
		r.lastTime.isDateOnly = r.hasTimes && r.dates.isDateOnly(cell, r.lastTime.Time)
		r.lastTime.Time = r.dates.applyZone(r.lastTime.Time)
	}
	return &r.lastTime
}

// parseKeyField is parseKey for the current record. It keeps the first issue in keyIssue.
func (r *recordEncoder) parseKeyField(located *field) string {
	key, kind := r.parseKey(located.name, r.getCell(located), r.getOrigin(located))
	if kind != "" && r.keyIssue.Kind == "" {
		r.keyIssue = Issue{Kind: kind, Column: located.name, Examples: []string{r.getCell(located).String()}}
	}
	return key
}

// encodeKeys finds the patient of record and, if records merge, its group. It reports whether it has a patient.
func (r *recordEncoder) encodeKeys(record *encodedRecord, orderTime time.Time) bool {
	if r.patient != nil {
		if record.patientID = r.parseKeyField(r.patient); record.patientID == "" {
			hasValue := func(cells []source.Cell) bool { return !isMissingCell(cells[r.row]) }
			if !slices.ContainsFunc(r.block.Columns, hasValue) {
				r.addIssue(IssueIgnoredResource, "", "no value in a field that is read")
				return false
			} else if r.mayBeTotals() {
				r.addIssue(IssueTotalsRow, r.patient.name, "")
				return false
			} else if r.keyIssue.Kind == IssueInvalidEncoding {
				r.addIssue(IssueInvalidEncoding, r.patient.name, "")
			}
			r.addIssue(IssueNoPatientID, r.patient.name, r.getCell(r.patient).String())
			return false
		}
		cell := r.getCell(r.patient)
		record.hasPeriodID = r.mapping.Decimal == "" && (cell.Number != math.Trunc(cell.Number) ||
			(strings.Contains(cell.Text, ".") && strings.Replace(cleanText(cell.Text), ".", "", 1) == record.patientID))
	}
	record.groupKey = r.buildGroupKey(orderTime)
	if issue := r.keyIssue; issue.Kind != "" {
		record.kind, record.groupKey = recordOmitted, omittedKey
		if issue.Kind != IssueUnknownVisit {
			issue.Kind = IssueUnreadableKey
		}
		r.addIssue(issue.Kind, issue.Column, issue.Examples[0])
	}
	return true
}

// mayBeTotals reports whether the current record, which has no patient ID, has no label either.
func (r *recordEncoder) mayBeTotals() bool {
	return r.long == nil && r.keyIssue.Kind == "" &&
		!slices.ContainsFunc(r.fieldColumns, func(column *columnEncoder) bool {
			return column.column.Name == r.schema.Label && column.isReadable(r.getCell(column.value))
		})
}

// buildGroupKey never takes a blank for a visit, which would merge the results of many years. It falls
// back to the record's day, then to the other fields, then to a row of its own.
func (r *recordEncoder) buildGroupKey(orderTime time.Time) (key string) {
	blankCount := 0
	for index, located := range r.groupKeys {
		part, isDate := r.parseStepKey(located)
		if !isDate {
			part = r.parseKeyField(located)
		}
		if index > 0 {
			key += "\x00"
		}
		if key += part; part == "" && r.keyIssue.Kind == "" {
			blankCount++
			// A course reports a blank time or stay itself, unless the record needs none.
			if time := r.columns[0]; time.rule.stepTime == nil || (located != time.value && located != r.timePeriod) {
				r.addIssue(IssueBlankGroupKey, located.name, "")
			}
		}
	}
	switch {
	case blankCount > 0 && !orderTime.IsZero():
		return key + "\x00" + strconv.Itoa(countDays(time.Time{}, orderTime))
	case blankCount > 0 && blankCount == len(r.groupKeys):
		return ungroupedKey
	}
	return key
}

// computeRank orders results by time, and those of one minute from corrected to preliminary.
func computeRank(orderTime time.Time, status source.Status) int32 {
	minute := int64(unknownMinute)
	if !orderTime.IsZero() {
		minute = max(min(orderTime.Unix()/60, unknownMinute), -unknownMinute)
	}
	return int32(minute)*ranksPerMinute - int32(status)
}

// keyHash stands for a patient ID and a key in the maps that have an entry for each patient. It has no pointer, so
// the garbage collector skips those maps, where strings cost it 40% of the time of a large read. The seeds are random,
// so no input can make a collision likely.
type keyHash [2]uint64

var keySeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func hashKey(patientID, key string) keyHash {
	pair := [2]string{patientID, key}
	return keyHash{maphash.Comparable(keySeeds[0], pair), maphash.Comparable(keySeeds[1], pair)}
}

package records

import (
	"hash/fnv"
	"strconv"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/site/records/source"
)

const (
	// maxComparedVisitCount bounds the earlier rows of a patient with which a new row is compared for an issue.
	maxComparedVisitCount = 256
	// visitPageSize is the number of rows in a page of visitIndex, which grows without copying.
	visitPageSize = 1024
)

// visit holds hashes of the elements of a source.Encounter, or 0 for an absent one.
type visit struct {
	// otherKeys covers the other group_by fields.
	otherKeys, id, identifiers, startTime uint32
	// startDay is the result of encodeDay.
	startDay                                      uint32
	isContained, hasVisitNumber, hasOnlyPatientID bool
}

// visitRecord describes the Encounter of one record.
type visitRecord struct {
	visit
	// aliasHash is equal for copies of a contained Encounter whose starts differ only in time zone. It may be 0.
	aliasHash uint64
}

// hashText returns 0 only for "". It has no seed, so that rows are reproducible.
func hashText(text string) uint64 {
	if text == "" {
		return 0
	}
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(text)) // A hash never returns an error.
	return hash.Sum64()<<1 | 1
}

// encodeDay returns consecutive numbers for consecutive dates, and a hash for any other text.
func encodeDay(text string) uint32 {
	if day, err := time.Parse(time.DateOnly, text); err == nil {
		return uint32(countDays(time.Time{}, day) + 1)
	}
	return uint32(hashText(text))
}

// describeVisits returns encodedBlock.visits. times holds the order_by value of each row.
func (e *blockEncoder) describeVisits(block *source.Block, times []time.Time) (visits []*visitRecord) {
	for row, recordTime := range times {
		if block.GetEncounter(source.FHIREncounter, row) == nil {
			continue
		}
		var encounter *source.Encounter
		otherKeys := ""
		for _, name := range e.mapping.GroupBy {
			switch part := e.parseKey(e.getCells(block, name)[row]); {
			case name == e.mapping.PatientID:
			case part == "":
				otherKeys += "\x01" + strconv.Itoa(countDays(time.Time{}, recordTime)) + "\x00"
			case block.GetEncounter(name, row) != nil:
				encounter = block.GetEncounter(name, row)
			default:
				otherKeys += part + "\x00"
			}
		}
		if encounter == nil {
			continue
		}
		if visits == nil {
			visits = make([]*visitRecord, len(times))
		}
		visits[row] = newVisitRecord(encounter, otherKeys)
	}
	return visits
}

func newVisitRecord(encounter *source.Encounter, otherKeys string) *visitRecord {
	record := &visitRecord{visit: visit{
		otherKeys: uint32(hashText(otherKeys)), id: uint32(hashText(encounter.ID)),
		identifiers: uint32(hashText(encounter.Identifiers)),
		startDay:    encodeDay(encounter.StartDay), startTime: uint32(hashText(encounter.StartTime)),
		isContained: encounter.IsContained, hasVisitNumber: encounter.HasVisitNumber,
		hasOnlyPatientID: encounter.HasOnlyPatientID,
	}}
	isGroupedByStart := encounter.IsContained && (encounter.Identifiers == "" || encounter.HasOnlyPatientID)
	if isGroupedByStart && encounter.StartTime != "" {
		record.aliasHash = hashText(strings.Join([]string{
			otherKeys, encounter.ID, encounter.Identifiers, encounter.StartTime,
		}, "\x00"))
	}
	return record
}

func areKnownAndDifferent(first, second uint32) bool {
	return first != 0 && second != 0 && first != second
}

// hasOtherStart is false for one instant in two time zones, and for a date and a time on that date.
func (v visit) hasOtherStart(other visit) bool {
	if v.startTime != 0 && other.startTime != 0 {
		return v.startTime != other.startTime
	}
	return areKnownAndDifferent(v.startDay, other.startDay)
}

// hasDistantStart is false for starts on adjacent days, because a correction may move a start across midnight.
func (v visit) hasDistantStart(other visit) bool {
	return areKnownAndDifferent(v.startDay, other.startDay) &&
		max(v.startDay, other.startDay)-min(v.startDay, other.startDay) > 1
}

// mayBeSameVisit compares the Encounters of two rows of one patient.
func (v visit) mayBeSameVisit(other visit) bool {
	if v.otherKeys != other.otherKeys || areKnownAndDifferent(v.identifiers, other.identifiers) {
		return false
	}
	hasCommonElement := (v.id != 0 && v.id == other.id) || (v.identifiers != 0 && other.identifiers != 0)
	return (hasCommonElement && !v.hasDistantStart(other)) ||
		(v.hasVisitNumber && other.hasVisitNumber && !areKnownAndDifferent(v.id, other.id))
}

// mayBeOtherVisit compares the Encounters of two records of one row.
func (v visit) mayBeOtherVisit(other visit) bool {
	if v.isContained {
		return (!v.hasVisitNumber && v.hasOtherStart(other)) ||
			(v.hasOnlyPatientID && (v.startDay == 0 || other.startDay == 0))
	}
	return v.hasOtherStart(other) &&
		(areKnownAndDifferent(v.id, other.id) || areKnownAndDifferent(v.identifiers, other.identifiers))
}

// visitAlias holds a visitRecord.aliasHash in halves, which avoids padding.
type visitAlias struct{ patient, highBits, lowBits uint32 }

// visitRow holds the first Encounter of a row, with the first start that any of its Encounters has.
type visitRow struct {
	visit
	// previousRowNumber is the one-based number of the patient's previous row that isIndexed, or 0.
	previousRowNumber        int32
	isIndexed, hasMergeIssue bool
}

// visitIndex relates the FHIR Encounters of each patient. It never compares those of two patients.
type visitIndex struct {
	rowsByAlias map[visitAlias]int32
	pages       []*[visitPageSize]visitRow
	// lastRowNumbers holds the one-based number of each patient's last row that isIndexed, or 0.
	lastRowNumbers []int32
}

func (i *visitIndex) getRow(row int) *visitRow {
	for len(i.pages) <= row/visitPageSize {
		i.pages = append(i.pages, nil)
	}
	if i.pages[row/visitPageSize] == nil {
		i.pages[row/visitPageSize] = new([visitPageSize]visitRow)
	}
	return &i.pages[row/visitPageSize][row%visitPageSize]
}

// addVisit records that current is an Encounter of row, and returns the issue that this causes, or "".
func (i *visitIndex) addVisit(patient uint32, row int, current visit) IssueKind {
	indexed := i.getRow(row)
	if indexed.isIndexed {
		var kind IssueKind
		if !indexed.hasMergeIssue && indexed.mayBeOtherVisit(current) {
			indexed.hasMergeIssue, kind = true, IssueMergedEncounters
		}
		if indexed.startDay == 0 {
			indexed.startDay, indexed.startTime = current.startDay, current.startTime
		}
		return kind
	}
	for len(i.lastRowNumbers) <= int(patient) {
		i.lastRowNumbers = append(i.lastRowNumbers, 0)
	}
	*indexed = visitRow{visit: current, previousRowNumber: i.lastRowNumbers[patient], isIndexed: true}
	i.lastRowNumbers[patient] = int32(row + 1)
	for count := 0; count < maxComparedVisitCount && indexed.previousRowNumber != 0; count++ {
		if indexed = i.getRow(int(indexed.previousRowNumber - 1)); indexed.mayBeSameVisit(current) {
			return IssueSplitEncounter
		}
	}
	return ""
}

// findStartDayKey extends key with the start day of the first row within a day of startDay, or else with startDay.
func (c *collector) findStartDayKey(key groupKey, startDay uint32) groupKey {
	appendDay := func(day uint32) groupKey {
		return groupKey{key.patient, key.fields + "\x00" + strconv.FormatUint(uint64(day), 10)}
	}
	firstDay, firstRow := startDay, c.data.RowCount()
	for _, day := range []uint32{startDay - 1, startDay, startDay + 1} {
		if row, exists := c.rowsByGroup[appendDay(day)]; exists && row < firstRow {
			firstDay, firstRow = day, row
		}
	}
	return appendDay(firstDay)
}

// assignVisitRow is assignRow for a record whose Encounter may show that key splits or merges visits.
func (c *collector) assignVisitRow(key groupKey, record *visitRecord, line int) int {
	row, exists := c.rowsByGroup[key]
	if exists && record.hasOnlyPatientID && record.hasDistantStart(c.visits.getRow(row).visit) {
		key = c.findStartDayKey(key, record.startDay)
		row, exists = c.rowsByGroup[key]
	}
	alias := visitAlias{key.patient, uint32(record.aliasHash >> 32), uint32(record.aliasHash)}
	aliasRow, hasAlias := c.visits.rowsByAlias[alias]
	switch {
	case hasAlias:
		row = int(aliasRow) // key stays unassigned, because another visit may start on that day.
	case exists:
	default:
		row = c.data.RowCount()
		c.rowsByGroup[key] = row
	}
	if record.aliasHash != 0 && !hasAlias {
		c.visits.rowsByAlias[alias] = int32(row)
	}
	if kind := c.visits.addVisit(key.patient, row, record.visit); kind != "" {
		c.issues.mergeIssue(&Issue{Kind: kind, Count: 1, FirstLine: line, FirstFile: c.findFile(c.data.RowCount())})
	}
	return row
}

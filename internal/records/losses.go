package records

import (
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/dataset"
	"cirrus.example/cirrus/internal/schema"
)

// Losses measures how much of an export the schema and the mapping failed to read.
type Losses struct {
	// PatientCount includes the UnusablePatientCount patients who have no usable row.
	PatientCount, UnusablePatientCount int
	// MisreadPatientCount is, for the worst column, the number of patients whose first row has a
	// lost or altered cell in it. Later rows are ignored, so that one patient adds at most 1.
	MisreadPatientCount int
	// RecordCount includes the UnidentifiedRecordCount records that were malformed or lacked a patient
	// ID. Neither count depends on the schema's columns.
	RecordCount, UnidentifiedRecordCount int
}

// columnSet is a set of column indexes.
type columnSet [schema.MaxColumnCount / 64]uint64

func (s *columnSet) addColumn(index int) { s[index/64] |= 1 << (index % 64) }

func (s *columnSet) hasColumn(index int) bool { return s[index/64]>>(index%64)&1 == 1 }

// expectsIssue reports whether a cell with this issue was read as the mapping intends. A label's
// default is meant for blank cells: on an unknown spelling, it would assign the wrong class.
func (r ColumnMapping) expectsIssue(kind IssueKind, isLabel bool) bool {
	switch kind {
	case IssueCensored, IssueLimitOffGrid:
		return true
	case IssueOutOfRange:
		return r.OutOfRange != ""
	}
	return r.Default != "" && !isLabel
}

// lossCounter accumulates Losses.
type lossCounter struct {
	wellFormedRecordCount int
	// A record with an unreadable image is counted by its patient's ID, if the input has IDs.
	imagelessPatientIDs     map[string]struct{}
	anonymousImagelessCount int
	// misreadColumnsByRow omits the rows that have none.
	misreadColumnsByRow map[int]columnSet
}

func (c *lossCounter) addBlock(block *encodedBlock) {
	c.wellFormedRecordCount += len(block.lines)
	for _, record := range block.imagelessRecords {
		if block.patientIDs == nil {
			c.anonymousImagelessCount++
		} else {
			c.imagelessPatientIDs[strings.Clone(block.patientIDs[record])] = struct{}{}
		}
	}
}

func (c *lossCounter) addRecord(row int, misreadColumns columnSet) {
	if misreadColumns == (columnSet{}) {
		return
	}
	for index, word := range c.misreadColumnsByRow[row] {
		misreadColumns[index] |= word
	}
	c.misreadColumnsByRow[row] = misreadColumns
}

// countLosses reads data before its unusable rows are removed.
func (c *lossCounter) countLosses(data *dataset.Dataset, issues issueLog) Losses {
	for _, id := range data.PatientIDs {
		delete(c.imagelessPatientIDs, id)
	}
	losses := Losses{
		PatientCount:        data.PatientCount + len(c.imagelessPatientIDs) + c.anonymousImagelessCount,
		MisreadPatientCount: c.countMisreadPatients(data),
		RecordCount:         c.wellFormedRecordCount,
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

func (c *lossCounter) countMisreadPatients(data *dataset.Dataset) int {
	counts, nextPatient := make([]int, len(data.Columns)), uint32(0)
	// Patients are numbered in the order of their first rows.
	for row, patient := range data.Patients {
		if patient != nextPatient {
			continue
		}
		nextPatient++
		columns, isMisread := c.misreadColumnsByRow[row]
		for index := 0; isMisread && index < len(counts); index++ {
			if columns.hasColumn(index) {
				counts[index]++
			}
		}
	}
	return slices.Max(counts)
}

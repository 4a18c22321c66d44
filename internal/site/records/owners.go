package records

import (
	"crypto/sha256"
	"slices"

	"cirrus.example/cirrus/internal/site/records/source"
)

// ownership records who uses a joined row that names no patient. Only one patient may.
type ownership struct {
	key, joinName string
	// lastRowNumber is the one-based number of the last row that uses it, or 0.
	lastRowNumber int
	isShared      bool
}

// claim is the use of a joined row by the record or the row at index.
type claim struct {
	index int
	*ownership
}

// ownerLog finds what several patients share. Their rows are omitted, because each would hold another's data.
type ownerLog struct {
	claims                   []claim
	patientIDsByRecordNumber map[string]string
	// sharedNumbersByID holds a record number of each patient ID that another ID has too.
	sharedNumbersByID map[string]string
}

func (in *input) normalizeRecordNumbers(numbers []source.RecordNumber, file *origin) []source.RecordNumber {
	if in.mapping.PatientID != source.FHIRPatient {
		return nil // The IDs of FHIR do not identify the patients.
	}
	for index, number := range numbers {
		numbers[index].PatientID, _ = in.parseKey(source.FHIRPatient, &source.Cell{Text: number.PatientID}, file)
	}
	return numbers
}

func (l *ownerLog) addRecordNumbers(numbers []source.RecordNumber) {
	for _, number := range numbers {
		if earlierID := l.patientIDsByRecordNumber[number.Number]; earlierID == "" {
			l.patientIDsByRecordNumber[number.Number] = number.PatientID
		} else if earlierID != number.PatientID && number.PatientID != "" {
			l.sharedNumbersByID[earlierID], l.sharedNumbersByID[number.PatientID] = number.Number, number.Number
		}
	}
}

func (c *collector) addClaim(owned *ownership, row int) {
	if owned.lastRowNumber == row+1 {
		return
	}
	if owned.lastRowNumber != 0 && c.data.Patients[owned.lastRowNumber-1] != c.data.Patients[row] {
		owned.isShared = true
	}
	owned.lastRowNumber = row + 1
	c.owners.claims = append(c.owners.claims, claim{row, owned})
}

func (c *collector) omitRow(row int, kind IssueKind, column, example string) {
	if !c.isOmitted[row] {
		c.isOmitted[row] = true
		c.addRowIssue(kind, column, row, example)
	}
}

func (c *collector) omitSharedKeys() {
	for _, used := range c.owners.claims {
		if used.isShared {
			c.omitRow(used.index, IssueSharedKey, used.joinName, used.key)
		}
	}
	for row := 0; len(c.owners.sharedNumbersByID) > 0 && row < c.data.RowCount(); row++ {
		if number, isShared := c.owners.sharedNumbersByID[c.data.PatientIDs[c.data.Patients[row]]]; isShared {
			c.omitRow(row, IssueConflictingIdentity, "", number)
		}
	}
}

// omitSharedImages compares pixels, so it also finds copies of a file. A wrong path or key cannot repeat an image that
// the input itself holds, so two such patients are one person under two IDs, and are only reported.
func (c *collector) omitSharedImages() {
	column := c.columns[c.data.Schema.ImageIndex()]
	firstRowsByHash, patientsByFirstRow := map[[16]byte]int{}, map[int][]uint32{}
	firstRows := make([]int, c.data.RowCount())
	for row, patient := range c.data.Patients {
		if firstRows[row] = row; c.isOmitted[row] || c.getState(row, column.index) != 0 {
			continue
		}
		hash := sha256.Sum256(c.data.Pixels()[row*column.column.CellSize():][:column.column.CellSize()])
		first, exists := firstRowsByHash[[16]byte(hash[:])]
		if !exists {
			firstRowsByHash[[16]byte(hash[:])] = row
			continue
		}
		firstRows[row] = first
		if others := patientsByFirstRow[first]; patient != c.data.Patients[first] && len(others) < 2 &&
			!slices.Contains(others, patient) {
			patientsByFirstRow[first] = append(others, patient)
		}
	}
	for row, first := range firstRows {
		if otherCount := len(patientsByFirstRow[first]); otherCount > 1 || (otherCount == 1 && c.hasLinkedImages) {
			c.omitRow(row, IssueSharedImage, column.column.Name, "")
		} else if otherCount == 1 {
			c.addRowIssue(IssueRepeatedImage, column.column.Name, row, "")
		}
	}
}

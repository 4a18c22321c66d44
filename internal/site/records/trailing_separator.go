package records

import (
	"fmt"
	"path/filepath"
	"slices"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records/source"
)

// skipShiftedRow reports a row of block that ends with a separator which the header lacks, and whether to skip it. It
// may as well have an unquoted separator and a blank last field, so it is malformed if any of its cells does not fit
// its column. The other patients' records must not decide that. fileIndex is that of block.
func (e *fileEncoder) skipShiftedRow(block *source.Block, row, fileIndex int, issues issueLog) bool {
	if _, isTrailing := slices.BinarySearch(block.TrailingRows, row); !isTrailing {
		return false
	}
	file, joinName := e.files[fileIndex], ""
	if fileIndex > 0 {
		joinName = filepath.Base(e.mapping.Joins[fileIndex-1].File)
	}
	for _, column := range e.fieldColumns {
		if column.value.fileIndex != fileIndex || column.column.Type == schema.TypeImage {
			continue
		}
		cell, issue := &block.Columns[column.value.index][row], IssueKind("")
		if column.rule.getStartDate() != "" {
			_, issue = column.dates.parseDate(*cell, file.Format)
		} else {
			_, issue = column.encodeCell(cell, cellContext{notation: file.origin.notation, unit: &column.defaultUnit})
		}
		// An unquoted decimal comma leaves only numbers.
		isShifted := issue == IssueOutOfRange && file.Separator == ',' && column.unit == nil
		if isShifted ||
			slices.Contains([]IssueKind{IssueUnreadableNumber, IssueUnknownCategory, IssueUnreadableDate}, issue) {
			issues.addIssue(IssueMalformedRecord, joinName, block.Lines[row], fmt.Sprintf("one field too many, and %q "+
				"for %s; if every record ends with a separator, add one to the header line", cell, column.column.Name))
			return true
		}
	}
	issues.addIssue(IssueTrailingSeparator, joinName, block.Lines[row], "")
	return false
}

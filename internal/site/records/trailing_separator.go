package records

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records/source"
)

// These patterns match a number that an unquoted separator splits into two fields.
var (
	groupedNumberPattern = regexp.MustCompile(`^\D*[1-9]\d{0,2}[, ]\d{3}(\D|$)`)
	decimalCommaPattern  = regexp.MustCompile(`\d,\d+([^\d.]|$)`)
)

// blockFile describes the file of a block. The files of one join may order their fields differently.
type blockFile struct {
	*inputFile
	fileIndex int
	// codeFields hold keys or test codes.
	codeFields []*field
}

// getHeaderIndex returns the position of column's field in a record, or -1 if another file has it.
func (f *blockFile) getHeaderIndex(column *columnEncoder) int {
	if column.value.fileIndex != f.fileIndex {
		return -1
	}
	return f.fields[column.value.index].headerIndex
}

// skipShiftedRow reports a row of block that ends with a separator which the header lacks, and whether to skip it. It
// may as well have an unquoted separator and a blank last field, so it is read only if its cells fit their columns, and
// do not with any two fields joined. The other patients' records must not decide that.
func (e *fileEncoder) skipShiftedRow(block *source.Block, row int, file *blockFile, issues issueLog) bool {
	position, isTrailing := slices.BinarySearch(block.TrailingRows, row)
	if !isTrailing {
		return false
	}
	joinName := ""
	if file.fileIndex > 0 {
		joinName = filepath.Base(e.mapping.Joins[file.fileIndex-1].File)
	}
	values, cause := block.TrailingValues[position], ""
	if column := e.findUnfitColumn(file, values, 0); column != nil {
		cause = fmt.Sprintf("%q for %s", values[file.getHeaderIndex(column)], column.column.Name)
	} else if joined, isFound := e.findSplitCell(file, values); isFound {
		cause = fmt.Sprintf("%.100q may be one cell", joined)
	} else {
		issues.addIssue(IssueTrailingSeparator, joinName, block.Lines[row], "")
		return false
	}
	issues.addIssue(IssueMalformedRecord, joinName, block.Lines[row],
		"one field too many, and "+cause+"; if every record ends with a separator, add one to the header line")
	return true
}

// findUnfitColumn returns a column whose field is at firstIndex of values or later, and cannot hold its value, or nil.
func (e *fileEncoder) findUnfitColumn(file *blockFile, values []string, firstIndex int) *columnEncoder {
	for _, column := range e.fieldColumns {
		if index := file.getHeaderIndex(column); index >= firstIndex && !file.fitsColumn(column, values[index]) {
			return column
		}
	}
	return nil
}

func (f *blockFile) fitsColumn(column *columnEncoder, text string) bool {
	cell, issue := source.Cell{Text: text}, IssueKind("")
	if column.rule.getStartDate() != "" {
		_, issue = column.dates.parseDate(cell, f.Format)
	} else if column.column.Type != schema.TypeImage {
		_, issue = column.encodeCell(&cell, cellContext{notation: f.origin.notation, unit: &column.defaultUnit})
	}
	// An unquoted decimal comma leaves only numbers.
	isShifted := issue == IssueOutOfRange && f.Separator == ',' && column.unit == nil
	return !isShifted &&
		!slices.Contains([]IssueKind{IssueUnreadableNumber, IssueUnknownCategory, IssueUnreadableDate}, issue)
}

// findSplitCell returns two adjacent values that may be one cell, after which the later ones fit the preceding fields.
func (e *fileEncoder) findSplitCell(file *blockFile, values []string) (_ string, isFound bool) {
	lastReadIndex, end := 0, len(values)
	for _, read := range slices.Concat(file.fields, file.codeFields) {
		lastReadIndex = max(lastReadIndex, read.headerIndex)
	}
	for end > 0 && strings.TrimSpace(values[end-1]) == "" {
		end--
	}
	// A split in a later field changes no value that is read.
	for index := range min(lastReadIndex+1, end-1) {
		joined := values[index] + string(rune(file.Separator)) + values[index+1]
		if e.isGroupedNumber(file, index, joined) ||
			(e.mayHoldSeparator(file, index, joined) && e.findUnfitColumn(file, values[1:], index+1) == nil) {
			return joined, true
		}
	}
	return "", false
}

// isGroupedNumber reports whether text, such as 1,250, is in the range of the column at headerIndex. Two cells seldom
// give that by chance, so it outweighs a later cell that does not fit.
func (e *fileEncoder) isGroupedNumber(file *blockFile, headerIndex int, text string) bool {
	if !groupedNumberPattern.MatchString(text) {
		return false
	}
	cell := source.Cell{Text: strings.Replace(text, string(rune(file.Separator)), "", 1)}
	return slices.ContainsFunc(e.fieldColumns, func(column *columnEncoder) bool {
		if file.getHeaderIndex(column) != headerIndex || !column.readsNumbers() {
			return false
		}
		_, issue := column.encodeCell(&cell, cellContext{notation: file.origin.notation, unit: &column.defaultUnit})
		return issue == ""
	})
}

// mayHoldSeparator reports whether text may be the cell of the field at headerIndex. An unread field may hold any.
func (e *fileEncoder) mayHoldSeparator(file *blockFile, headerIndex int, text string) bool {
	for _, column := range e.fieldColumns {
		if file.getHeaderIndex(column) != headerIndex {
			continue
		} else if !column.readsNumbers() {
			return file.fitsColumn(column, text)
		}
		hasFractions := column.column.Type == schema.TypeFloat || column.unit != nil || column.declaredUnit != ""
		return groupedNumberPattern.MatchString(text) || (hasFractions && decimalCommaPattern.MatchString(text))
	}
	isCode := slices.ContainsFunc(file.codeFields, func(code *field) bool { return code.headerIndex == headerIndex })
	return !isCode || groupedNumberPattern.MatchString(text)
}

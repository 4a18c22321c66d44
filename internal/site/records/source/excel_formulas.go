package source

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/xuri/excelize/v2"
)

// UncalculatedFormula is the text of a cell whose formula has no stored result.
const UncalculatedFormula = "#UNCALCULATED FORMULA"

// maxRoundingError is the magnitude up to which a calculated result confirms a stored 0.
const maxRoundingError = 1e-9

// uncalculatedCells holds the header indexes of such cells by row number.
type uncalculatedCells map[int][]int

func (u uncalculatedCells) markCells(block *Block, fields []int) {
	for row, line := range block.Lines {
		for index, field := range fields {
			if slices.Contains(u[line], field) {
				block.Columns[index][row] = Cell{Text: UncalculatedFormula}
				name, _ := excelize.CoordinatesToCellName(field+1, line) // An invalid position has no name.
				block.Uncalculated = append(block.Uncalculated, SkippedRecord{line, name})
			}
		}
	}
}

// storedRow is a row element of a worksheet.
type storedRow struct {
	Number int `xml:"r,attr"`
	Cells  []struct {
		Name    string  `xml:"r,attr"`
		Type    string  `xml:"t,attr"`
		Formula *string `xml:"f"`
		Value   *string `xml:"v"`
	} `xml:"c"`
}

// findUncalculatedCells reads the sheet's XML, because the row iterator of excelize hides formulas. A library that
// cannot calculate stores no result, or stores 0 and asks for a calculation when the workbook is opened.
// A stored 0 whose formula gives FALSE is added to booleans.
func findUncalculatedCells(
	workbook *excelize.File, sheet string, fields []int, booleans booleanCells,
) (uncalculatedCells, error) {
	partName, content, err := readSheetPart(workbook, sheet)
	hasFormula := slices.ContainsFunc([]string{"<f>", "<f ", ":f>", ":f "}, func(tag string) bool {
		return bytes.Contains(content, []byte(tag))
	})
	if err != nil || !hasFormula {
		return nil, err
	}
	properties, err := workbook.GetCalcProps()
	if err != nil {
		return nil, err
	}
	hasPlaceholders := properties.FullCalcOnLoad != nil && *properties.FullCalcOnLoad
	// To excelize, a blank cell is 0 and differs from "". B2&""="" gives the result that B2="" has in a spreadsheet.
	rewriteBlankTests := sync.OnceFunc(func() {
		rewritten := formulaElementPattern.ReplaceAllFunc(content, wrapConditions)
		workbook.Pkg.Store(partName, blankTestPattern.ReplaceAll(rewritten, []byte(`$1&amp;""$2`)))
	})
	cells, rounded := uncalculatedCells{}, roundedCalculator{workbook: workbook, sheet: sheet}
	decoder := newPartDecoder(workbook, content)
	for line := 0; ; {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return cells, nil
		} else if err != nil {
			return nil, err
		}
		if start, isStart := token.(xml.StartElement); isStart && start.Name.Local == "row" {
			var row storedRow
			if err := decoder.DecodeElement(&row, &start); err != nil {
				return nil, fmt.Errorf("the row after row %d is corrupt; export the workbook again", line)
			}
			line = cmp.Or(row.Number, line+1)
			calculateInSheet := func(file *excelize.File, sheetName, name string) (string, bool) {
				result, isCalculated := calculateCell(file, sheetName, name)
				if column, _, err := excelize.CellNameToCoordinates(name); err == nil && result == "FALSE" {
					booleans.addCell(column-1, line)
				}
				return result, isCalculated
			}
			calculate := func(name string) (string, bool) {
				if !row.isSelfContained(line) {
					return "", false
				}
				rewriteBlankTests()
				return calculateInSheet(workbook, sheet, name)
			}
			indexes := row.listUncalculated(fields, hasPlaceholders, calculate)
			// The stored result may be that of either precision.
			if indexes != nil && row.isSelfContained(line) && rounded.copyRow(row) {
				indexes = row.listUncalculated(indexes, hasPlaceholders, func(name string) (string, bool) {
					if result, isCalculated := calculateInSheet(rounded.scratch, scratchSheet, name); isCalculated {
						return result, true
					}
					return calculate(name)
				})
			}
			if len(indexes) > 0 {
				cells[line] = indexes
			}
		}
	}
}

func (r storedRow) listUncalculated(
	fields []int, hasPlaceholders bool, calculate func(name string) (result string, isCalculated bool),
) (indexes []int) {
	column := 0
	for _, cell := range r.Cells {
		column++
		if named, _, err := excelize.CellNameToCoordinates(cell.Name); err == nil {
			column = named
		}
		if cell.Formula == nil || !slices.Contains(fields, column-1) {
			continue
		}
		isUsable := true
		stored := *cmp.Or(cell.Value, new(""))
		number, err := strconv.ParseFloat(stored, 64)
		switch isZero := stored == "0" || (err == nil && number == 0 && cmp.Or(cell.Type, "n") == "n"); {
		case isZero && hasPlaceholders:
			result, _ := calculate(cell.Name)
			isUsable = result == "0" || result == "FALSE"
		case isZero && stored == "0.0":
			// Apache POI writes this both as a placeholder and as a result, and need not ask for a calculation.
			result, isCalculated := calculate(cell.Name)
			number, _ = strconv.ParseFloat(result, 64) // Text counts as 0.
			isUsable = !isCalculated || (result != "TRUE" && math.Abs(number) <= maxRoundingError)
		case stored == "" && (hasPlaceholders || cell.Type != "str"):
			// The empty string is a result of type str, unless the calculation contradicts it.
			result, isCalculated := calculate(cell.Name)
			isUsable = result == "" && (isCalculated || (cell.Type == "str" && cell.Value != nil))
		}
		if !isUsable {
			indexes = append(indexes, column-1)
		}
	}
	return indexes
}

var (
	// cellRangePattern matches a reference such as B2 or $B$2:D2, and captures its columns and rows.
	cellRangePattern     = regexp.MustCompile(`\$?\b([A-Z]{1,3})\$?(\d+)(?::\$?([A-Z]{1,3})\$?(\d+))?`)
	stringLiteralPattern = regexp.MustCompile(`"[^"]*"`)
	// blankTestPattern matches B2="" or B2<>"" in a sheet's XML, and captures the reference and the comparison.
	blankTestPattern = regexp.MustCompile(`([A-Z]\$?\d+)( *(?:=|&lt;(?:&gt;|>)) *(?:""|&quot;&quot;))`)
	// constantFormulaPattern matches numbers, operators, and functions that are deterministic and cheap.
	constantFormulaPattern = regexp.MustCompile(
		`^([-+*/^%<>=(),.\d\s]|TRUE|FALSE|(IF|AND|OR|NOT|ABS|INT|ROUND|MIN|MAX|SUM)\()+$`)
)

var (
	// formulaElementPattern matches the start tag and the text of a formula in a sheet's XML.
	formulaElementPattern = regexp.MustCompile(`<(\w+:)?f(\s[^>]*)?>[^<]*`)
	// formulaTokenPattern matches a start tag, a string literal, the start of an IF, a parenthesis or a comma.
	formulaTokenPattern = regexp.MustCompile(`^<[^>]*>|(?:"|&quot;|&#34;).*?(?:"|&quot;|&#34;)|\bIF\(|[(),]`)
)

// wrapConditions turns IF(x,a,b) into IF(OR(x),a,b), because the IF of excelize takes every number but 1 for false.
func wrapConditions(element []byte) []byte {
	var isInCondition []bool // One entry for each open parenthesis.
	return formulaTokenPattern.ReplaceAllFunc(element, func(token []byte) []byte {
		switch text, last := string(token), len(isInCondition)-1; {
		case text == "IF(":
			isInCondition = append(isInCondition, true)
			return []byte("IF(OR(")
		case text == "(":
			isInCondition = append(isInCondition, false)
		case text == "," && last >= 0 && isInCondition[last]:
			isInCondition[last] = false
			return []byte("),")
		case text == ")" && last >= 0:
			isInCondition = isInCondition[:last]
		}
		return token
	})
}

// isSelfContained reports whether every formula of the row is simple and refers only to that row, whose number
// is line. Another row may be another patient's.
func (r storedRow) isSelfContained(line int) bool {
	number := strconv.Itoa(line)
	for index, cell := range r.Cells {
		if cell.Formula == nil {
			continue
		}
		replaceOwnRange := func(text string) string {
			parts := cellRangePattern.FindStringSubmatch(text)
			// A reference to this or a later formula may be circular, which evaluates to 0.
			if parts[2] != number || cmp.Or(parts[4], number) != number ||
				r.hasFormulaBetween(index, parts[1], cmp.Or(parts[3], parts[1])) {
				return text
			}
			return "0"
		}
		formula := stringLiteralPattern.ReplaceAllString(*cell.Formula, "0")
		if !constantFormulaPattern.MatchString(cellRangePattern.ReplaceAllStringFunc(formula, replaceOwnRange)) {
			return false
		}
	}
	return true
}

// hasFormulaBetween reports whether a cell from startIndex on has a formula and lies in the given columns.
func (r storedRow) hasFormulaBetween(startIndex int, firstColumn, lastColumn string) bool {
	// An invalid name gives 0, and its formula fails to evaluate.
	first, _ := excelize.ColumnNameToNumber(firstColumn)
	last, _ := excelize.ColumnNameToNumber(lastColumn)
	for _, cell := range r.Cells[startIndex:] {
		column, _, _ := excelize.CellNameToCoordinates(cell.Name)
		if cell.Formula != nil && min(first, last) <= column && column <= max(first, last) {
			return true
		}
	}
	return false
}

// calculateCell returns the result of a formula, which tells a stored result from a placeholder.
func calculateCell(workbook *excelize.File, sheet, name string) (result string, isCalculated bool) {
	var err error
	defer recoverError(&err) // One patient's formula must not fail the read.
	result, err = workbook.CalcCellValue(sheet, name, excelize.Options{RawCellValue: true})
	return result, err == nil
}

var mergedRangesPattern = regexp.MustCompile(`(?s)<(\w+:)?mergeCells[\s>].*</(\w+:)?mergeCells\s*>`)

// removeMergedRanges must precede the first access to a cell by its name. For each access, excelize searches all
// merged ranges, and substitutes the first cell of the range, which may be another patient's.
func removeMergedRanges(workbook *excelize.File, sheet string) {
	name, content, _ := readSheetPart(workbook, sheet) // findUncalculatedCells returns the error.
	rowsEnd := max(bytes.LastIndex(content, []byte("sheetData>")), 0)
	if bounds := mergedRangesPattern.FindIndex(content[rowsEnd:]); bounds != nil {
		workbook.Pkg.Store(name, slices.Concat(content[:rowsEnd+bounds[0]], content[rowsEnd+bounds[1]:]))
	}
}

// readSheetPart follows the relationships from the package to the workbook, and from that to the sheet.
func readSheetPart(workbook *excelize.File, sheet string) (name string, content []byte, _ error) {
	workbookPart := findRelatedPart(
		workbook,
		"",
		func(_, kind string) bool { return path.Base(kind) == "officeDocument" },
	)
	for _, entry := range workbook.WorkBook.Sheets.Sheet {
		if entry.Name != sheet {
			continue
		}
		name = findRelatedPart(workbook, workbookPart, func(id, _ string) bool { return id == entry.ID })
		if content = readPart(workbook, name); content != nil {
			return name, content, nil
		}
	}
	return "", nil, errors.New("the workbook has no part for the selected sheet; export it again")
}

// findRelatedPart returns the target of the first matching relationship of the part named owner, or "".
func findRelatedPart(workbook *excelize.File, owner string, isMatch func(id, kind string) bool) string {
	var document struct {
		Relationship []struct {
			ID     string `xml:"Id,attr"`
			Type   string `xml:"Type,attr"`
			Target string `xml:"Target,attr"`
		}
	}
	directory, name := path.Split(owner)
	// An unreadable part has no relationships.
	_ = newPartDecoder(workbook, readPart(workbook, directory+"_rels/"+name+".rels")).Decode(&document)
	for _, related := range document.Relationship {
		if isMatch(related.ID, related.Type) {
			target := strings.ReplaceAll(related.Target, `\`, "/")
			if path.IsAbs(target) {
				return target[1:]
			}
			return path.Join(directory, target)
		}
	}
	return ""
}

func readPart(workbook *excelize.File, name string) []byte {
	stored, _ := workbook.Pkg.Load(name)
	content, _ := stored.([]byte)
	return content
}

func newPartDecoder(workbook *excelize.File, content []byte) *xml.Decoder {
	decoder := xml.NewDecoder(bytes.NewReader(content))
	decoder.CharsetReader = workbook.CharsetReader
	return decoder
}

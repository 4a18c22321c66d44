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

	"github.com/xuri/excelize/v2"
)

// cellMark is what the row iterator of excelize hides about a cell.
type cellMark uint8

const (
	markBoolean cellMark = iota + 1
	markPlaceholder
	markDuration
	markDate
)

// cellMarks holds, for each requested header index, the mark of the cell at each row number.
type cellMarks map[int][]cellMark

func (m cellMarks) addMark(field, line int, mark cellMark) {
	if marks, isRequested := m[field]; isRequested && 0 < line && line <= excelize.TotalRows {
		m[field] = append(marks, make([]cellMark, max(line+1-len(marks), 0))...)
		m[field][line] = mark
	}
}

func (m cellMarks) hasLine(line int) bool {
	for _, marks := range m {
		if line < len(marks) && (marks[line] == markBoolean || marks[line] == markPlaceholder) {
			return true
		}
	}
	return false
}

func (m cellMarks) markCells(block *Block, fields []int) {
	for index, field := range fields {
		marks := m[field]
		for row, line := range block.Lines {
			switch cell := &block.Columns[index][row]; {
			case line >= len(marks) || marks[line] == 0:
			case marks[line] == markPlaceholder:
				name, _ := excelize.CoordinatesToCellName(field+1, line) // An invalid position has no name.
				*cell = Cell{Text: "cell " + name, Doubt: DoubtFormula}
			case marks[line] == markDate:
				cell.IsDate = true
			case marks[line] == markDuration:
				// A workbook keeps times to the millisecond.
				days, err := strconv.ParseFloat(cell.Text, 64)
				cell.Number, cell.IsDuration = math.Round(days*secondsPerDay*1000)/1000, err == nil
			case cell.Text == "0":
				cell.IsBoolean = true
			case cell.Text == "1":
				cell.IsBoolean, cell.Number = true, 1
			}
		}
	}
}

// storedCell is a cell element of a worksheet.
type storedCell struct {
	Name    string  `xml:"r,attr"`
	Type    string  `xml:"t,attr"`
	Style   int     `xml:"s,attr"`
	Formula *string `xml:"f"`
	Value   *string `xml:"v"`
}

// mayBePlaceholder reports whether the result of a formula may come from a library that cannot calculate. Such a
// library stores no result, or stores 0 and sets needsCalculation. Apache POI stores 0.0 and need not set it.
func (c storedCell) mayBePlaceholder(needsCalculation, trustsFormulas bool) bool {
	stored := *cmp.Or(c.Value, new(""))
	if stored == "" {
		return c.Type != "str" || (c.Value == nil && needsCalculation && !trustsFormulas)
	}
	return !trustsFormulas && ((stored == "0.0" && cmp.Or(c.Type, "n") == "n") || (stored == "0" && needsCalculation))
}

// findCellMarks reads the sheet's XML.
func findCellMarks(workbook *excelize.File, sheet string, fields []int, options Options) (cellMarks, error) {
	styleMarks := listStyleMarks(workbook, options.MarksDates)
	_, content, err := readSheetPart(workbook, sheet)
	hasMarks := slices.ContainsFunc([]string{"<f>", "<f ", ":f>", ":f ", `"b"`, `'b'`}, func(text string) bool {
		return bytes.Contains(content, []byte(text))
	})
	if err != nil || (!hasMarks && len(styleMarks) == 0) {
		return nil, err
	}
	properties, err := workbook.GetCalcProps()
	if err != nil {
		return nil, err
	}
	needsCalculation := properties.FullCalcOnLoad != nil && *properties.FullCalcOnLoad
	marks := cellMarks{}
	for _, field := range fields {
		marks[field] = nil
	}
	decoder := newPartDecoder(workbook, content)
	for line := 0; ; {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return marks, nil
		} else if err != nil {
			return nil, err
		}
		start, isStart := token.(xml.StartElement)
		if !isStart || start.Name.Local != "row" {
			continue
		}
		var row struct {
			Number int          `xml:"r,attr"`
			Cells  []storedCell `xml:"c"`
		}
		if err := decoder.DecodeElement(&row, &start); err != nil {
			return nil, fmt.Errorf("the row after row %d is corrupt; export the workbook again", line)
		}
		line = cmp.Or(row.Number, line+1)
		column := 0
		for _, cell := range row.Cells {
			column++
			if named, _, err := excelize.CellNameToCoordinates(cell.Name); err == nil {
				column = named
			}
			if cell.Formula != nil && cell.mayBePlaceholder(needsCalculation, options.TrustsFormulas) {
				marks.addMark(column-1, line, markPlaceholder)
			} else if cell.Type == "b" {
				marks.addMark(column-1, line, markBoolean)
			} else if mark := styleMarks[cell.Style]; mark != 0 && cmp.Or(cell.Type, "n") == "n" {
				marks.addMark(column-1, line, mark)
			}
		}
	}
}

var mergedRangesPattern = regexp.MustCompile(`(?s)<(\w+:)?mergeCells[\s>].*</(\w+:)?mergeCells\s*>`)

// removeMergedRanges must precede the first access to a cell by its name. For each access, excelize searches all
// merged ranges, and substitutes the first cell of the range, which may be another patient's.
func removeMergedRanges(workbook *excelize.File, sheet string) {
	name, content, _ := readSheetPart(workbook, sheet) // findCellMarks returns the error.
	rowsEnd := max(bytes.LastIndex(content, []byte("sheetData>")), 0)
	if bounds := mergedRangesPattern.FindIndex(content[rowsEnd:]); bounds != nil {
		workbook.Pkg.Store(name, slices.Concat(content[:rowsEnd+bounds[0]], content[rowsEnd+bounds[1]:]))
	}
}

// readSheetPart follows the relationships from the package to the workbook, and from that to the sheet.
func readSheetPart(workbook *excelize.File, sheet string) (name string, content []byte, _ error) {
	workbookPart := findRelatedPart(workbook, "",
		func(_, kind string) bool { return path.Base(kind) == "officeDocument" })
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

package source

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"strconv"

	"github.com/xuri/excelize/v2"
)

// booleanCells holds, for each requested header index, whether the cell at each row number is a boolean.
type booleanCells map[int][]bool

func (b booleanCells) addCell(field, line int) {
	if isBoolean, isRequested := b[field]; isRequested && 0 < line && line <= excelize.TotalRows {
		isBoolean = append(isBoolean, make([]bool, max(line+1-len(isBoolean), 0))...)
		isBoolean[line] = true
		b[field] = isBoolean
	}
}

func (b booleanCells) markCells(block *Block, fields []int) {
	for index, field := range fields {
		isBoolean := b[field]
		for row, line := range block.Lines {
			switch cell := &block.Columns[index][row]; {
			case line >= len(isBoolean) || !isBoolean[line]:
			case cell.Text == "0":
				cell.IsBoolean = true
			case cell.Text == "1":
				cell.IsBoolean, cell.Number = true, 1
			}
		}
	}
}

// findBooleanCells reads the sheet's XML, because the row iterator of excelize hides a cell's type.
func findBooleanCells(workbook *excelize.File, sheet string, fields []int) booleanCells {
	cells := booleanCells{}
	for _, field := range fields {
		cells[field] = nil
	}
	_, content, _ := readSheetPart(workbook, sheet) // findUncalculatedCells returns the error.
	if !bytes.Contains(content, []byte(`"b"`)) && !bytes.Contains(content, []byte(`'b'`)) {
		return cells
	}
	decoder := newPartDecoder(workbook, content)
	for line, column := 0, 0; ; {
		token, err := decoder.RawToken()
		if err != nil {
			return cells // validateWorkbook reports malformed XML.
		}
		switch start, _ := token.(xml.StartElement); start.Name.Local {
		case "row":
			number, _ := strconv.Atoi(getAttribute(start, "r")) // The attribute is optional.
			line, column = cmp.Or(number, line+1), 0
		case "c":
			column++
			if named, _, err := excelize.CellNameToCoordinates(getAttribute(start, "r")); err == nil {
				column = named
			}
			if getAttribute(start, "t") == "b" {
				cells.addCell(column-1, line)
			}
		}
	}
}

func getAttribute(element xml.StartElement, name string) string {
	for _, attribute := range element.Attr {
		if attribute.Name.Local == name {
			return attribute.Value
		}
	}
	return ""
}

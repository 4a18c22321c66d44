package source

import (
	"archive/zip"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/xuri/excelize/v2"
	"golang.org/x/sync/errgroup"
)

// maxWorkbookSize bounds the decompressed size of a workbook.
const maxWorkbookSize = 4 << 30

var periodGroupPattern = regexp.MustCompile(`^[+-]?[1-9]\d{0,2}\.\d{3}$`)

// Raw values are independent of a cell's display format, which may round or group digits.
var excelOptions = excelize.Options{RawCellValue: true, UnzipSizeLimit: maxWorkbookSize,
	UnzipXMLSizeLimit: maxWorkbookSize}

// openExcel holds the worksheets in memory, so that no patient record reaches a temporary file.
func (t *Table) openExcel(file io.ReaderAt, size int64, options Options) error {
	workbook, err := excelize.OpenReader(io.NewSectionReader(file, 0, size), excelOptions)
	if err != nil {
		return fmt.Errorf("open workbook: %w; save it as CSV", err)
	}
	t.Format = FormatExcel
	t.closers = append(t.closers, workbook)
	if properties, err := workbook.GetWorkbookProps(); err == nil && properties.Date1904 != nil {
		t.hasEpoch1904 = *properties.Date1904
	}
	sheets := workbook.GetSheetList()
	if options.Sheet != "" {
		if !slices.Contains(sheets, options.Sheet) {
			return fmt.Errorf("sheet is %q; expected one of %q", options.Sheet, sheets)
		}
		sheets = []string{options.Sheet}
	}
	search := headerSearch{required: options.Required}
	selectedSheet := ""
	for _, sheet := range sheets {
		rows, err := workbook.Rows(sheet)
		if err != nil {
			continue // A chart sheet has no rows.
		}
		t.closers = append(t.closers, rows)
		header := Header(options.Header)
		headerLine := 0
		if header == nil {
			header, headerLine = findSheetHeader(rows, &search)
		}
		if header == nil {
			continue
		}
		if selectedSheet != "" {
			return fmt.Errorf("sheets %q and %q both have the columns; set the mapping's sheet, or combine them",
				selectedSheet, sheet)
		}
		selectedSheet = sheet
		t.Header = header
		t.ReadBlocks = func(fields []int, submit SubmitFunc) error {
			var validation errgroup.Group
			validation.Go(func() error { return validateWorkbook(workbook, file, size) })
			if options.HasDecimalComma {
				submit = markNumbers(workbook, sheet, fields, submit)
			}
			return cmp.Or(readSheet(rows, headerLine+1, fields, submit), validation.Wait())
		}
	}
	if selectedSheet == "" {
		return search.explainFailure()
	}
	return nil
}

// validateWorkbook finds wrong checksums and malformed XML, which excelize takes for the end of a sheet.
func validateWorkbook(workbook *excelize.File, file io.ReaderAt, size int64) error {
	archive, err := zip.NewReader(file, size)
	if err != nil {
		return err
	}
	for _, part := range archive.File {
		if strings.HasSuffix(part.Name, ".xml") && strings.HasPrefix(part.Name, "xl") &&
			validatePart(workbook, part) != nil {
			return fmt.Errorf("part %q is truncated or corrupt; export the workbook again", part.Name)
		}
	}
	return nil
}

func validatePart(workbook *excelize.File, part *zip.File) error {
	content, err := part.Open()
	if err != nil {
		return err
	}
	decoder := xml.NewDecoder(content)
	decoder.CharsetReader = workbook.CharsetReader
	decodeError := decoder.Decode(new(struct{}))
	// The checksum is verified at the end of the part.
	_, err = io.Copy(io.Discard, content)
	return errors.Join(decodeError, err, content.Close())
}

func findSheetHeader(rows *excelize.Rows, search *headerSearch) (Header, int) {
	for lineNumber := 1; lineNumber <= maxHeaderLine && rows.Next(); lineNumber++ {
		if values, err := rows.Columns(excelOptions); err == nil && search.tryCandidate(values) {
			return values, lineNumber
		}
	}
	return nil, 0
}

func readSheet(rows *excelize.Rows, lineNumber int, fields []int, submit SubmitFunc) error {
	for {
		block := newBlock(len(fields), blockRowCount)
		for ; len(block.Lines) < blockRowCount && rows.Next(); lineNumber++ {
			if values, err := rows.Columns(excelOptions); err != nil {
				block.Malformed = append(block.Malformed, SkippedRecord{lineNumber, "invalid row"})
			} else if !isBlankRow(values) {
				block.appendRow(lineNumber, values, fields)
			}
		}
		isLast := len(block.Lines) < blockRowCount
		if err := submit(func() *Block { return block }); err != nil {
			return err
		}
		if isLast {
			return rows.Error()
		}
	}
}

// markNumbers types the numeric cells that have a period, which a workbook stores as the decimal mark
// in every locale. Only a cell such as 1.200 needs its stored type, for which excelize loads the sheet.
func markNumbers(workbook *excelize.File, sheet string, fields []int, submit SubmitFunc) SubmitFunc {
	isStoredAsNumber := func(field, line int) bool {
		name, _ := excelize.CoordinatesToCellName(field+1, line) // GetCellType refuses the empty name.
		cellType, err := workbook.GetCellType(sheet, name)
		return err == nil && (cellType == excelize.CellTypeUnset || cellType == excelize.CellTypeNumber)
	}
	return func(decode func() *Block) error {
		block := decode()
		for index, cells := range block.Columns {
			for row, cell := range cells {
				number, err := strconv.ParseFloat(cell.Text, 64)
				if err != nil || !strings.Contains(cell.Text, ".") {
					continue
				}
				if !periodGroupPattern.MatchString(cell.Text) || isStoredAsNumber(fields[index], block.Lines[row]) {
					cells[row] = newFloatCell(number)
				}
			}
		}
		return submit(func() *Block { return block })
	}
}

// ParseSerialDate converts the number as which a workbook stores a date.
func (t *Table) ParseSerialDate(text string) (time.Time, bool) {
	const maxSerial = 2958465 // 9999-12-31
	serial, err := strconv.ParseFloat(text, 64)
	if isInRange := 1 <= serial && serial <= maxSerial; t.Format != FormatExcel || err != nil || !isInRange {
		return time.Time{}, false
	}
	date, err := excelize.ExcelDateToTime(serial, t.hasEpoch1904)
	return date, err == nil
}

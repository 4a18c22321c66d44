package source

import (
	"archive/zip"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math"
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
// Its errors omit the names of the sheets, which may be patient IDs.
func (t *Table) openExcel(file io.ReaderAt, size int64, options Options) error {
	workbook, err := excelize.OpenReader(io.NewSectionReader(file, 0, size), excelOptions)
	if err != nil {
		return fmt.Errorf("open workbook: %w; save it as CSV", err)
	}
	t.Format = FormatExcel
	t.closers = append(t.closers, workbook)
	epoch := Epoch1900
	if properties, err := workbook.GetWorkbookProps(); err == nil && properties.Date1904 != nil &&
		*properties.Date1904 {
		epoch = Epoch1904
	}
	sheets := workbook.GetSheetList()
	if options.Sheet != "" {
		if !slices.Contains(sheets, options.Sheet) {
			return fmt.Errorf("sheet is %q; expected a sheet's name, with its exact case and spaces", options.Sheet)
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
			return fmt.Errorf("the sheets at positions %d and %d, counting hidden ones, both have the columns; "+
				"set the mapping's sheet, or combine them",
				slices.Index(sheets, selectedSheet)+1, slices.Index(sheets, sheet)+1)
		}
		selectedSheet = sheet
		t.Header = header
		t.ReadBlocks = func(fields []int, submit SubmitFunc) error {
			var validation errgroup.Group
			validation.Go(func() error { return validateWorkbook(workbook, file, size) })
			removeMergedRanges(workbook, sheet)
			if options.HasDecimalComma {
				submit = markNumbers(workbook, sheet, fields, submit)
			}
			marks, err := findCellMarks(workbook, sheet, fields, options)
			if err != nil {
				return cmp.Or(validation.Wait(), err)
			}
			reader := sheetReader{rows, epoch, marks}
			return cmp.Or(reader.readSheet(headerLine+1, fields, submit), validation.Wait())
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

// sheetReader reads the rows below a header.
type sheetReader struct {
	rows  *excelize.Rows
	epoch Epoch
	marks cellMarks
}

func (r sheetReader) readSheet(lineNumber int, fields []int, submit SubmitFunc) error {
	rows := r.rows
	for {
		block := newBlock(len(fields), blockRowCount)
		for ; len(block.Lines) < blockRowCount && rows.Next(); lineNumber++ {
			if values, err := rows.Columns(excelOptions); err != nil {
				block.Malformed = append(block.Malformed, SkippedRecord{lineNumber, "invalid row"})
			} else if !isBlankRow(values) || r.marks.hasLine(lineNumber) {
				block.appendRow(lineNumber, values, fields)
			}
		}
		for _, cells := range block.Columns {
			for row := range cells {
				cells[row] = Cell{Text: shortenNumber(cells[row].Text), Epoch: r.epoch}
			}
		}
		r.marks.markCells(block, fields)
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
// in every locale. Only a cell such as 1.200 or 250.10 needs its stored type, for which excelize loads the sheet.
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
				} else if cell.IsDuration {
					cells[row].HasDecimalPoint = true
					continue
				}
				typed := newFloatCell(number)
				typed.Epoch = cell.Epoch
				isGrouped := periodGroupPattern.MatchString(cell.Text)
				if (!isGrouped && typed.String() == cell.Text) || isStoredAsNumber(fields[index], block.Lines[row]) {
					cells[row] = typed
				} else {
					cells[row].HasDecimalPoint = !isGrouped
				}
			}
		}
		return submit(func() *Block { return block })
	}
}

// shortenNumber returns 4.1 for 4.0999999999999996, as which a workbook stores it. It keeps large numbers, which
// may be identifiers.
func shortenNumber(text string) string {
	const displayedDigitCount, maxShortened = 15, 1e9
	if len(text) <= displayedDigitCount+1 || !strings.Contains(text, ".") {
		return text
	}
	number, err := strconv.ParseFloat(text, 64)
	displayed, _ := strconv.ParseFloat(strconv.FormatFloat(number, 'g', displayedDigitCount, 64), 64)
	if err != nil || displayed != number || math.Abs(number) >= maxShortened {
		return text
	}
	return strconv.FormatFloat(number, 'f', -1, 64)
}

// Epoch is the year from which a workbook counts days.
type Epoch uint8

// The epochs. Other formats have none.
const (
	EpochNone Epoch = iota
	Epoch1900
	Epoch1904
)

// ParseSerialDate converts the number as which a workbook stores a date.
func (e Epoch) ParseSerialDate(text string) (time.Time, bool) {
	// A number from the year 2392 on is a date without separators, such as 202403, unless it is the
	// placeholder 9999-12-31 in either epoch.
	const maxSerial, lastDay1900, lastDay1904 = 180000, 2958465, 2957003
	serial, err := strconv.ParseFloat(text, 64)
	isDate := (1 <= serial && serial <= maxSerial) || math.Floor(serial) == lastDay1900 ||
		math.Floor(serial) == lastDay1904
	if e == EpochNone || err != nil || !isDate {
		return time.Time{}, false
	}
	date, err := excelize.ExcelDateToTime(serial, e == Epoch1904)
	return date, err == nil
}

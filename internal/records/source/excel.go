package source

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"time"
)

// openExcel streams the worksheet from the archive, so that no patient record reaches a temporary file.
func (t *Table) openExcel(file io.ReaderAt, size int64, options Options) error {
	workbook, err := openWorkbook(file, size)
	if err != nil {
		return fmt.Errorf("open workbook: %w; save it as CSV", err)
	}
	t.Format, t.hasEpoch1904 = FormatExcel, workbook.Properties.HasEpoch1904
	if names := workbook.listSheetNames(); options.Sheet != "" && !slices.Contains(names, options.Sheet) {
		return fmt.Errorf("sheet is %q; expected one of %q", options.Sheet, names)
	}
	search, selectedSheet := headerSearch{required: options.Required}, ""
	for index, sheet := range workbook.Sheets {
		// A macro module is listed as a sheet without a part.
		if sheet.RelationshipID == "" || options.Sheet != "" && sheet.Name != options.Sheet {
			continue
		}
		rows, err := workbook.openSheet(index)
		var header Header
		if err == nil {
			header, err = rows.findHeader(&search)
		}
		if err != nil {
			return fmt.Errorf("sheet %q: %w", sheet.Name, explainCorruption(err))
		}
		if header == nil {
			continue
		}
		if selectedSheet != "" {
			return fmt.Errorf("sheets %q and %q both have the columns; set the mapping's sheet, or combine them", selectedSheet, sheet.Name)
		}
		selectedSheet, t.Header, t.ReadBlocks = sheet.Name, header, rows.readBlocks
	}
	if selectedSheet == "" {
		return search.explainFailure()
	}
	return nil
}

// findHeader returns nil if no row up to maxHeaderLine has the required names.
func (r *sheetReader) findHeader(search *headerSearch) (Header, error) {
	for r.readRow() {
		if r.lineNumber > maxHeaderLine {
			return nil, nil
		}
		if header := slices.Clone(r.values); !r.isMalformed && search.tryCandidate(header) {
			return header, nil
		}
	}
	return nil, r.checkEnd()
}

func (r *sheetReader) readBlocks(fields []int, submit SubmitFunc) error {
	for isLast := false; !isLast; {
		block := newBlock(len(fields), blockRowCount)
		for len(block.Lines) < blockRowCount && r.readRow() {
			if r.isMalformed {
				block.MalformedLines = append(block.MalformedLines, r.lineNumber)
			} else if !isBlankRow(r.values) {
				block.appendRow(r.lineNumber, r.values, fields)
			}
		}
		isLast = len(block.Lines) < blockRowCount
		if err := submit(func() *Block { return block }); err != nil {
			return err
		}
	}
	return explainCorruption(r.checkEnd())
}

// ParseSerialDate converts the number as which a workbook stores a date, to the nearest second.
func (t *Table) ParseSerialDate(text string) (time.Time, bool) {
	const maxSerial = 2958465 // 9999-12-31
	const secondsPerDay = 24 * 60 * 60
	serial, err := strconv.ParseFloat(text, 64)
	if isInRange := 1 <= serial && serial <= maxSerial; t.Format != FormatExcel || err != nil || !isInRange {
		return time.Time{}, false
	}
	epoch := time.Date(1899, time.December, 30, 0, 0, 0, 0, time.UTC)
	if t.hasEpoch1904 {
		epoch = time.Date(1904, time.January, 1, 0, 0, 0, 0, time.UTC)
	}
	return time.Unix(epoch.Unix()+int64(math.Round(serial*secondsPerDay)), 0).UTC(), true
}

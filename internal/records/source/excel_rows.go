package source

import (
	"bytes"
	"regexp"
	"strconv"
	"unicode/utf16"
)

// escapePattern matches a run of UTF-16 code units in Excel's _xHHHH_ notation.
var escapePattern = regexp.MustCompile(`(_x[0-9a-fA-F]{4}_)+`)

// sheetReader streams the stored values of a worksheet. They are independent of a cell's display
// format, which may round or group digits.
type sheetReader struct {
	*xmlScanner
	sharedStrings []string
	buffer        []byte

	// These describe the row that readRow read last.
	lineNumber  int
	values      []string
	isMalformed bool
}

// readRow returns false at the end of the worksheet or on an error.
func (r *sheetReader) readRow() bool {
	if !r.findElement("row") {
		return false
	}
	declaredNumber, _ := strconv.Atoi(string(r.getAttribute("r")))
	r.lineNumber, r.values, r.isMalformed = max(declaredNumber, r.lineNumber+1), r.values[:0], false
	for name := range r.scanDescendants {
		if string(name) == "c" && !r.readCell() {
			r.isMalformed = true
		}
	}
	// Formatted empty cells may extend to the worksheet's last column.
	for len(r.values) > 0 && r.values[len(r.values)-1] == "" {
		r.values = r.values[:len(r.values)-1]
	}
	return true
}

// readCell stores the current cell in values, and reports whether it is valid.
func (r *sheetReader) readCell() (isValid bool) {
	column := len(r.values)
	if reference := r.getAttribute("r"); len(reference) > 0 {
		column = parseColumnIndex(reference)
	}
	if column < 0 || column >= maxFieldCount {
		return false
	}
	for len(r.values) <= column {
		r.values = append(r.values, "")
	}
	isShared := string(r.getAttribute("t")) == "s"
	if r.buffer, isValid = readExcelText(r.xmlScanner, r.buffer); !isShared || len(r.buffer) == 0 {
		r.values[column] = string(r.buffer)
		return isValid
	}
	index, err := strconv.Atoi(string(bytes.TrimSpace(r.buffer)))
	if err != nil || index < 0 || index >= len(r.sharedStrings) {
		return false
	}
	r.values[column] = r.sharedStrings[index]
	return isValid && r.values[column] != invalidSharedString
}

// parseColumnIndex returns the zero-based column of a reference such as "AB12". An invalid one
// gives an index outside of the worksheet.
func parseColumnIndex(reference []byte) int {
	const lowercaseBit, letterCount = 0x20, 26
	number := 0
	for _, character := range reference {
		letterIndex := (character | lowercaseBit) - 'a'
		if letterIndex >= letterCount || number > maxFieldCount {
			break
		}
		number = number*letterCount + int(letterIndex) + 1
	}
	return number - 1
}

// readExcelText returns the text of the current cell or shared string, without its formula and
// phonetic hints. It reuses buffer.
func readExcelText(scanner *xmlScanner, buffer []byte) (text []byte, isValid bool) {
	text, isValid = buffer[:0], true
	for name := range scanner.scanDescendants {
		switch string(name) {
		case "v", "t":
			var isPartValid bool
			text, isPartValid = scanner.appendText(text)
			isValid = isValid && isPartValid
		case "is":
			text = text[:0] // An inline string replaces a cached value.
		case "rPh", "extLst":
			scanner.skipElement()
		}
	}
	if bytes.Contains(text, []byte("_x")) {
		text = escapePattern.ReplaceAllFunc(text, decodeEscapes)
	}
	return text, isValid
}

func decodeEscapes(escapes []byte) []byte {
	var units []uint16
	for ; len(escapes) > 0; escapes = escapes[len("_xHHHH_"):] {
		unit, _ := strconv.ParseUint(string(escapes[2:6]), 16, 16)
		units = append(units, uint16(unit))
	}
	return []byte(string(utf16.Decode(units)))
}

package source

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"unicode"
)

// csvReader parses RFC 4180. It differs from encoding/csv in that a quote that is never closed
// costs only its own line. See journal/bugs/input/quoted-note-becomes-patients.md.
type csvReader struct {
	lines     *lineReader
	separator byte
	header    Header
	// A record may omit the fields under the unnamed columns at the end of the header.
	minFieldCount, maxFieldCount int
	// searchedLines holds the line at which the last search for a closing quote ended. A search from an
	// earlier line would end there too, and repeating it would take quadratic time.
	searchedLines [escapeStyleCount]int
	// searchReaders continue the searches that would fill the memory. They are nil unless the file is regular.
	searchReaders [escapeStyleCount]func() (*lineReader, error)
	// isSingleLine is set if no field spans lines. normalizeID is nil unless the patient IDs at idIndex decide that.
	isSingleLine bool
	idIndex      int
	normalizeID  func(string) string
	// fieldBuffer is used by readRecord only, because blocks are decoded in parallel.
	fieldBuffer []string
}

func (t *Table) openCSV(file *os.File, options Options) error {
	lines, err := newLineReader(file, options.Encoding)
	if err != nil {
		return err
	}
	search := headerSearch{required: options.Required}
	separators := []byte(",;\t|")
	if len(options.Required) > 1 {
		separators = append(separators, ' ') // A single name could be a word of a title.
	}
	if options.Header != nil {
		// The first line is a record, and no record may select the separator or terminator for the others.
		lines.terminator = '\n'
		t.startCSV(
			&csvReader{lines: lines, separator: cmp.Or(options.Separator, ",")[0]},
			file,
			options.Header,
			options,
		)
		return nil
	}
	for range maxHeaderLine {
		first, _ := lines.readLine()
		if len(first.text) > maxLineSize {
			continue
		}
		for _, separator := range separators {
			reader := &csvReader{lines: lines, separator: separator}
			text, continuationCount := reader.extendRecord(first)
			header, _ := reader.splitFields(text, nil)
			if search.tryCandidate(header) {
				lines.skipLines(continuationCount)
				t.startCSV(reader, file, header, options)
				return nil
			}
		}
	}
	return cmp.Or(lines.getError(), search.explainFailure())
}

func (t *Table) startCSV(reader *csvReader, file *os.File, header Header, options Options) {
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		for style := range reader.searchReaders {
			reader.searchReaders[style] = sync.OnceValues(func() (*lineReader, error) {
				lines, err := newLineReader(io.NewSectionReader(file, 0, info.Size()), options.Encoding)
				if err == nil {
					lines.terminator = reader.lines.terminator
				}
				return lines, err
			})
		}
	}
	if options.HasRowNames {
		header = slices.Concat(Header{""}, header)
	}
	reader.header = header
	reader.minFieldCount = len(header)
	reader.maxFieldCount = len(header)
	for reader.minFieldCount > 1 && isBlankRow(header[reader.minFieldCount-1:]) {
		reader.minFieldCount--
	}
	if options.HasMultilineFields != nil {
		reader.isSingleLine = !*options.HasMultilineFields
	} else if matches := header.Find(options.PatientID); options.PatientID != "" && matches != nil {
		reader.idIndex, reader.normalizeID = matches[0], options.NormalizeID
	}
	t.Format = FormatCSV
	t.Header = header
	t.Separator = reader.separator
	t.ReadBlocks = reader.readBlocks
}

func (r *csvReader) readBlocks(fields []int, submit SubmitFunc) error {
	return r.lines.submitRecords(r.readRecord, func(records []line) *Block { return r.decodeBlock(records, fields) },
		submit)
}

func (r *csvReader) readRecord() (line, bool) {
	record, exists := r.lines.readLine()
	text, continuationCount := r.extendRecord(record)
	if continuationCount > 0 && r.hasStrayQuotes(strings.Split(text, "\n")) {
		text, continuationCount = record.text, 0
	}
	r.lines.skipLines(continuationCount)
	record.text = text
	if continuationCount > 0 {
		record.quotedRecordCount = r.countQuotedRecords(text)
	}
	if r.minFieldCount > 1 && text != "" && strings.IndexByte(text, r.separator) < 0 {
		record.isFooter = r.lines.isInFooter(r.separator)
	}
	if len(text) > maxLineSize {
		record.text, record.isOversized = "", true
	}
	return record, exists
}

func (r *csvReader) hasFieldCount(values []string) bool {
	return (r.minFieldCount <= len(values) && len(values) <= r.maxFieldCount) || r.hasTrailingSeparator(values)
}

func (r *csvReader) hasTrailingSeparator(values []string) bool {
	return len(values) == r.maxFieldCount+1 && isBlankRow(values[r.maxFieldCount:])
}

// isReorderedHeader finds where files were concatenated. That line must not change how other patients are read.
func (r *csvReader) isReorderedHeader(values []string) bool {
	return slices.Contains(r.header, values[0]) && strings.ContainsFunc(values[0], unicode.IsLetter) &&
		!slices.Equal(values, r.header) &&
		slices.Equal(slices.Sorted(slices.Values(values)), slices.Sorted(slices.Values(r.header)))
}

func (r *csvReader) decodeBlock(records []line, fields []int) *Block {
	block := newBlock(len(fields), len(records))
	buffer := make([]string, 0, r.maxFieldCount)
	for _, record := range records {
		if count := record.quotedRecordCount; count > 0 {
			quoted := []SkippedRecord{{record.number, fmt.Sprint(count, " lines")}}
			block.Quoted = append(block.Quoted, slices.Repeat(quoted, count)...)
		}
		values, quoting := r.parseRecord(record.text, buffer)
		switch {
		case record.isOversized:
			block.Malformed = append(block.Malformed, SkippedRecord{record.number, errOversizedLine.Error()})
		case quoting == quotingOpen:
			block.Malformed = append(block.Malformed, SkippedRecord{record.number, "an unclosed quote"})
		case isBlankRow(values):
		case record.isFooter:
			block.Ignored = append(block.Ignored, SkippedRecord{record.number, "a footer"})
		case r.isReorderedHeader(values):
			cause := "a second header, in another order, so the records below it are misread; give the files separately"
			block.Malformed = append(block.Malformed, SkippedRecord{record.number, cause})
		case r.hasFieldCount(values):
			if r.hasTrailingSeparator(values) {
				block.TrailingRows = append(block.TrailingRows, len(block.Lines))
				block.TrailingValues = append(block.TrailingValues, slices.Clone(values))
			}
			block.appendRow(record.number, values, fields)
		default:
			cause := fmt.Sprintf("%d fields; the header has %d", len(values), r.maxFieldCount)
			block.Malformed = append(block.Malformed, SkippedRecord{record.number, cause})
		}
	}
	return block
}

// quoting classifies the use of quotes in a record.
type quoting int

const (
	quotingStrict  quoting = iota // as RFC 4180 requires
	quotingLiteral                // a quote inside an unquoted field, or text after a closing quote
	quotingOpen                   // the last quoted field is not closed
)

// backslashReplacer rewrites the escapes of Spark and MySQL as those of RFC 4180.
var backslashReplacer = strings.NewReplacer(`\\`, `\`, `\"`, `""`)

// parseRecord is splitFields, except for a record that is well formed only with backslash escapes.
func (r *csvReader) parseRecord(text string, buffer []string) ([]string, quoting) {
	values, result := r.splitFields(text, buffer)
	if (result == quotingStrict && r.hasFieldCount(values)) || !strings.Contains(text, `\"`) {
		return values, result
	}
	unescaped, unescapedResult := r.splitFields(backslashReplacer.Replace(text), nil)
	if unescapedResult == quotingStrict && r.hasFieldCount(unescaped) {
		return unescaped, quotingStrict
	}
	return values, result
}

// splitFields appends the fields of text to values.
func (r *csvReader) splitFields(text string, values []string) ([]string, quoting) {
	if r.separator == ' ' {
		text = strings.TrimRight(text, " ")
	}
	result := quotingStrict
	for start := 0; start <= len(text); start++ {
		for start < len(text) && text[start] == ' ' {
			start++
		}
		quoted := ""
		isQuoted := start < len(text) && text[start] == '"'
		if isQuoted {
			end := findClosingQuote(text, start+1)
			if end < 0 {
				return values, quotingOpen
			}
			quoted = strings.ReplaceAll(text[start+1:end], `""`, `"`)
			start = end + 1
		}
		end := start
		for ; end < len(text) && text[end] != r.separator; end++ {
			if text[end] == '"' || (isQuoted && text[end] != ' ') {
				result = quotingLiteral
			}
		}
		value := text[start:end]
		if isQuoted {
			value = quoted + strings.TrimRight(value, " ")
		}
		values = append(values, value)
		start = end
	}
	return values, result
}

// findClosingQuote returns the index of the first quote from start on that is not doubled, or -1.
func findClosingQuote(text string, start int) int {
	for index := start; index < len(text); index++ {
		if text[index] == '"' {
			if index+1 == len(text) || text[index+1] != '"' {
				return index
			}
			index++
		}
	}
	return -1
}

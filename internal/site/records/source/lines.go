package source

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// maxLineSize bounds a CSV record. A longer one is skipped as malformed.
	maxLineSize = 1 << 20
	// maxLookaheadSize bounds the memory that is used to find the end of a CSV record, in which each line
	// takes lookaheadLineOverhead more bytes than its text. A file that can be read twice is searched by a second reader
	// from maxBufferedSize on.
	maxLookaheadSize      = 1 << 30
	maxBufferedSize       = 8 << 20
	lookaheadLineOverhead = 32
	// An oversized line is kept only to find where its quoted fields end. That needs the parts that have a quote, up to
	// maxQuotedLineSize, and contextSize bytes at each end of the others.
	maxQuotedLineSize = 64 << 20
	contextSize       = 256
)

var errOversizedLine = errors.New("a record over 1 MiB")

// line is a physical line without its terminator, or several that form one CSV record.
type line struct {
	text        string
	number      int
	isOversized bool
	// isFooter marks a last line without a separator, such as "(20 rows affected)".
	isFooter bool
	// quotedRecordCount is the result of countQuotedRecords.
	quotedRecordCount int
}

// lineReader reads lines with lookahead.
type lineReader struct {
	reader     *bufio.Reader
	terminator byte
	lineCount  int
	lookahead  []line
	// hasSharedLines marks FHIR lines, which may hold several patients. An oversized one is an error, because
	// dropping it would let one patient remove the others.
	hasSharedLines bool
	// err is io.EOF at the end of an intact file.
	err error
}

// newLineReader decompresses file if it is gzip, and decodes it to UTF-8.
func newLineReader(file io.Reader, encodingName string) (_ *lineReader, err error) {
	characterSet := encoding.Nop
	if encodingName != "" {
		if characterSet, err = htmlindex.Get(encodingName); err != nil {
			return nil, fmt.Errorf("encoding is %q; expected a name such as utf-8, utf-16le or windows-1252",
				encodingName)
		}
	}
	buffered := bufio.NewReaderSize(file, 1<<16)
	file = buffered
	if signature, _ := buffered.Peek(2); string(signature) == "\x1f\x8b" {
		if file, err = gzip.NewReader(buffered); err != nil {
			return nil, fmt.Errorf("decompress: %w", err)
		}
	}
	decoded := transform.NewReader(file, unicode.BOMOverride(characterSet.NewDecoder()))
	lines := &lineReader{reader: bufio.NewReaderSize(decoded, maxLineSize), terminator: '\n'}
	// The first line alone selects the terminator. A read error is returned again by readLine.
	prefix, _ := lines.reader.Peek(maxLineSize)
	if end := bytes.IndexAny(prefix, "\r\n"); end >= 0 &&
		!bytes.HasPrefix(bytes.TrimLeft(prefix[end:], "\r"), []byte("\n")) {
		lines.terminator = '\r'
	}
	return lines, nil
}

func (r *lineReader) readPhysicalLine() (line, bool) {
	if r.err != nil {
		return line{}, false
	}
	r.lineCount++
	var text strings.Builder
	var filter unreadStringFilter
	for r.err = bufio.ErrBufferFull; errors.Is(r.err, bufio.ErrBufferFull); {
		var content []byte
		content, r.err = r.reader.ReadSlice(r.terminator)
		switch {
		case r.hasSharedLines && (text.Len() > 0 || errors.Is(r.err, bufio.ErrBufferFull)):
			if filter.writePart(&text, content); text.Len() > maxResourceLineSize {
				r.err = errOversizedResourceLine
				return line{}, false
			}
		case text.Len() <= maxLineSize+len("\r\n"):
			text.Write(content)
		case text.Len() > maxQuotedLineSize:
		case len(content) > 2*contextSize && bytes.IndexByte(content, '"') < 0:
			text.Write(content[:contextSize])
			text.Write(content[len(content)-contextSize:])
		default:
			text.Write(content)
		}
	}
	return line{text: strings.Trim(text.String(), "\r\n"), number: r.lineCount}, text.Len() > 0
}

// readLine returns the next line, or false at the end of the file or on an error.
func (r *lineReader) readLine() (line, bool) {
	if len(r.lookahead) == 0 {
		return r.readPhysicalLine()
	}
	next := r.lookahead[0]
	r.skipLines(1)
	return next, true
}

// peekLine returns the line that follows offset other unread lines.
func (r *lineReader) peekLine(offset int) (line, bool) {
	for len(r.lookahead) <= offset {
		next, exists := r.readPhysicalLine()
		if !exists {
			return line{}, false
		}
		r.lookahead = append(r.lookahead, next)
	}
	return r.lookahead[offset], true
}

// isInFooter reports whether the last line that was read is among the file's last maxFooterLineCount lines that are not
// empty, and no later one has separator.
func (r *lineReader) isInFooter(separator byte) bool {
	lineCount := 1
	for offset := range maxHeaderLine {
		next, exists := r.peekLine(offset)
		if next.text != "" {
			lineCount++
		}
		if !exists || lineCount > maxFooterLineCount || strings.IndexByte(next.text, separator) >= 0 {
			return !exists
		}
	}
	return false
}

// skipLines discards the next lineCount lines.
func (r *lineReader) skipLines(lineCount int) {
	bufferedCount := min(lineCount, len(r.lookahead))
	clear(r.lookahead[:bufferedCount]) // Releases their text.
	r.lookahead = r.lookahead[bufferedCount:]
	for range lineCount - bufferedCount {
		r.readPhysicalLine()
	}
}

// readLineAt discards the lines before the one at number, which must be unread, and returns that one.
func (r *lineReader) readLineAt(number int) (line, bool) {
	r.skipLines(number - r.lineCount - 1)
	return r.readPhysicalLine()
}

func (r *lineReader) getError() error {
	if r.err == nil || errors.Is(r.err, io.EOF) {
		return nil
	} else if errors.Is(r.err, errOversizedResourceLine) {
		return fmt.Errorf("line %d %w", r.lineCount, r.err)
	}
	return fmt.Errorf("the file is truncated or corrupt (%w); export it again", r.err)
}

// submitRecords groups the results of readRecord, and submits a decoder for each group.
func (r *lineReader) submitRecords(
	readRecord func() (line, bool), decode func([]line) *Block, submit SubmitFunc,
) error {
	return r.groupRecords(readRecord, func(records []line) error {
		return submit(func() *Block { return decode(records) })
	})
}

// groupRecords passes the results of readRecord to handleGroup, a block at a time.
func (r *lineReader) groupRecords(readRecord func() (line, bool), handleGroup func([]line) error) error {
	for {
		records := make([]line, 0, blockRowCount)
		for size := 0; size < blockSize && len(records) < blockRowCount; {
			record, exists := readRecord()
			if !exists {
				break
			}
			records = append(records, record)
			size = size + len(record.text)
		}
		if len(records) == 0 {
			return r.getError()
		}
		if err := handleGroup(records); err != nil {
			return err
		}
	}
}

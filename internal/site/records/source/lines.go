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
	// maxLineSize bounds the memory that one line uses. A longer line is skipped as malformed.
	maxLineSize = 1 << 20
	// maxSharedLineSize bounds a line that may hold several patients. A longer one is an error, because
	// skipping it would let one patient remove the others.
	maxSharedLineSize = 256 << 20
)

var (
	errOversizedLine       = errors.New("a line over 1 MiB")
	errOversizedSharedLine = errors.New("is over the limit of 256 MiB; write a Bundle's resources one to a line")
)

// line is a physical line without its terminator, or several that form one CSV record.
type line struct {
	text        string
	number      int
	isOversized bool
}

// lineReader reads lines with lookahead.
type lineReader struct {
	reader     *bufio.Reader
	terminator byte
	lineCount  int
	lookahead  []line
	// hasSharedLines replaces maxLineSize by maxSharedLineSize.
	hasSharedLines bool
	// err is io.EOF at the end of an intact file.
	err error
}

// newLineReader decompresses file if it is gzip, and decodes it to UTF-8.
func newLineReader(file io.Reader, encodingName string) (_ *lineReader, err error) {
	characterSet := encoding.Nop
	if encodingName != "" {
		if characterSet, err = htmlindex.Get(encodingName); err != nil {
			return nil, fmt.Errorf(
				"encoding is %q; expected a name such as utf-8, utf-16le or windows-1252",
				encodingName,
			)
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
	if r.hasSharedLines {
		return r.readSharedLine()
	}
	content, err := r.reader.ReadSlice(r.terminator)
	isOversized := errors.Is(err, bufio.ErrBufferFull)
	for errors.Is(err, bufio.ErrBufferFull) {
		content = nil
		_, err = r.reader.ReadSlice(r.terminator)
	}
	r.err = err
	return line{string(bytes.Trim(content, "\r\n")), r.lineCount, isOversized}, len(content) > 0 || isOversized
}

func (r *lineReader) readSharedLine() (line, bool) {
	var text strings.Builder
	for text.Len() <= maxSharedLineSize {
		content, err := r.reader.ReadSlice(r.terminator)
		text.Write(content)
		if !errors.Is(err, bufio.ErrBufferFull) {
			r.err = err
			return line{text: strings.Trim(text.String(), "\r\n"), number: r.lineCount}, text.Len() > 0
		}
	}
	r.err = errOversizedSharedLine
	return line{}, false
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

// skipLines discards lineCount lines that peekLine returned.
func (r *lineReader) skipLines(lineCount int) { r.lookahead = r.lookahead[lineCount:] }

func (r *lineReader) getError() error {
	if r.err == nil || errors.Is(r.err, io.EOF) {
		return nil
	}
	if errors.Is(r.err, errOversizedSharedLine) {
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

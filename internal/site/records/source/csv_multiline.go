package source

import (
	"slices"
	"strings"
)

// escapeStyle is the way in which a quoted field holds a quote.
type escapeStyle int

const (
	escapeDoubled escapeStyle = iota
	escapeBackslash
	escapeStyleCount
)

func (s escapeStyle) convertEscapes(text string) string {
	if s == escapeBackslash && strings.Contains(text, `\"`) {
		return backslashReplacer.Replace(text)
	}
	return text
}

// extendRecord appends to first the following lines that belong to its quoted fields, whatever they
// hold. It returns the record and the number of lines appended, which is 0 if a quote is not closed.
func (r *csvReader) extendRecord(first line) (string, int) {
	if r.isSingleLine || !strings.Contains(first.text, `"`) {
		return first.text, 0
	}
	standard, standardCount := r.joinLines(first, escapeDoubled)
	isStrict := false
	if standardCount > 0 {
		values, quoting := r.splitFields(standard, nil)
		if isHeader := r.maxFieldCount == 0; isHeader || r.hasFieldCount(values) {
			return standard, standardCount
		}
		isStrict = quoting == quotingStrict
	}
	if r.isWholeRecord(first.text) {
		return first.text, 0
	}
	if escaped, count := r.joinLines(first, escapeBackslash); count > 0 && r.isWholeRecord(escaped) {
		return escaped, count
	}
	if isStrict {
		return standard, standardCount // One record with a wrong field count.
	}
	return first.text, 0
}

// joinLines returns the lines from first to the end of its last quoted field, and the number of those
// after first. That is 0 if first has no open field, or if no separator or line end follows its closing quote.
func (r *csvReader) joinLines(first line, style escapeStyle) (string, int) {
	if first.number < r.searchedLines[style] || !r.hasOpenField(style.convertEscapes(first.text)) {
		return "", 0
	}
	sizeLimit := maxLookaheadSize
	if r.maxFieldCount == 0 {
		sizeLimit = maxLineSize
	}
	parts := []string{first.text}
	for offset, size := 0, 0; size < sizeLimit; offset++ {
		isBuffered := size < maxBufferedSize || r.searchReaders[style] == nil
		next, exists := r.findLine(first, offset, style, isBuffered)
		if !exists {
			break
		}
		r.searchedLines[style] = next.number
		text := style.convertEscapes(next.text)
		end := findClosingQuote(text, 0)
		if isBuffered || end >= 0 { // The record is oversized by then, and only the ends of its fields matter.
			parts, size = append(parts, next.text), size+len(next.text)+lookaheadLineOverhead
		}
		if end < 0 {
			continue
		}
		if !r.isFieldEnd(text[end+1:]) {
			break
		}
		if !r.hasOpenField(`"` + text) {
			return strings.Join(parts, "\n"), offset + 1
		}
	}
	return "", 0
}

// findLine returns the line that follows first and offset others. The searches of one style only move forward.
func (r *csvReader) findLine(first line, offset int, style escapeStyle, isBuffered bool) (line, bool) {
	if isBuffered {
		return r.lines.peekLine(offset)
	}
	lines, err := r.searchReaders[style]()
	if err != nil {
		return line{}, false // The main reader reports a damaged file.
	}
	return lines.readLineAt(first.number + offset + 1)
}

func (r *csvReader) hasOpenField(text string) bool {
	var result quoting
	r.fieldBuffer, result = r.splitFields(text, r.fieldBuffer[:0])
	return result == quotingOpen
}

func (r *csvReader) isFieldEnd(rest string) bool {
	if r.separator != ' ' {
		rest = strings.TrimLeft(rest, " ")
	}
	return rest == "" || rest[0] == r.separator
}

func (r *csvReader) isWholeRecord(text string) bool {
	values, quoting := r.parseRecord(text, r.fieldBuffer[:0])
	return quoting == quotingStrict && r.hasFieldCount(values)
}

// hasStrayQuotes reports whether the lines of a record with a quoted field are rather two records of
// one patient, with other records between them. That patient must not remove those.
func (r *csvReader) hasStrayQuotes(parts []string) bool {
	if r.normalizeID == nil {
		return false
	}
	// The text after a stray quote may hold separators, so the ID is sought from both ends.
	listIDs := func(text string) []string {
		values, _ := r.splitFields(strings.ReplaceAll(text, `"`, ""), nil)
		if len(values) < r.minFieldCount || len(values) <= r.idIndex {
			return nil
		}
		shift := max(len(values)-r.maxFieldCount, 0)
		return []string{r.normalizeID(values[r.idIndex]), r.normalizeID(values[r.idIndex+shift*min(r.idIndex, 1)])}
	}
	firstIDs := listIDs(parts[0])
	return firstIDs != nil &&
		slices.ContainsFunc(listIDs(parts[len(parts)-1]),
			func(id string) bool { return id != "" && slices.Contains(firstIDs, id) }) &&
		slices.ContainsFunc(parts[1:len(parts)-1], r.isWholeRecord)
}

// countQuotedRecords counts the later lines of a record that would be records if its quotes were stray ones. It is 0
// unless the first and the last line would be records too, because the quoted field is then the only valid reading.
func (r *csvReader) countQuotedRecords(text string) (count int) {
	isRecord := func(part string) bool {
		values, _ := r.splitFields(strings.ReplaceAll(part, `"`, ""), nil)
		return r.hasFieldCount(values) || r.isWholeRecord(part+`"`) || r.isWholeRecord(strings.TrimSuffix(part, `"`))
	}
	parts := strings.Split(text, "\n")
	if !isRecord(parts[0]) || !isRecord(parts[len(parts)-1]) {
		return 0
	}
	for _, part := range parts[1 : len(parts)-1] {
		if r.isWholeRecord(part) {
			count++
		}
	}
	return count + min(count, 1)
}

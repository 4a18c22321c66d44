package source

import "strings"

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
	if !strings.Contains(first.text, `"`) {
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
	for offset, size := 0, 0; size < sizeLimit; offset++ {
		next, exists := r.lines.peekLine(offset)
		if !exists {
			break
		}
		r.searchedLines[style] = next.number
		size += len(next.text) + lookaheadLineOverhead
		text := style.convertEscapes(next.text)
		end := findClosingQuote(text, 0)
		if end < 0 {
			continue
		}
		if !r.isFieldEnd(text[end+1:]) {
			break
		}
		if !r.hasOpenField(`"` + text) {
			parts := []string{first.text}
			for _, part := range r.lines.lookahead[:offset+1] {
				parts = append(parts, part.text)
			}
			return strings.Join(parts, "\n"), offset + 1
		}
	}
	return "", 0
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

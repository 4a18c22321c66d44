package source

import (
	"bytes"
	"errors"
	"strings"
)

// maxResourceLineSize bounds a FHIR line, without the strings that unreadStringFilter removes.
const maxResourceLineSize = 128 << 20

var errOversizedResourceLine = errors.New("has more than the limit of 128 MiB, without attachments and narratives; " +
	"export one resource, or one patient's Bundle, on each line")

// unreadStringFilter copies a line of JSON in parts. It empties the elements "data" and "div", which hold attachments,
// sampled data and narratives, and which resource does not read.
type unreadStringFilter struct{ isInString, isEscaped, isUnread bool }

func (f *unreadStringFilter) writePart(output *strings.Builder, part []byte) {
	for len(part) > 0 {
		end, isQuote := 1, false
		if f.isEscaped {
			f.isEscaped = false
		} else if index := bytes.IndexAny(part, `"\`); index < 0 {
			end = len(part)
		} else {
			end, isQuote = index+1, part[index] == '"'
			f.isEscaped = f.isInString && !isQuote
		}
		if !f.isUnread {
			output.Write(part[:end])
		} else if isQuote {
			output.WriteByte('"')
		}
		if isQuote {
			f.isInString = !f.isInString
			f.isUnread = f.isInString && endsWithUnreadName(strings.TrimSuffix(output.String(), `"`))
		}
		part = part[end:]
	}
}

func endsWithUnreadName(text string) bool {
	text, isValue := strings.CutSuffix(strings.TrimRight(text, " \t"), ":")
	text = strings.TrimRight(text, " \t")
	return isValue && (strings.HasSuffix(text, `"data"`) || strings.HasSuffix(text, `"div"`))
}

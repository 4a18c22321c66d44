package source

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"slices"
)

// maxXMLTokenSize is far above the 32,767 characters that an Excel cell can hold.
const maxXMLTokenSize = 16 << 20

// textMarkup holds the delimiters of the markup that is scanned as part of the text.
var textMarkup = [][2][]byte{
	{[]byte("<![CDATA["), []byte("]]>")}, {[]byte("<!--"), []byte("-->")}, {[]byte("<?"), []byte("?>")},
}

// xmlScanner streams the tags of a document without allocating, because encoding/xml takes minutes
// for a full worksheet. Its slices are valid until the next scan. See journal/command-speed.md.
type xmlScanner struct {
	tokens *bufio.Scanner
	// rawText is the undecoded content between the previous tag and this one.
	rawText []byte
	// name has no namespace prefix.
	name, attributes []byte
	// Both are true for an empty-element tag.
	isStart, isEnd bool
	// depth counts the elements that are open after this tag.
	depth int
}

func newXMLScanner(document io.Reader) *xmlScanner {
	s := &xmlScanner{tokens: bufio.NewScanner(document)}
	s.tokens.Buffer(make([]byte, 1<<16), maxXMLTokenSize)
	s.tokens.Split(s.splitTag)
	return s
}

// splitTag is a bufio.SplitFunc that consumes one tag and the text before it.
func (s *xmlScanner) splitTag(data []byte, _ bool) (int, []byte, error) {
	start := findTagStart(data)
	for end := start + 1; end < len(data); end++ {
		switch character := data[end]; character {
		case '"', '\'':
			for end++; end < len(data) && data[end] != character; {
				end++
			}
		case '>':
			s.rawText = data[:start]
			return end + 1, data[start+1 : end], nil
		}
	}
	return 0, nil, nil
}

// findTagStart returns len(data) if no tag is known to start in data.
func findTagStart(data []byte) int {
	for index := 0; index+1 < len(data); index++ {
		if data[index] != '<' {
			continue
		}
		if next := data[index+1]; next != '!' && next != '?' {
			return index
		}
		for _, delimiters := range textMarkup {
			if content, isMatch := bytes.CutPrefix(data[index:], delimiters[0]); isMatch {
				_, rest, _ := bytes.Cut(content, delimiters[1])
				index = len(data) - len(rest) - 1
				break
			}
		}
	}
	return len(data)
}

// scanTag advances to the next tag. It returns false at the end of the input or on an error.
func (s *xmlScanner) scanTag() bool {
	if !s.tokens.Scan() || len(s.tokens.Bytes()) == 0 {
		return false
	}
	tag := s.tokens.Bytes()
	s.isStart, s.isEnd = tag[0] != '/', tag[0] == '/' || tag[len(tag)-1] == '/'
	switch {
	case !s.isStart:
		tag, s.depth = tag[1:], s.depth-1
	case s.isEnd:
		tag = tag[:len(tag)-1]
	default:
		s.depth++
	}
	nameStart, nameEnd := 0, 0
	for ; nameEnd < len(tag) && tag[nameEnd] > ' '; nameEnd++ {
		if tag[nameEnd] == ':' {
			nameStart = nameEnd + 1
		}
	}
	s.name, s.attributes = tag[nameStart:nameEnd], tag[nameEnd:]
	return true
}

// scanDescendants is an iterator over the names of the start tags inside the current element.
func (s *xmlScanner) scanDescendants(yield func(name []byte) bool) {
	if s.isEnd {
		return
	}
	for depth := s.depth; s.scanTag() && s.depth >= depth; {
		if s.isStart && !yield(s.name) {
			return
		}
	}
}

// skipElement consumes the current element.
func (s *xmlScanner) skipElement() (descendantCount int) {
	for range s.scanDescendants {
		descendantCount++
	}
	return descendantCount
}

// findElement advances to the next start tag with the given name.
func (s *xmlScanner) findElement(name string) bool {
	for s.scanTag() {
		if s.isStart && string(s.name) == name {
			return true
		}
	}
	return false
}

// getAttribute returns the undecoded value of an attribute of the current tag, or nil.
func (s *xmlScanner) getAttribute(name string) []byte {
	for rest := s.attributes; ; {
		equalsIndex := bytes.IndexByte(rest, '=')
		quoted := bytes.TrimSpace(rest[equalsIndex+1:])
		if equalsIndex < 0 || len(quoted) < 2 {
			return nil
		}
		valueEnd := 1 + max(0, bytes.IndexByte(quoted[1:], quoted[0]))
		if string(bytes.TrimSpace(rest[:equalsIndex])) == name {
			return quoted[1:valueEnd]
		}
		rest = quoted[valueEnd+1:]
	}
}

// appendText consumes the current element and appends its text. It returns false if the element
// has children or invalid text.
func (s *xmlScanner) appendText(text []byte) (_ []byte, isValid bool) {
	if s.isEnd {
		return text, true
	}
	isValid = s.skipElement() == 0
	if !slices.ContainsFunc(s.rawText, func(character byte) bool { return character == '&' || character == '<' || character == '\r' }) {
		return append(text, s.rawText...), isValid
	}
	var decoded string
	err := xml.Unmarshal(slices.Concat([]byte("<t>"), s.rawText, []byte("</t>")), &decoded)
	return append(text, decoded...), isValid && err == nil
}

// checkEnd reports whether the scan stopped before the end of an intact document.
func (s *xmlScanner) checkEnd() error {
	if s.depth != 0 {
		return cmp.Or(s.tokens.Err(), errors.New("the XML elements are unbalanced"))
	}
	return s.tokens.Err()
}

package source

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

const (
	// maxHeaderLine bounds the number of title lines above a header.
	maxHeaderLine = 50
	// maxFooterLineCount admits SQL Server's row count and completion time.
	maxFooterLineCount = 2
	// maxFieldCount is also the limit of an Excel worksheet.
	maxFieldCount = 16384
)

var unitSuffixPattern = regexp.MustCompile(`(?s)^(.+?)[(\[](.+)[)\]]\s*$`)

// ErrEmptyFile is the error of a file that has only blank lines.
var ErrEmptyFile = errors.New("the file is empty; expected a header and rows")

// Header holds the field names of a file.
type Header []string

// Find returns the indexes of the fields that match name best: exactly; or ignoring case, spaces
// and punctuation; or also ignoring a unit in brackets.
func (h Header) Find(name string) []int {
	normalized := NormalizeName(name)
	for _, isMatch := range []func(string) bool{
		func(field string) bool { return field == name },
		func(field string) bool { return NormalizeName(field) == normalized },
		func(field string) bool {
			parts := unitSuffixPattern.FindStringSubmatch(field)
			return parts != nil && NormalizeName(parts[1]) == normalized
		},
	} {
		var indexes []int
		for index, field := range h {
			if isMatch(field) {
				indexes = append(indexes, index)
			}
		}
		if indexes != nil {
			return indexes
		}
	}
	return nil
}

// GetUnit returns the text in brackets at the end of a field's name, as in "Hb (g/dL)".
func (h Header) GetUnit(index int) string {
	if parts := unitSuffixPattern.FindStringSubmatch(h[index]); parts != nil {
		return parts[2]
	}
	return ""
}

// NormalizeName returns a form in which differences of case, spacing and punctuation vanish.
func NormalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsSpace(character) || unicode.Is(unicode.Cf, character) || strings.ContainsRune("_-.", character) {
			return -1
		}
		return unicode.ToLower(character)
	}, norm.NFKC.String(name))
}

func (h Header) listMissing(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return h.Find(name) != nil })
}

// requireNames does not quote h, which holds a patient's values if the file has no header.
func (h Header) requireNames(names []string) error {
	missing := h.listMissing(names)
	switch {
	case len(missing) == 0:
		return nil
	case len(h) == 0:
		return ErrEmptyFile
	case !utf8.ValidString(strings.Join(h, ",")):
		return fmt.Errorf("columns %q are missing, and the header is not UTF-8; set the mapping's encoding, "+
			"such as windows-1252", missing)
	}
	return &MissingColumnsError{missing}
}

// MissingColumnsError explains how to map columns that a header lacks.
type MissingColumnsError struct{ Names []string }

func (e *MissingColumnsError) Error() string {
	return fmt.Sprintf("columns %q are missing from the header; in a --mapping file, set each column's "+
		"source to its name here, or set absent: true if this site does not record it", e.Names)
}

// headerSearch keeps the first candidate line that has the most required names.
type headerSearch struct {
	required   []string
	best       Header
	matchCount int
}

// tryCandidate reports whether candidate has every required name.
func (s *headerSearch) tryCandidate(candidate Header) bool {
	if len(candidate) > maxFieldCount || isBlankRow(candidate) {
		return false
	}
	matchCount := len(s.required) - len(candidate.listMissing(s.required))
	if s.best == nil || matchCount > s.matchCount {
		s.best = candidate
		s.matchCount = matchCount
	}
	return matchCount == len(s.required)
}

func (s *headerSearch) explainFailure() error {
	firstLine := strings.Join(s.best, "")
	switch {
	case s.best == nil || s.matchCount > 0 || !utf8.ValidString(firstLine):
		return cmp.Or(s.best.requireNames(s.required), ErrEmptyFile)
	case strings.Contains(firstLine, "\x00"):
		return errors.New("no header line was found, and the text has NUL bytes; if it is UTF-16, " +
			"set the mapping's encoding to utf-16le or utf-16be")
	case strings.HasPrefix(strings.TrimSpace(firstLine), "<"):
		return errors.New("no header line was found, and the file holds HTML or XML; " +
			"open it in a spreadsheet and save it as .xlsx or CSV")
	case strings.HasPrefix(firstLine, "{") || strings.HasPrefix(firstLine, "["):
		return errors.New("no header line was found, and the file holds JSON; FHIR resources need the extension " +
			".ndjson")
	}
	return fmt.Errorf("no header line was found: none of the first %d lines has any of the columns %q; "+
		"in a --mapping file, "+
		"set each column's source to its name here, or list the fields under header if the file has no header line",
		maxHeaderLine, s.required)
}

func isBlankRow(values []string) bool {
	return !slices.ContainsFunc(values, func(value string) bool { return strings.TrimSpace(value) != "" })
}

package records

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/site/records/source"
)

// missingSet holds the spellings of a missing setting as keys, for the fields that no cellEncoder reads.
type missingSet map[string]bool

func newMissingSet(tokens []string) missingSet {
	set := missingSet{}
	for _, token := range tokens {
		set[normalizeKey(token)] = true
	}
	delete(set, "")
	return set
}

// hasCell also accepts the built-in spellings.
func (s missingSet) hasCell(cell source.Cell) bool {
	return isMissingCell(cell) || (len(s) > 0 && cell.Doubt == 0 && s[normalizeKey(cell.String())])
}

// withMissing returns a parser for which tokens are missing, and so are the dates that they spell in any format.
func (p dateParser) withMissing(tokens []string) dateParser {
	p.missingSet = newMissingSet(tokens)
	p.missingDates = nil
	tokenParser := dateParser{layouts: slices.Concat(p.layouts, unambiguousLayouts)}
	for _, token := range tokens {
		if date, isRead := tokenParser.parseText(token); isRead {
			p.missingDates = append(p.missingDates, date)
		}
	}
	return p
}

// isMissingDate also compares instants, because a time zone moves a placeholder's midnight to another day.
func (p dateParser) isMissingDate(date time.Time) bool {
	return slices.ContainsFunc(p.missingDates, func(placeholder time.Time) bool {
		return countDays(placeholder, date) == 0 || placeholder.Equal(date)
	})
}

package records

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/site/records/source"
)

const secondsPerDay = 24 * 60 * 60

var (
	// dateReplacer lets a month or day have one digit, unless the format has no separators.
	dateReplacer = strings.NewReplacer("YYYYMMDD", "20060102", "DDMMYYYY", "02012006", "MMDDYYYY", "01022006",
		"YYYY", "2006", "MMM", "Jan", "MM", "1", "DD", "2")
	dateFormatPattern = regexp.MustCompile(`^(YYYY[-./ ]?MMM?[-./ ]?DD|(DD[-./ ]?MMM?|MMM?[-./ ]?DD,?)[-./ ]?YYYY)$`)
	// timeLayouts holds what may follow a date. SAS puts a colon between them, and HL7 v2 nothing.
	timeLayouts = listTimeLayouts()
	// unambiguousLayouts apply without a date_format. No text has two readings among them.
	unambiguousLayouts = []string{
		"2006-1-2", "2006/1/2", "2006.1.2", "20060102", "2 Jan 2006", "2-Jan-2006", "2Jan2006", "2/Jan/2006",
		"2006-Jan-2", "Jan 2, 2006", "Jan 2 2006", "2 January 2006", "2-January-2006", "January 2, 2006",
		"January 2 2006", "Monday, January 2, 2006", "Monday, 2 January 2006", "Mon, 2 Jan 2006", "2006年1月2日",
	}
	// commonLayoutsByLength holds the forms of ISO 8601 without a time zone.
	commonLayoutsByLength = map[int]string{10: time.DateOnly, 16: "2006-01-02 15:04", 19: time.DateTime}
	// partialDatePattern matches a year of birth, with its month or as a float.
	partialDatePattern = regexp.MustCompile(`^((?:18|19|20)\d\d)(?:-(0[1-9]|1[0-2])|[.,]0+)?$`)
	// textReplacer follows strings.ToUpper. Go reads a month's name in any case, but not AM and PM.
	textReplacer = strings.NewReplacer(" UTC", "Z", " GMT", "Z", "  ", " ", "\u202f", " ", "\u00a0", " ")
)

func listTimeLayouts() (layouts []string) {
	clocks := []string{
		" 15:04:05", "T15:04:05", ":15:04:05", "150405", " 15:04", "T15:04", ":15:04", "1504", "15", "T150405",
		" 150405", " 3:04:05 PM", " 3:04 PM", " 3:04:05PM", " 3:04PM", " 3.04.05 PM", ":3:04:05 PM", " 15.04.05",
		", 15:04:05", ", 15:04", ", 3:04:05 PM", ", 3:04 PM",
	}
	for _, clock := range clocks {
		layouts = append(layouts, clock, clock+"Z07:00")
	}
	for _, zone := range []string{"Z0700", "Z07", " Z07:00", " Z0700"} {
		for _, clock := range clocks {
			layouts = append(layouts, clock+zone)
		}
	}
	return append(layouts, "Z07:00")
}

// dateParser reads dates, with or without a time of day.
type dateParser struct {
	layouts []string
	// zone is the site's time zone, or nil to keep each time's own offset.
	zone         *time.Location
	missingSet   missingSet
	missingDates []time.Time
}

func newDateParser(format, zoneName string) (parser dateParser, err error) {
	if zoneName != "" {
		if parser.zone, err = source.ParseTimeZone(zoneName); err != nil {
			return parser, fmt.Errorf("time_zone: %w", err)
		}
	}
	parser.layouts = unambiguousLayouts
	if format == "" {
		return parser, nil
	}
	format = strings.ToUpper(format)
	if !dateFormatPattern.MatchString(format) {
		return parser, fmt.Errorf("date_format is %q; expected YYYY, MM (or MMM) and DD with no time, "+
			"as in DD/MM/YYYY", format)
	}
	parser.layouts = []string{dateReplacer.Replace(format)}
	return parser, nil
}

func parseConstantDate(text string) (time.Time, bool) {
	date, err := time.Parse(time.DateOnly, text)
	return date, err == nil
}

// parsePartialDate returns the first day of a year or month, as OMOP's tools do for an age.
func parsePartialDate(cell source.Cell) (time.Time, bool) {
	parts := partialDatePattern.FindStringSubmatch(cleanText(cell.String()))
	if parts == nil {
		return time.Time{}, false
	}
	return parseConstantDate(parts[1] + "-" + cmp.Or(parts[2], "01") + "-01")
}

// parseDate returns the zero time for a missing or unreadable cell.
func (p dateParser) parseDate(cell source.Cell, format source.Format) (time.Time, IssueKind) {
	if cell.Doubt != 0 {
		return time.Time{}, issuesByDoubt[cell.Doubt]
	}
	if p.missingSet.hasCell(cell) {
		return time.Time{}, ""
	}
	if cell.IsTime || format == source.FormatFHIR {
		p.layouts = []string{time.DateOnly}
	} else if cell.Epoch != source.EpochNone {
		p.layouts = append(slices.Clip(p.layouts), time.DateOnly) // A workbook may store a typed date in ISO 8601.
	}
	date, isRead := p.parseText(cell.String())
	// A year such as 2024 is not a day of 1905.
	if !isRead && !partialDatePattern.MatchString(cell.String()) {
		date, isRead = cell.Epoch.ParseSerialDate(cleanText(cell.String()))
	}
	switch {
	case !isRead:
		return time.Time{}, IssueUnreadableDate
	case p.isMissingDate(date):
		return time.Time{}, ""
	}
	return date, ""
}

func (p dateParser) parseText(text string) (time.Time, bool) {
	if p.layouts[0] == unambiguousLayouts[0] || p.layouts[0] == time.DateOnly { // Only saves time.
		if layout, exists := commonLayoutsByLength[len(text)]; exists {
			if date, err := time.Parse(layout, text); err == nil {
				return date, true
			}
		}
	}
	text = textReplacer.Replace(strings.ToUpper(removeZeroFraction(cleanText(text))))
	if len(text) == 7 && isDigits(text) && (p.layouts[0] == "02012006" || p.layouts[0] == "01022006") {
		text = "0" + text // A numeric type has dropped the leading zero.
	}
	for _, layout := range p.layouts {
		if date, isRead := p.parseLayout(layout, text); isRead {
			return date, true
		}
	}
	return time.Time{}, false
}

func (p dateParser) parseLayout(dateLayout, text string) (time.Time, bool) {
	date, err := time.Parse(dateLayout, text)
	// An error that names no element of the layout is about the text after the date.
	if parseError, isParseError := errors.AsType[*time.ParseError](err); !isParseError || parseError.LayoutElem != "" {
		return date, err == nil
	}
	for _, timeLayout := range timeLayouts {
		date, err := time.Parse(dateLayout+timeLayout, text)
		if err != nil {
			continue
		}
		if hasOffset := strings.Contains(timeLayout, "Z"); hasOffset && p.zone != nil {
			date = date.In(p.zone)
		} else if hasOffset && date.Location() == time.UTC {
			date = date.In(zeroOffset)
		}
		return date, true
	}
	return time.Time{}, false
}

// zeroOffset is the zone of a time that ends in Z, because time.UTC marks one without an offset.
var zeroOffset = time.FixedZone("UTC", 0)

// clockSet says whether times have an offset. Those of different clocks cannot be compared.
type clockSet uint8

const (
	clockLocal clockSet = 1 << iota
	clockOffset
)

// getClock takes a result of parseDate.
func (p dateParser) getClock(date time.Time) clockSet {
	if p.zone == nil && date.Location() == time.UTC {
		return clockLocal
	}
	return clockOffset
}

// applyZone reads a result of parseDate that has no offset as a time in the site's zone.
func (p dateParser) applyZone(date time.Time) time.Time {
	if p.zone == nil || date.IsZero() || date.Location() != time.UTC {
		return date
	}
	year, month, day := date.Date()
	return time.Date(year, month, day, date.Hour(), date.Minute(), date.Second(), date.Nanosecond(), p.zone)
}

// countDays returns the number of calendar days from start to end, each in its own time zone.
func countDays(start, end time.Time) int {
	getDayNumber := func(date time.Time) int64 {
		return time.Date(date.Year(), date.Month(), date.Day(), 0, 0, 0, 0, time.UTC).Unix() / secondsPerDay
	}
	return int(getDayNumber(end) - getDayNumber(start))
}

// countYears returns the number of completed years from start to end.
func countYears(start, end time.Time) int {
	if cmp.Or(cmp.Compare(end.Month(), start.Month()), cmp.Compare(end.Day(), start.Day())) < 0 {
		return end.Year() - start.Year() - 1
	}
	return end.Year() - start.Year()
}

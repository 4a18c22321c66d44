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

const (
	secondsPerDay = 24 * 60 * 60
	// maxDateLength bounds the recursion of parseNormalizedText.
	maxDateLength = 100
)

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
	// partialDatePattern matches a year of birth, with its month or as a float. De-identified dates are shifted
	// by up to two centuries.
	partialDatePattern = regexp.MustCompile(`^((?:1[89]|2[0-2])\d\d)(?:[-/](0[1-9]|1[0-2])|[.,]0+)?$`)
	// endOfDayPattern matches the hour 24, which is the next day's 0.
	endOfDayPattern = regexp.MustCompile(`^(.*\d[ T:]|\d{8})24(:?00(?::?00(?:[.,]0+)?)?(?: ?[-+A-Z].*)?)$`)
	// zoneNamePattern matches a time and its zone's name, as in "10:00 CET" or "10:00+01:00[Europe/Berlin]".
	zoneNamePattern = regexp.MustCompile(`^(.*:\d\d.*?) ?[ \[(]([A-Z]{3,5}|[A-Z]+/[A-Z_/-]+)[\])]?$`)
	// shortOffsetPattern matches an offset such as GMT+1, and millisecondPattern those of SQL Server after a colon.
	shortOffsetPattern = regexp.MustCompile(`(:\d\d(?: ?[AP]M)? ?[-+])(\d(?::\d\d)?)$`)
	millisecondPattern = regexp.MustCompile(`( \d\d?:\d\d:\d\d):(\d{3})`)
	// textReplacer follows strings.ToUpper. Go reads a month's name in any case, but not AM and PM.
	textReplacer = strings.NewReplacer(" UTC+", "+", " UTC-", "-", " GMT+", "+", " GMT-", "-", " +0000 UTC", "Z",
		" UTC", "Z", " GMT", "Z", "A.M.", "AM", "P.M.", "PM", " UHR", "", "  ", " ", "\u202f", " ", "\u00a0", " ")
)

func listTimeLayouts() (layouts []string) {
	clocks := []string{
		" 15:04:05", "T15:04:05", ":15:04:05", "150405", " 15:04", "T15:04", ":15:04", "1504", "15", "T150405",
		" 150405", " 3:04:05 PM", " 3:04 PM", " 3:04:05PM", " 3:04PM", " 3.04.05 PM", ":3:04:05 PM", " 15.04.05",
		", 15:04:05", ", 15:04", ", 3:04:05 PM", ", 3:04 PM", " 1504", "T1504", "T15", " 15H04", " 3 PM", " 3PM",
	}
	for _, clock := range clocks {
		layouts = append(layouts, clock, clock+"Z07:00")
	}
	for _, zone := range []string{"Z0700", "Z07", " Z07:00", " Z0700", " Z07"} {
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
	return p.parseNormalizedText(p.normalizeText(text))
}

func (p dateParser) normalizeText(text string) string {
	text = textReplacer.Replace(strings.ToUpper(removeZeroFraction(cleanText(text))))
	if len(text) == 7 && isDigits(text) && (p.layouts[0] == "02012006" || p.layouts[0] == "01022006") {
		return "0" + text // A numeric type has dropped the leading zero.
	}
	return text
}

func (p dateParser) parseNormalizedText(text string) (time.Time, bool) {
	for _, layout := range p.layouts {
		// Some Unix times, such as 1709120410, would be an hour of an earlier century.
		if date, isRead := p.parseLayout(layout, text); isRead {
			return date, len(text) != 10 || !isDigits(text) || date.Year() >= 1900
		}
	}
	if len(text) > maxDateLength {
		return time.Time{}, false
	} else if parts := zoneNamePattern.FindStringSubmatch(text); parts != nil {
		return p.parseNamedZone(parts[1], parts[2])
	} else if parts := endOfDayPattern.FindStringSubmatch(text); parts != nil {
		date, isRead := p.parseNormalizedText(parts[1] + "00" + parts[2])
		return date.Add(24 * time.Hour), isRead
	}
	repaired := millisecondPattern.ReplaceAllString(shortOffsetPattern.ReplaceAllString(text, "${1}0$2"), "$1.$2")
	if repaired != text {
		return p.parseNormalizedText(repaired)
	}
	return time.Time{}, false
}

// parseNamedZone accepts a name after an offset, or one of the site's zone. Abbreviations such as CST are not unique.
func (p dateParser) parseNamedZone(text, name string) (time.Time, bool) {
	date, isRead := p.parseNormalizedText(text)
	if !isRead || date.Location() != time.UTC {
		return date, isRead
	} else if p.zone == nil {
		return time.Time{}, false
	}
	// The abbreviation tells apart the two readings of the hour at which daylight saving time ends.
	for _, shift := range []time.Duration{0, -time.Hour, time.Hour} {
		zoned := p.applyZone(date).Add(shift)
		if abbreviation, _ := zoned.Zone(); zoned.Hour() == date.Hour() &&
			(strings.EqualFold(abbreviation, name) || strings.EqualFold(p.zone.String(), name)) {
			return zoned, true
		}
	}
	return time.Time{}, false
}

// isDateOnly reports whether cell, which parseDate read as date, has no time of day.
func (p dateParser) isDateOnly(cell *source.Cell, date time.Time) bool {
	if hour, minute, second := date.Clock(); hour+minute+second != 0 || date.IsZero() {
		return false
	} else if cell.IsDate || cell.IsTime || strings.Contains(cell.Text, ":") {
		return cell.IsDate
	}
	text := p.normalizeText(cell.String())
	return slices.ContainsFunc(append(slices.Clip(p.layouts), time.DateOnly), func(layout string) bool {
		_, err := time.Parse(layout, text)
		return err == nil
	})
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
	// clockDate marks a date without a time, where times are counted in less than days.
	clockDate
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

package records

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/records/source"
)

const secondsPerDay = 24 * 60 * 60

var (
	// dateReplacer lets a month or day have one digit, unless the format has no separators.
	dateReplacer = strings.NewReplacer("YYYYMMDD", "20060102", "DDMMYYYY", "02012006", "MMDDYYYY", "01022006",
		"YYYY", "2006", "MMM", "Jan", "MM", "1", "DD", "2")
	dateFormatPattern = regexp.MustCompile(`^(YYYY[-./ ]?MMM?[-./ ]?DD|(DD[-./ ]?MMM?|MMM?[-./ ]?DD,?)[-./ ]?YYYY)$`)
	timeLayouts       = []string{
		"", " 15:04:05", "T15:04:05Z07:00", "T15:04:05", " 15:04", "T15:04", " 3:04:05 PM", " 3:04 PM",
		"T15:04:05Z0700", " 15:04:05Z07:00", " 15:04:05Z0700", " 15:04:05Z07", " 15:04:05 Z07:00", " 15:04:05 UTC",
	}
	// unambiguousLayouts apply without a date_format. No text has two readings among them.
	unambiguousLayouts = []string{"2006-1-2", "2006/1/2", "2006.1.2", "2 Jan 2006", "2-Jan-2006", "2Jan2006", "Jan 2, 2006", "2 January 2006", "January 2, 2006"}
	isoLayouts         = listDateLayouts(time.DateOnly)
)

// dateParser holds the accepted date layouts, with and without a time of day.
type dateParser []string

func newDateParser(format string) (dateParser, error) {
	if format == "" {
		return listDateLayouts(unambiguousLayouts...), nil
	}
	format = strings.ToUpper(format)
	if !dateFormatPattern.MatchString(format) {
		return nil, fmt.Errorf("date_format is %q; expected YYYY, MM (or MMM) and DD with no time, as in DD/MM/YYYY", format)
	}
	return listDateLayouts(dateReplacer.Replace(format)), nil
}

func listDateLayouts(dateLayouts ...string) (layouts dateParser) {
	for _, dateLayout := range dateLayouts {
		for _, timeLayout := range timeLayouts {
			layouts = append(layouts, dateLayout+timeLayout)
		}
	}
	return layouts
}

func parseConstantDate(text string) (time.Time, bool) {
	date, err := time.Parse(time.DateOnly, text)
	return date, err == nil
}

// parseDate returns the zero time for a missing or unreadable cell.
func (p dateParser) parseDate(cell source.Cell, file *inputFile) (time.Time, IssueKind) {
	text := strings.TrimSpace(cell.String())
	if cell.IsTime || file.Format == source.FormatFHIR {
		p = isoLayouts
	}
	if isMissingToken(strings.ToLower(text)) {
		return time.Time{}, ""
	}
	for _, layout := range p {
		if date, err := time.Parse(layout, text); err == nil {
			return date, ""
		}
	}
	if date, isSerial := file.ParseSerialDate(text); isSerial {
		return date, ""
	}
	return time.Time{}, IssueUnreadableDate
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

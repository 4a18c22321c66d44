package records

import (
	"testing"
	"time"

	"cirrus.example/cirrus/internal/site/records/source"
	"github.com/stretchr/testify/require"
)

func TestOnlyUnambiguousDatesNeedNoFormat(t *testing.T) {
	parser, err := newDateParser("", "")
	require.NoError(t, err)
	for _, text := range []string{
		"2024-03-02", "2024/3/2 10:30", "02MAR2024", "02-Mar-2024", "2 March 2024", "Mar 2, 2024",
		"02MAR2024:23:59:59.123", "02mar2024:8:05", "20240302", "20240302.0", "202403022359", "20240302235959.5-0800", "20240302T235959Z",
		"2024-03-02 11:59 pm", "02-MAR-2024 11.59.59.000000 PM", "2024-03-02 23:59:59 -0800", "Saturday, March 2, 2024", "2024年3月2日",
	} {
		date, _ := parser.parseDate(source.Cell{Text: text}, source.FormatCSV)
		require.Equal(t, "2024-03-02", date.Format(time.DateOnly), text)
	}
	for _, text := range []string{"02/03/2024", "02.03.2024", "02-Mar-24", "45353", "02032024", "2024", "2024-02-30", "2024-03-02 25:00"} {
		_, issue := parser.parseDate(source.Cell{Text: text}, source.FormatCSV)
		require.Equal(t, IssueUnreadableDate, issue, text)
	}
}

func TestAgeFromYearOfBirth(t *testing.T) {
	input := newColumnFixture(
		"type: integer, min: 0, max: 110",
		"{date_format: DD.MM.YYYY, columns: {x: {source: seen, years_since: born}}}",
	)
	input.content = "seen,born,y\n01.03.2020,1950,a\n01.03.2020,1950.0,a\n01.03.2020,1950-04,a\n01.03.2020,2020,a\n01.03.2020,50,a\n"
	input.requireResult(t, listRows("70 70 69 0 _"), "unreadable_date x 1")
	// As a serial date, 1950 would be a day in 1905.
	input.name = "input.xlsx"
	input.content = encodeWorkbook(
		t,
		[]any{"seen", "born", "y"},
		[]any{time.Date(2020, 3, 1, 0, 0, 0, 0, time.UTC), 1950, "a"},
	)
	input.requireResult(t, listRows("70"))
}

func TestDatesUseOnlyTheDeclaredFormat(t *testing.T) {
	const column, rule = "type: integer, min: 0, max: 250", "\ncolumns: {x: {days_since: 2023-01-01}}"
	for format, expected := range map[string]string{"YYYYMMDD": "173 _ _", "YYYY-MM-DD": "_ 173 _", "DD/MM/YYYY": "_ _ 92", "MM/DD/YYYY": "_ _ 62"} {
		newColumnFixture(
			column,
			"date_format: "+format+rule,
			"20230623",
			"2023-06-23T23:30:00-0500",
			"03/04/2023 9:30",
		).
			requireResult(
				t,
				listRows(expected),
				"unreadable_date x 2",
			)
	}
}

func TestDurationNeedsBothDatesInOrder(t *testing.T) {
	input := newColumnFixture(
		"type: integer, min: 0, max: 250",
		"columns: {x: {source: discharged, days_since: admitted}}",
	)
	input.content = "admitted,discharged,y\n2023-02-27,2023-03-02,a\n2023-02-27,,a\n,2023-03-02,a\n2023-03-02,2023-02-27,a\n"
	input.requireResult(t, listRows("3 _ _ _"), "date_order x 1")
}

func TestUsualSpellingsOfOneInstant(t *testing.T) {
	parser, err := newDateParser("", "America/Chicago")
	require.NoError(t, err)
	expected := time.Date(2024, 3, 3, 6, 0, 0, 0, time.UTC)
	for _, text := range []string{
		"2024-03-02 24:00", "2024-03-02T24:00:00.000", "202403022400", "02MAR2024:24:00:00", "2024-03-02T24:00-06:00",
		"2024-03-02 24:00 CST", "2024-03-03 00:00:00 CST", "2024-03-03 00:00 America/Chicago", "2024-03-03 12:00 a.m.",
		"2024-03-03 07:00:00 +0100 CET", "2024-03-03T07:00+01:00[Europe/Berlin]", "2024-03-03 06:00:00 +0000 UTC",
		"2024-03-03 07:00 GMT+1", "2024-03-03 11:30:00 UTC+05:30", "2024-03-03 07:00:00 +01", "2024-03-03 0000",
		"2024-03-03T00", "2024-03-03 00h00", "Mar  3 2024 12:00:00:000AM", "2024-03-03 12 AM",
	} {
		date, issue := parser.parseDate(source.Cell{Text: text}, source.FormatCSV)
		require.Empty(t, issue, text)
		require.WithinDuration(t, expected, parser.applyZone(date), 0, text)
		require.False(t, parser.isDateOnly(&source.Cell{Text: text}, date), text)
	}
	for _, text := range []string{"2024-03-02 24:01", "2024-03-03 00:00 CET", "2024-03-03 00:00 CDT", "1709120410"} {
		_, issue := parser.parseDate(source.Cell{Text: text}, source.FormatCSV)
		require.Equal(t, IssueUnreadableDate, issue, text)
	}
	first, _ := parser.parseDate(source.Cell{Text: "2024-11-03 01:30 CDT"}, source.FormatCSV)
	second, _ := parser.parseDate(source.Cell{Text: "2024-11-03 01:30 CST"}, source.FormatCSV)
	require.Equal(t, time.Hour, second.Sub(first))
}

func TestAgeFromAShiftedYearOfBirth(t *testing.T) {
	input := newColumnFixture("type: integer, min: 0, max: 110", "columns: {x: {source: seen, years_since: born}}")
	input.content = "seen,born,y\n2150-06-01,2090,a\n2170-06-01,2120,a\n2210-06-01,2205/07,a\n"
	input.requireResult(t, listRows("60 50 4"))
}

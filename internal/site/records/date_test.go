package records

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/site/records/source"
)

func TestOnlyUnambiguousDatesNeedNoFormat(t *testing.T) {
	parser, err := newDateParser("", "")
	require.NoError(t, err)
	file := &inputFile{Table: &source.Table{Format: source.FormatCSV}}
	for _, text := range []string{
		"2024-03-02", "2024/3/2 10:30", "02MAR2024", "02-Mar-2024", "2 March 2024", "Mar 2, 2024",
		"02MAR2024:23:59:59.123", "02mar2024:8:05", "20240302", "20240302.0", "202403022359", "20240302235959.5-0800", "20240302T235959Z",
		"2024-03-02 11:59 pm", "02-MAR-2024 11.59.59.000000 PM", "2024-03-02 23:59:59 -0800", "Saturday, March 2, 2024", "2024年3月2日",
	} {
		date, _ := parser.parseDate(source.Cell{Text: text}, file)
		require.Equal(t, "2024-03-02", date.Format(time.DateOnly), text)
	}
	for _, text := range []string{"02/03/2024", "02.03.2024", "02-Mar-24", "45353", "02032024", "2024", "2024-02-30", "2024-03-02 25:00"} {
		_, issue := parser.parseDate(source.Cell{Text: text}, file)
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

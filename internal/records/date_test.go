package records

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/records/source"
)

func TestOnlyUnambiguousDatesNeedNoFormat(t *testing.T) {
	parser, err := newDateParser("")
	require.NoError(t, err)
	file := &inputFile{Table: &source.Table{Format: source.FormatCSV}}
	for _, text := range []string{"2024-03-02", "2024/3/2 10:30", "02MAR2024", "02-Mar-2024", "2 March 2024", "Mar 2, 2024"} {
		date, _ := parser.parseDate(source.Cell{Text: text}, file)
		require.Equal(t, "2024-03-02", date.Format(time.DateOnly), text)
	}
	for _, text := range []string{"02/03/2024", "02.03.2024", "02-Mar-24", "45353"} {
		_, issue := parser.parseDate(source.Cell{Text: text}, file)
		require.Equal(t, IssueUnreadableDate, issue, text)
	}
}

package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/xlsx-booleans-ignore-values.md.
func TestWorkbookBooleansFollowTheMappedValues(t *testing.T) {
	input := fixture{
		content: "id,heart_rate,crp,sex,healthy\n1,80,1,F,TRUE\n2,80,1,F,FALSE\n",
		mapping: `columns: {sepsis: {source: healthy, values: {"TRUE": "0", "FALSE": "1"}}}`,
	}
	expected := []string{"1 80 1 F 0", "2 80 1 F 1"}
	input.requireResult(t, expected)

	input.name = "input.xlsx"
	input.content = encodeWorkbook(t, []any{"id", "heart_rate", "crp", "sex", "healthy"},
		[]any{1, 80, 1, "F", true}, []any{2, 80, 1, "F", false})
	rows, _ := readFormattedRows(t, input)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, rows) })
}

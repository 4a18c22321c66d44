package records

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

func readFormattedRows(t *testing.T, input fixture) ([]string, *Report) {
	t.Helper()
	data, report, err := input.readInput(t)
	require.NoError(t, err)
	return formatRows(data), report
}

func formatVisitObservation(day, encounter, members string) string {
	return fmt.Sprintf(`{"resourceType":"Observation","subject":{"reference":"Patient/1"},"effectiveDateTime":%q,`+
		`"encounter":{"reference":%q},"code":{"coding":[{"code":"C"}]},"valueQuantity":{"value":1}%s}`,
		day, encounter, members)
}

func TestEncounterWithAURNInEachBundleIsOneRow(t *testing.T) {
	content := ""
	for _, urn := range []string{"urn:uuid:a", "urn:uuid:b"} {
		content += fmt.Sprintf(`{"resourceType":"Bundle","entry":[{"fullUrl":%q,`+
			`"resource":{"resourceType":"Encounter","id":"e"}},{"resource":%s}]}`+"\n",
			urn, formatVisitObservation("2023-03-02", urn, ""))
	}
	rows, _ := readFormattedRows(t, newResultFixture(content))
	require.NotEmpty(t, rows)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Len(t, rows, 1) })
}

func TestUnitOfAColumnWithoutOneIsReported(t *testing.T) {
	input := newColumnFixture("type: integer, max: 110", "")
	input.content = "x (months),y\n24,a\n"
	rows, report := readFormattedRows(t, input)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotEmpty(t, report.Issues, rows) })
}

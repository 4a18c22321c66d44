package records

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
)

// See journal/bugs/input/npz-grade-zero-shifts-labels.md.
func TestStoredGradesWithAMissingZeroAreKeptOrReported(t *testing.T) {
	isKeptOrReported := func(dataType, labels string) bool {
		input := newNumPyFixture(t, imagesArray, encodeArray(dataType, "3,", labels), idsArray)
		input.schema = schema.MustParse(`{name: scans, kind: scan, one_row_per_patient: true, label: label,
			columns: [{name: image, type: image, height: 28, width: 28},
			{name: label, type: category, values: ["1", "2", "3"]}]}`)
		input.mapping = "columns: {label: {missing: [0]}}"
		rows, report := readFormattedRows(t, input)
		return slices.Equal(rows, []string{"65 1", "65 2"}) ||
			slices.ContainsFunc(report.Issues, func(issue Issue) bool { return issue.Kind == IssueAmbiguousClassIndex })
	}
	require.True(t, isKeptOrReported("|S1", "012"))
	actual := isKeptOrReported("|u1", "\x00\x01\x02")
	require.True(t, actual)
}

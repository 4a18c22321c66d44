package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/rounded-keys-escape-the-input-check.md.
func TestPatientWithOnlyRoundedKeysCountsAsUnusable(t *testing.T) {
	input := newVisitFixture("visit,sepsis\n1,1\n", "key: visit")
	input.name = "input.parquet"
	input.content = encodeParquetWith(t, []numericVisitRow[float32]{{1, 1, 60}, {2, 1 << 25, 70}})
	rows, report := readFormattedRows(t, input)
	require.Len(t, rows, 1)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, 1, report.Losses.UnusablePatientCount) })
}

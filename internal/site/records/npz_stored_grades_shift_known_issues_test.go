package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/npz-stored-grades-shift.md.
func TestStoredGradesFollowValuesWithAKeyBeyondTheIndexes(t *testing.T) {
	readRows := func(dataType, labels string) []string {
		input := newNumPyFixture(t, imagesArray, encodeArray(dataType, "3,", labels), idsArray)
		input.schema = schema.MustParse(`{name: scans, kind: scan, one_row_per_patient: true, label: label,
			columns: [{name: image, type: image, height: 28, width: 28},
			{name: label, type: category, values: ["1", "2", "3"]}]}`)
		input.mapping = "columns: {label: {values: {1: 1, 2: 2, 3: 3, 4: 3}}}"
		rows, _ := readFormattedRows(t, input)
		return rows
	}
	expected := []string{"65 1", "65 2", "65 3"}
	require.Equal(t, expected, readRows("|S1", "124"))
	actual := readRows("|u1", "\x01\x02\x04")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, actual) })
}

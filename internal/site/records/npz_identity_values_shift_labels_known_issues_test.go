package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/npz-identity-values-shift-labels.md.
func TestIdentityValuesKeepClassIndexesOrAreRefused(t *testing.T) {
	input := newNumPyFixture(t, imagesArray, encodeArray("|u1", "3,", "\x01\x01\x02"), idsArray)
	input.schema = schema.MustParse(`{name: scans, kind: scan, one_row_per_patient: true, label: label,
		columns: [{name: image, type: image, height: 28, width: 28},
		{name: label, type: category, values: ["1", "2", "3"]}]}`)
	expected := []string{"65 2", "65 2", "65 3"}
	input.requireResult(t, expected)

	input.mapping = `columns: {label: {values: {"1": "1", "2": "2", "3": "3", "3a": "3"}}}`
	data, _, err := input.readInput(t)
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		if err == nil {
			require.Equal(t, expected, formatRows(data))
		}
	})
}

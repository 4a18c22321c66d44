package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/npz-labels-ignore-values.md.
func TestNumPyLabelsFollowTheMappedValues(t *testing.T) {
	input := newNumPyFixture(t, imagesArray, encodeArray("|S1", "3,", "011"), idsArray)
	input.mapping = `columns: {label: {values: {"0": pneumonia, "1": normal}}}`
	expected := []string{"a 65 pneumonia", "b 65 normal", "a 65 normal"}
	input.requireResult(t, expected)

	input.content = newNumPyFixture(t, imagesArray, encodeArray("|u1", "3,", "\x00\x01\x01"), idsArray).content
	rows, _ := readFormattedRows(t, input)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, rows) })
}

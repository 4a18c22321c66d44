package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/npz-booleans-merge-classes.md.
func TestMappedBooleanOverridesTheClassOrder(t *testing.T) {
	input := newNumPyFixture(t, imagesArray, encodeArray("|b1", "3,", "\x00\x01\x01"), idsArray)
	input.mapping = "columns: {label: {values: {1: normal}, default: pneumonia}}"
	expected := []string{"a 65 pneumonia", "b 65 normal", "a 65 normal"}
	input.requireResult(t, expected, "unknown_category label 1")

	input.mapping = "columns: {label: {values: {TRUE: normal}, default: pneumonia}}"
	rows, _ := readFormattedRows(t, input)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, rows) })
}

package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/input/joined-parts-share-first-notation.md.
func TestLaterValueFieldOfAnotherFileHasItsOwnNotation(t *testing.T) {
	input := newAgeFixture("x", "2000", "id,code,result,y\n1,C,,a\n",
		"{joins: [{file: lab.csv, key: id}], long: {code: code, value: [result, text]}, columns: {x: {codes: [C]}}}")
	input.otherFiles = map[string]string{"lab.csv": "id;text\n1;1.200\n"}
	rows, _ := readFormattedRows(t, input)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, []string{"1 _ a"}, rows) })
}

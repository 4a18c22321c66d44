package records

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/npz-source-falls-back-to-labels.md.
func TestJoinedFileSuppliesTheLabelOfANumPyFile(t *testing.T) {
	input := fixture{
		schema: scanSchema, mapping: "{joins: [{file: final.csv, key: id}], columns: {label: {source: diagnosis}}}",
		otherFiles: map[string]string{"final.csv": "id,diagnosis\na,pneumonia\nb,normal\n"},
	}
	type row struct{ ID, Image, Labels string }
	pixels := strings.Repeat("A", 784)
	input.content = encodeParquet(t, row{"a", pixels, "0"}, row{"b", pixels, "0"}, row{"a", pixels, "0"})
	expected := []string{"a 65 pneumonia", "b 65 normal", "a 65 pneumonia"}
	input.requireResult(t, expected)

	input.name = "input.npz"
	input.content = newNumPyFixture(t, imagesArray, encodeArray("|u1", "3,", "\x00\x00\x00"), idsArray).content
	rows, _ := readFormattedRows(t, input)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, rows) })
}

package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/npz-source-case-refused.md.
func TestSourceMatchesTheColumnNameInAnyCase(t *testing.T) {
	readInput := func(sourceName string) error {
		input := newNumPyFixture(t, imagesArray, labelsArray, idsArray)
		input.mapping = "{joins: [{file: other.csv, key: id}], columns: {label: {source: " + sourceName + "}}}"
		input.otherFiles = map[string]string{"other.csv": "id,ward\na,1\nb,2\n"}
		_, _, err := input.readInput(t)
		return err
	}
	require.NoError(t, readInput("label"))

	err := readInput("Label")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

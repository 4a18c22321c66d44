package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/npz-refused-by-redundant-join.md.
func TestRedundantJoinDoesNotRefuseANumPyFile(t *testing.T) {
	readInput := func(sourceName string) error {
		input := newNumPyFixture(t, imagesArray, labelsArray, idsArray)
		input.mapping = "{joins: [{file: ids.csv, key: id, file_key: mrn}], columns: {image: {source: " + sourceName + "}}}"
		input.otherFiles = map[string]string{"ids.csv": "mrn,id\na,a\nb,b\n"}
		_, _, err := input.readInput(t)
		return err
	}
	require.NoError(t, readInput("image"))
	err := readInput("path")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

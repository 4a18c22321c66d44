package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/npz-refused-by-one-joined-file.md.
func TestUnusedFieldOfOnePatientDoesNotRefuseANumPyFile(t *testing.T) {
	readInput := func(latePatientFile string) error {
		input := newNumPyFixture(t, imagesArray, labelsArray, idsArray)
		input.mapping = "{patient_id: mrn, joins: [{file: 'ids_*.csv', key: id}], columns: {image: {source: path}}}"
		input.otherFiles = map[string]string{"ids_1.csv": "id,mrn\na,1\n", latePatientFile: "id,mrn,comment\nb,2,x\n"}
		_, _, err := input.readInput(t)
		return err
	}
	require.NoError(t, readInput("ids_2.csv"))

	err := readInput("ids_0.csv")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

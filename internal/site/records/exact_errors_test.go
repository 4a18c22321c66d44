package records

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

func TestLargeAttachmentFailsNoRead(t *testing.T) {
	attachment := `{"resourceType":"DocumentReference","data":"` + strings.Repeat("A", 257<<20) + `"}`
	newFHIRFixture(attachment).requireResult(t, fhirRows, "censored crp 1", "ignored_resource 1")
}

// A pivoted export has a column only if some patient has a value in it.
func TestColumnOfOnePatientDecidesNoError(t *testing.T) {
	_, _, err := fixture{content: labHeader + "1,60,,F,0\n2,70,5,M,1\n"}.readInput(t)
	require.NoError(t, err)
	_, _, err = fixture{content: "id,heart_rate,sex,sepsis\n1,60,F,0\n"}.readInput(t)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

package training

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

func TestIdentifiersOfPatientsWithTwoBundlesNeedLittleMemory(t *testing.T) {
	const patientCount, maxBytesPerPatient = 8000, 500
	measureExport := func(identifiers ...string) int {
		layout := bundleLayout{urn: visitURN, patient: `"id":"$person",` + formatIdentifiers(identifiers...)}
		content := layout.formatBundles(0, patientCount, 2)
		defer runtime.KeepAlive(content)
		return measurePeakHeap(func() { readBundles(t, content) })
	}
	identifiers := []string{mrnMembers, `{"system":"empi","value":"$person"}`, `{"system":"ssn","value":"$person"}`}
	bytesPerPatient := (measureExport(identifiers...) - measureExport()) / patientCount
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Less(t, bytesPerPatient, maxBytesPerPatient) })
}

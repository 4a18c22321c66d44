package training

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAmbiguousVisitsAreAWarningAndChangeNoScore(t *testing.T) {
	const personCount = 1000
	layout := unambiguousLayouts["id"]
	expectedLogOdds := computeRefusalLogOdds(readBundles(t, layout.formatBundles(0, personCount, 2)))
	for kind, members := range map[string]string{
		"split_encounter":   "",
		"merged_encounters": `,"identifier":[{"value":"mrn$person"}],"period":{"start":"2$visit-01-01"}`,
	} {
		layout.observation = `"encounter":{"reference":"#1"},` +
			`"contained":[{"resourceType":"Encounter","id":"1"` + members + `}],`
		report := readBundles(t, layout.formatBundles(0, personCount, 2))
		message := "1000 rows may not be one FHIR visit each, first at line 2; see the issue " + kind
		require.Equal(t, []Finding{{Message: message}}, ListFindings(report, bundleOptions))
		require.InDelta(t, expectedLogOdds, computeRefusalLogOdds(report), 0)
	}
}

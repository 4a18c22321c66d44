package training

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const sharedDisplay = `{"reference":"Organization/$facility","display":"Mercy Health"}`

func TestSharedDisplayDoesNotHideSplitPatientsOfThreeFacilities(t *testing.T) {
	for _, assigner := range []string{
		`{"reference":"Organization/$facility"}`, sharedDisplay, `{"reference":"Organization/$facility","display":"$visit"}`,
	} {
		report := readBundles(t, formatFacilities(newSplitLayout("$number", assigner), 3, 8))
		require.True(t, failsSampleCheck(report), assigner)
		require.Greater(t, computeRefusalLogOdds(report), 3.0, assigner)
	}
}

func TestFacilitiesWithOneDisplayMayUseOneRangeOfRecordNumbers(t *testing.T) {
	layout := bundleLayout{
		urn: visitURN, patient: `"id":"$person","birthDate":"$year",` + formatRecordNumber("$number", sharedDisplay),
	}
	for facilityCount := 2; facilityCount <= 3; facilityCount++ {
		content := formatFacilities(layout, facilityCount, 2)
		require.Empty(t, listIssueKinds(readBundles(t, content)))
		// The patients of the first number have one year of birth by chance.
		content = strings.ReplaceAll(content, `"1931"`, `"1930"`)
		if facilityCount == 3 {
			content = strings.ReplaceAll(content, `"1932"`, `"1930"`)
		}
		report := readBundles(t, content)
		require.Equal(t, []string{"shared_identifier"}, listIssueKinds(report))
		require.False(t, failsSampleCheck(report))
	}
}

func TestAddedPatientChangesTheScoreByAtMostOneWhateverTheAssigner(t *testing.T) {
	requireIdentitySensitivity(
		t,
		`"assigner":{"reference":"a","display":"c"}`,
		`"assigner":{"reference":"a","display":"d"}`,
		`"assigner":{"reference":"b","display":"c"}`,
		`"assigner":{"reference":"b"}`,
	)
}

func TestRecordNumberOfOneDisplayDoesNotMergeTwoPeople(t *testing.T) {
	layout := bundleLayout{urn: personURN, patient: formatRecordNumber("$number", sharedDisplay)}
	require.Equal(t, []string{"conflicting_identity"}, listIssueKinds(readBundles(t, formatFacilities(layout, 2, 1))))
	// An id, an equal URN or an equal day of birth outweighs a new reference.
	number := formatRecordNumber("$person", `{"reference":"Organization/$person-$visit","display":"Mercy Health"}`)
	for _, layout := range []bundleLayout{
		{urn: visitURN, patient: `"id":"$person",` + number},
		{urn: personURN, patient: number},
		{urn: visitURN, patient: birthMembers + "," + number},
	} {
		require.Empty(t, listIssueKinds(readBundles(t, layout.formatBundles(0, 60, 3))), layout)
	}
}

package training

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

const subscriberMembers = `{"type":{"coding":[{"code":"SN"}]},"system":"insurer","value":"$number"}`

// formatFamilies returns a bulk export without birth dates, in which three people have each $number.
func formatFamilies(identifiers ...string) string {
	layout := bundleLayout{urn: personURN, patient: `"id":"$person",` + formatIdentifiers(identifiers...)}
	return convertToBulkExport(formatFacilities(layout, 3, 1))
}

func TestFamiliesOfABulkExportMayShareASubscriberNumber(t *testing.T) {
	for _, content := range []string{formatFamilies(subscriberMembers), formatFamilies(subscriberMembers, mrnMembers)} {
		report := readBundles(t, content)
		require.Equal(t, 60, report.PatientCount)
		require.Empty(t, listIssueKinds(report))
		require.False(t, failsSampleCheck(report))
	}
}

func TestSubscriberNumberDoesNotHideSplitPatientsOfABulkExport(t *testing.T) {
	for _, members := range []string{
		birthMembers + "," + formatIdentifiers(subscriberMembers), formatIdentifiers(subscriberMembers, mrnMembers),
	} {
		layout := bundleLayout{urn: visitURN, patient: `"id":"$person-$visit",` + members}
		require.True(t, failsSampleCheck(readBundles(t, convertToBulkExport(formatFacilities(layout, 1, 8)))), members)
	}
}

// The same resources could be those of 20 people with three ids and one record number each.
func TestFamiliesWithoutBirthDatesMayShareAnUntypedIdentifier(t *testing.T) {
	report := readBundles(t, formatFamilies(`{"system":"insurer","value":"$number"}`))
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.False(t, failsSampleCheck(report)) })
}

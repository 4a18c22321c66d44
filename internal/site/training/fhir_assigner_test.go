package training

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// formatRecordNumber returns the identifier element of an MR without a system.
func formatRecordNumber(value, assigner string) string {
	return formatIdentifiers(`{"type":{"coding":[{"code":"MR"}]},"value":"` + value + `","assigner":` + assigner + `}`)
}

func TestNewOrganizationIDsDoNotHideASplitPatient(t *testing.T) {
	listIssues := func(organizationID string) []string {
		assigner := `{"reference":"Organization/` + organizationID + `","display":"General Hospital"}`
		layout := bundleLayout{
			urn:     visitURN,
			patient: `"id":"$person-$visit",` + birthMembers + "," + formatRecordNumber("$person", assigner),
		}
		return listIssueKinds(readBundles(t, layout.formatBundles(0, 200, 8)))
	}
	expected := []string{"conflicting_identity"}
	require.Equal(t, expected, listIssues("1"))
	require.Equal(t, expected, listIssues("$person-$visit"))
}

func TestRecordNumbersOfTwoAssignersMayBeOnePersons(t *testing.T) {
	layout := bundleLayout{
		urn: personURN,
		patient: `"id":"$person","birthDate":"$year",` +
			formatRecordNumber("$person-$visit", `{"display":"Facility $visit"}`),
	}
	content := layout.formatBundles(0, 200, 2)
	withSystems := content
	for visit := range 2 {
		name := fmt.Sprintf(`"Facility %03d"`, visit)
		withSystems = strings.ReplaceAll(withSystems, `"assigner":{"display":`+name+"}", `"system":`+name)
	}
	require.Empty(t, listIssueKinds(readBundles(t, withSystems)))
	report := readBundles(t, content)
	require.Equal(t, 200, report.PatientCount)
	require.Empty(t, listIssueKinds(report))
}

// newSplitLayout gives a person a new id in each Bundle.
func newSplitLayout(number, assigner string) bundleLayout {
	return bundleLayout{
		urn:     visitURN,
		patient: `"id":"$person-$visit",` + birthMembers + "," + formatRecordNumber(number, assigner),
	}
}

// formatFacilities returns 60 people. Person n has the $number n/facilityCount at the $facility n%facilityCount.
func formatFacilities(layout bundleLayout, facilityCount, visitCount int) (content string) {
	for person := range 60 {
		content += strings.NewReplacer("$number", fmt.Sprint(person/facilityCount),
			"$facility", fmt.Sprint(person%facilityCount)).Replace(layout.formatBundles(person, 1, visitCount))
	}
	return content
}

const newOrganization, namedFacility = `{"reference":"Organization/$person-$visit"}`, `{"display":"$facility"}`

func TestSplitPatientIsRefusedWhateverTheAssigner(t *testing.T) {
	const conflict, shared = "conflicting_identity", "shared_identifier"
	formatContent := func(assigner string, facilityCount, visitCount int) string {
		return formatFacilities(newSplitLayout("$number", assigner), facilityCount, visitCount)
	}
	for name, test := range map[string]struct{ content, issueKind string }{
		"new references":                 {formatContent(newOrganization, 1, 20), shared},
		"new displays":                   {formatContent(`{"reference":"Organization/1","display":"$visit"}`, 1, 20), shared},
		"new references, two facilities": {formatContent(newOrganization, 2, 8), shared},
		"three facilities":               {formatContent(namedFacility, 3, 20), conflict},
		"new references, three facilities": {
			formatContent(`{"reference":"Organization/$person-$visit","display":"$facility"}`, 3, 20), conflict,
		},
		"one of two Bundles": {
			strings.ReplaceAll(formatContent(`{"display":"$visit"}`, 1, 2), `,"assigner":{"display":"000"}`, ""), conflict,
		},
	} {
		t.Run(name, func(t *testing.T) {
			report := readBundles(t, test.content)
			require.Equal(t, []string{test.issueKind}, listIssueKinds(report))
			require.True(t, failsSampleCheck(report))
			require.Greater(t, computeRefusalLogOdds(report), 3.0)
		})
	}
}

func TestFacilitiesMayUseOneRangeOfRecordNumbers(t *testing.T) {
	layout := bundleLayout{
		urn: visitURN, patient: `"id":"$person","birthDate":"$year",` + formatRecordNumber("$number", namedFacility),
	}
	for facilityCount := 2; facilityCount <= 5; facilityCount++ {
		content := formatFacilities(layout, facilityCount, 2)
		require.Empty(t, listIssueKinds(readBundles(t, content)))
		require.Empty(t, listIssueKinds(readBundles(t, strings.ReplaceAll(content, `,"assigner":{"display":"0"}`, ""))))
	}
	// The first two people have one year of birth by chance.
	report := readBundles(t, strings.ReplaceAll(formatFacilities(layout, 2, 2), `"1931"`, `"1930"`))
	require.Equal(t, []string{"shared_identifier"}, listIssueKinds(report))
	require.False(t, failsSampleCheck(report))
}

func TestRecordNumberOfTwoAssignersMustNotBeThePatientID(t *testing.T) {
	layout := bundleLayout{urn: personURN, patient: formatRecordNumber("$number", namedFacility)}
	require.Equal(t, []string{"conflicting_identity"}, listIssueKinds(readBundles(t, formatFacilities(layout, 2, 1))))
}

func TestPersonWithManyAssignersChangesTheScoreByAtMostOne(t *testing.T) {
	others := unambiguousLayouts["id"].formatBundles(100, 1000, 1)
	content := newSplitLayout("$person", newOrganization).formatBundles(0, 1, 300)
	secondIDs := strings.ReplaceAll(content, `"id":"0-`, `"id":"second-`)
	for _, added := range []string{content, content + strings.ReplaceAll(secondIDs, "urn:uuid:", "urn:uuid:second")} {
		for _, scale := range []int{0, 71} {
			require.InDelta(t, listIdentityLimits(readBundles(t, others).Losses, scale)[0].score,
				listIdentityLimits(readBundles(t, others+added).Losses, scale)[0].score, 1)
		}
	}
}

// Ten facilities use each number, and two of its patients have one year of birth. One number is reported.
func TestCoincidencesAmongManyFacilitiesDoNotFailTheCheck(t *testing.T) {
	layout := bundleLayout{
		urn: visitURN, patient: `"id":"$person","birthDate":"$year",` + formatRecordNumber("$number", namedFacility),
	}
	content := formatFacilities(layout, 10, 1)
	for year := 1930; year < 1990; year += 10 {
		content = strings.ReplaceAll(content, fmt.Sprintf(`"%d"`, year+1), fmt.Sprintf(`"%d"`, year))
	}
	report := readBundles(t, content+newSplitLayout("$person", newOrganization).formatBundles(60, 1, 2))
	require.Equal(t, []string{"shared_identifier"}, listIssueKinds(report))
	require.False(t, failsSampleCheck(report))
}

// The same resources could be different people's, with a placeholder for the number.
func TestSplitPatientsOfThreeIndistinguishableFacilitiesAreReported(t *testing.T) {
	report := readBundles(t, formatFacilities(newSplitLayout("$number", newOrganization), 3, 8))
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotEmpty(t, listIssueKinds(report)) })
}

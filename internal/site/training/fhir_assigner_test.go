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
	issueKinds := listIssues("$person-$visit")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, issueKinds) })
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
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, listIssueKinds(report)) })
}

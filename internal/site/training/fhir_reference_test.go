package training

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// useRelativeReferences replaces the URN in each Observation's subject by the id of its Bundle's Patient.
func useRelativeReferences(content string) string {
	return regexp.MustCompile(`("resource":\{"id":"([^"]*)".*"subject":\{"reference":")[^"]*`).
		ReplaceAllString(content, "${1}Patient/$2")
}

func TestRelativeReferenceIsCheckedLikeAURN(t *testing.T) {
	for name, test := range ambiguousLayouts {
		if !strings.HasPrefix(test.patient, `"id"`) || test.isContained {
			continue
		}
		t.Run(name, func(t *testing.T) {
			report := readBundles(t, useRelativeReferences(test.formatBundles(0, 20, 200)))
			require.Equal(t, []string{test.issueKind}, listIssueKinds(report))
			require.True(t, failsSampleCheck(report))
			require.Greater(t, computeRefusalLogOdds(report), 6.0)
		})
	}
	for name, layout := range unambiguousLayouts {
		report := readBundles(t, useRelativeReferences(layout.formatBundles(0, 100, bundleVisitCount)))
		require.Equal(t, 100, report.PatientCount, name)
		require.Empty(t, listIssueKinds(report), name)
	}
}

// convertToBulkExport puts the Patient and the Observation of each Bundle on lines of their own.
func convertToBulkExport(content string) string {
	return regexp.MustCompile(`(?m)^.*?"resource":(.*)\},\{"fullUrl":"[^"]*","resource":(.*)\}\]\}$`).
		ReplaceAllString(useRelativeReferences(content), "$1\n$2")
}

func TestBulkExportIsCheckedWithoutATypedRecordNumber(t *testing.T) {
	for _, members := range []string{"", birthMembers + ","} {
		layout := bundleLayout{
			urn: visitURN, patient: `"id":"$person-$visit",` + members + formatIdentifiers(mrnMembers),
		}
		content := convertToBulkExport(layout.formatBundles(0, 20, 200))
		require.NotContains(t, content, "Bundle")
		report := readBundles(t, content)
		require.Equal(t, []string{"shared_identifier"}, listIssueKinds(report))
		require.True(t, failsSampleCheck(report))
		require.Greater(t, computeRefusalLogOdds(report), 6.0)
	}
	for name, layout := range unambiguousLayouts {
		if strings.HasPrefix(layout.patient, `"id"`) {
			report := readBundles(t, convertToBulkExport(layout.formatBundles(0, 1000, 2)))
			require.Equal(t, 1000, report.PatientCount, name)
			require.Empty(t, listIssueKinds(report), name)
			require.Less(t, computeRefusalLogOdds(report), -6.0, name)
		}
	}
}

// formatPairs returns 200 people, whose identifier has the given members. Two have each value of $pair.
func formatPairs(layout bundleLayout, members string, genders [2]string, visitCount int) (content string) {
	layout.patient += birthMembers + `,"gender":"$gender",` + formatIdentifiers("{"+members+"}")
	for person := range 200 {
		content += strings.NewReplacer("$pair", fmt.Sprint(person/2), "$facility", fmt.Sprint(person%2),
			"$gender", genders[person%2]).Replace(layout.formatBundles(person, 1, visitCount))
	}
	return content
}

func TestTwoPeopleWithOneIdentifier(t *testing.T) {
	const (
		subscriber = `"type":{"coding":[{"code":"SN"}]},"system":"insurer","value":"$pair"`
		record     = `"type":{"coding":[{"code":"MR"}]},"value":"$pair"`
		assigned   = record + `,"assigner":{"display":"$facility"}`
		conflict   = "conflicting_identity"
	)
	mixed, equal := [2]string{"male", "female"}, [2]string{"male", "male"}
	withURN, withID := bundleLayout{urn: personURN}, bundleLayout{urn: visitURN, patient: `"id":"$person",`}
	withNewIDs := bundleLayout{urn: visitURN, patient: `"id":"$person-$visit",`}
	for name, test := range map[string]struct{ content, issueKind string }{
		"subscriber number":           {formatPairs(withURN, subscriber, equal, 2), ""},
		"subscriber number, new URNs": {formatPairs(bundleLayout{urn: visitURN}, subscriber, mixed, 2), "shared_identifier"},
		"untyped identifier":          {formatPairs(withURN, `"system":"s","value":"$pair"`, equal, 1), conflict},
		"MR without a system":         {formatPairs(withURN, record, equal, 1), conflict},
		"MR with a system":            {formatPairs(withURN, record+`,"system":"s"`, mixed, 1), conflict},
		"ids and genders":             {formatPairs(withID, record, mixed, 2), ""},
		"ids and assigners":           {formatPairs(withID, assigned, equal, 2), ""},
		"ids alone":                   {formatPairs(withID, record, equal, 1), conflict},
		"new ids and genders":         {formatPairs(withNewIDs, record, mixed, 2), conflict},
		"new ids and assigners":       {formatPairs(withNewIDs, assigned, mixed, 2), conflict},
		"redacted": {bundleLayout{
			urn: visitURN, patient: `"id":"$person",` + formatIdentifiers(strings.Replace(typedMRNMembers, "$person", "REDACTED", 1)),
		}.formatBundles(0, 200, 1), ""},
	} {
		t.Run(name, func(t *testing.T) {
			report := readBundles(t, test.content)
			require.Equal(t, test.issueKind, strings.Join(listIssueKinds(report), " "))
			require.Equal(t, test.issueKind != "", failsSampleCheck(report))
			if test.issueKind == "" {
				require.Equal(t, 200, report.PatientCount)
			}
		})
	}
}

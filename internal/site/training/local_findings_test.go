package training

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/site/records"
)

func TestWrongValuesThatStayInUseFailSiteCheck(t *testing.T) {
	for _, kind := range []records.IssueKind{records.IssueUnitRow, records.IssueObsoleteResult} {
		findings := listLocalFindings(&records.Report{Issues: []records.Issue{{Kind: kind, FirstLine: 2}}})
		require.Len(t, findings, 1)
		require.True(t, findings[0].IsFailure)
		require.Contains(t, findings[0].Message, "line 2 has the issue "+string(kind))
	}
}

func TestAmbiguousInputFailsSiteCheck(t *testing.T) {
	for kind, count := range map[records.IssueKind]int{
		"conflicting_unit": 1, "ambiguous_comparator": 1, "conflicting_identity": 1, "ambiguous_patient_id": 1,
		"shared_key": 1, "uncalculated_formula": 1, "quoted_records": 101, "ambiguous_unit": 1,
		"undeclared_unit": 1, "unread_file": 1, "mixed_units": 1, "ambiguous_binary_id": 1, "conflicting_code": 1,
		"ambiguous_boolean": 1, "ambiguous_class_index": 1, "ambiguous_source": 1,
		"unreadable_path": 1, "skipped_name": 1,
	} {
		report := &records.Report{Losses: records.Losses{RecordCount: 10_000}}
		report.Issues = []records.Issue{
			{Kind: kind, Count: count, Examples: []string{"example"}}, {Kind: records.IssueQuotedRecords, Count: 100},
		}
		findings := listLocalFindings(report)
		require.Len(t, findings, 1, kind)
		require.True(t, findings[0].IsFailure, kind)
	}
}

func TestAmbiguousCodeIsAWarning(t *testing.T) {
	issue := records.Issue{Kind: "ambiguous_code", Column: "crp", Count: 1, FirstLine: 2}
	message := `column "crp" may hold the results of several tests, first at line 2; see the issue ambiguous_code`
	require.Equal(t, []Finding{{Message: message}}, listLocalFindings(&records.Report{Issues: []records.Issue{issue}}))
}

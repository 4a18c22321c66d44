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

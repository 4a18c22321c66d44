package training

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/site/records"
)

func TestRoundedKeyFailsSiteCheck(t *testing.T) {
	findings := listLocalFindings(&records.Report{Issues: []records.Issue{{Kind: records.IssueRoundedKey, Count: 1}}})
	require.Len(t, findings, 1)
	require.True(t, findings[0].IsFailure)
}

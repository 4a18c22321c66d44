package training

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/site/records"
)

func TestBlankJoinedIDFailsSiteCheck(t *testing.T) {
	findings := listLocalFindings(&records.Report{Issues: []records.Issue{{Kind: "blank_joined_id", Count: 1}}})
	require.Len(t, findings, 1)
	require.True(t, findings[0].IsFailure)
}

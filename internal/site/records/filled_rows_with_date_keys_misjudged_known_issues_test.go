package records

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/input/filled-rows-with-date-keys-misjudged.md.
func TestFilledRowOfAnAbsentVisitDateIsNotReported(t *testing.T) {
	writeFiles(t, map[string]string{
		"input.csv":  "id,visit,heart_rate\n1,2023-01-01,60\n2,2023-01-01,70\n3,2023-01-02,80\n4,2023-01-02,90\n",
		"labels.csv": "id,visit,sepsis\n1,2023-01-01,1\n,2023-01-02,1\n",
		"mapping.yaml": "{fill_down: id, joins: [{file: labels.csv, key: visit}], " +
			"columns: {sex: {absent: true}, crp: {absent: true}, sepsis: {default: 0}}}",
	})
	mapping, err := LoadMapping("mapping.yaml")
	require.NoError(t, err)
	_, report, err := Read(labSchema, "input.csv", Options{Mapping: mapping})
	require.NoError(t, err)
	isReported := slices.ContainsFunc(report.Issues, func(issue Issue) bool { return issue.Kind == IssueBlankJoinedID })
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.False(t, isReported) })
}

// See journal/bugs/input/filled-rows-with-date-keys-misjudged.md.
func TestLostFilledRowWithASharedDateIsReported(t *testing.T) {
	writeFiles(t, map[string]string{
		"input.csv":  "id,visit,heart_rate\n1,2023-01-01,60\n2,2023-01-01,70\n3,2023-01-02,80\n",
		"labels.csv": "id,visit,sepsis\n1,2023-01-01,1\n3,2023-01-02,1\n,2023-01-01,1\n",
		"mapping.yaml": "{fill_down: id, joins: [{file: labels.csv, key: visit}], " +
			"columns: {sex: {absent: true}, crp: {absent: true}, sepsis: {default: 0}}}",
	})
	mapping, err := LoadMapping("mapping.yaml")
	require.NoError(t, err)
	_, report, err := Read(labSchema, "input.csv", Options{Mapping: mapping})
	require.NoError(t, err)
	isReported := slices.ContainsFunc(report.Issues, func(issue Issue) bool { return issue.Kind == IssueBlankJoinedID })
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.True(t, isReported) })
}

package records

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFirstRecordOfAHeaderlessFileChangesNoOther(t *testing.T) {
	for _, first := range []string{"", "PAR17,70,2,M,1\n", "7,70,2,\"M\rF\",1\n"} {
		data, _, err := fixture{
			content: first + "1,60,1,F,0\n2,80,3,M,1\n", mapping: "header: [id, heart_rate, crp, sex, sepsis]",
		}.readInput(t)
		require.NoError(t, err, first)
		require.Subset(t, formatRows(data), []string{"1 60 1 F 0", "2 80 3 M 1"}, first)
	}
}

func TestEntryOfABundleChangesNoOther(t *testing.T) {
	formatEntry := func(patient string) string {
		return `{"resource":` + formatObservation(patient, "a", "final", "", 1, 2) + `}`
	}
	for name, entries := range map[string]string{
		"over 1 MiB":  strings.Repeat(formatEntry("other")+",", 5000),
		"invalid URL": `{"fullUrl":7},`,
	} {
		data, _, err := fixture{
			name: "input.ndjson", mapping: observationMapping,
			content: `{"resourceType":"Bundle","entry":[` + entries + formatEntry("p") + `]}`,
		}.readInput(t)
		require.NoError(t, err, name)
		require.Contains(t, formatRows(data), "p _ 2 _ 0", name)
	}
}

// These revisions compare in a cycle, so the result depends on the order in which they are indexed.
func TestOtherPatientsDoNotSelectARevision(t *testing.T) {
	revisions := []string{
		formatObservation("p", "a", "final", `"versionId":"2","lastUpdated":"2021-02-03T00:00:00Z"`, 1, 1),
		formatObservation("p", "a", "final", `"versionId":"3","lastUpdated":"2021-02-01T00:00:00Z"`, 2, 2),
		formatObservation("p", "a", "final", `"lastUpdated":"2021-02-02T00:00:00Z"`, 3, 3),
	}
	readLastRow := func(otherCount int) string {
		other := strings.Repeat(formatObservation("other", "b", "final", "", 1, 9)+"\n", otherCount)
		data, _, err := fixture{
			name: "input.ndjson", content: other + strings.Join(revisions, "\n"), mapping: observationMapping,
		}.readInput(t)
		require.NoError(t, err)
		rows := formatRows(data)
		return rows[len(rows)-1]
	}
	// A block has 2,048 lines, so these counts put a boundary between the revisions.
	for _, otherCount := range []int{2046, 2047} {
		require.Equal(t, readLastRow(0), readLastRow(otherCount))
	}
}

func TestOnePatientChangesTheCountsOfAJoinByAtMostOne(t *testing.T) {
	repeatFormat := func(format string) (text string) {
		for index := range 300 {
			text += fmt.Sprintf(format, index)
		}
		return text
	}
	for name, test := range map[string]struct{ joined, addedRecords, addedJoined string }{
		"unmatched visits":          {"visit,sepsis\na,1\n", "", repeatFormat("v%d,1\n")},
		"unmatched visits with IDs": {"id,visit,sepsis\n1,a,1\n", "", repeatFormat("2,v%d,1\n")},
		"half matched, with IDs":    {"id,visit,sepsis\n1,a,1\n", "2,v0\n", repeatFormat("2,v%d,1\n")},
		"shared lookup table":       {"visit,sepsis\na,1\n" + repeatFormat("v%d,1\n"), repeatFormat("2,v%d\n"), ""},
	} {
		countLosses := func(addedRecords, addedJoined string) JoinLosses {
			_, report, err := fixture{
				content:    "id,visit\n1,a\n" + addedRecords,
				otherFiles: map[string]string{"cases.csv": test.joined + addedJoined},
				mapping: "{joins: [{file: cases.csv, key: visit}], " +
					"columns: {sex: {absent: true}, crp: {absent: true}, heart_rate: {absent: true}}}",
			}.readInput(t)
			require.NoError(t, err, name)
			return report.Losses.Joins[0]
		}
		base := countLosses("", "")
		neighbor := countLosses(test.addedRecords, test.addedJoined)
		require.Contains(t, [][2]int{{0, 0}, {1, 0}, {0, 1}}, [2]int{
			neighbor.MatchedPatientCount - base.MatchedPatientCount,
			neighbor.UnmatchedPatientCount - base.UnmatchedPatientCount,
		}, name)
	}
}

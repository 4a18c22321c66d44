package records

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// formatEncounterResult returns an Observation of March 2024, whose value is its day of the month.
func formatEncounterResult(id, encounter string, day int, members string) string {
	members = fmt.Sprintf(`"valueInteger":%d,"effectiveDateTime":"2024-03-%02dT10:00:00Z"%s`, day, day, members)
	return strings.Replace(formatResult("p", id, "final", members), "Encounter/e", encounter, 1)
}

func formatContainedEncounter(localID, members string, day int) string {
	return formatEncounterResult("", "#"+localID, day,
		fmt.Sprintf(`,"contained":[{"resourceType":"Encounter","id":%q%s}]`, localID, members))
}

func formatEncounterBundle(uuid, members string, day int) string {
	return fmt.Sprintf(`{"resourceType":"Bundle","entry":[{"fullUrl":"urn:uuid:result-%[1]s","resource":%[2]s},`+
		`{"fullUrl":"urn:uuid:%[1]s","resource":{"resourceType":"Encounter"%[3]s}}]}`+"\n",
		uuid, strings.TrimSpace(formatEncounterResult(fmt.Sprint(day), "urn:uuid:"+uuid, day, "")), members)
}

const (
	firstVisitNumber  = `,"identifier":[{"value":"v1"}]`
	secondVisitNumber = `,"identifier":[{"value":"v2"}]`
	firstVisitPeriod  = `,"period":{"start":"2024-03-01T08:00:00Z"}`
	secondVisitPeriod = `,"period":{"start":"2024-03-09T08:00:00Z"}`
)

func TestContainedEncountersGiveOneRowPerVisit(t *testing.T) {
	const typed = `{"type":{"coding":[{"code":"VN"}]},"value":"v1"}`
	const account = `,"identifier":[{"type":{"coding":[{"code":"AN"}]},"value":"a"},{"value":"REDACTED"}]`
	const record = `,"identifier":[{"type":{"coding":[{"code":"MR"}]},"value":"p"}]`
	for name, members := range map[string][3]string{
		"record number":  {record + firstVisitPeriod, record + firstVisitPeriod, record + secondVisitPeriod},
		"identifier":     {firstVisitNumber, firstVisitNumber + firstVisitPeriod, secondVisitNumber},
		"period":         {firstVisitPeriod, firstVisitPeriod, secondVisitPeriod},
		"account number": {account + firstVisitPeriod, account + firstVisitPeriod, account + secondVisitPeriod},
		"visit number":   {`,"identifier":[` + typed + `]`, `,"identifier":[{"value":"x"},` + typed + `]`, secondVisitNumber},
		"identifier order": {
			`,"identifier":[{"value":"x"},{"value":"y"}]`, `,"identifier":[{"value":"y"},{"value":"x"}]`,
			`,"identifier":[{"value":"x"},{"value":"z"}]`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			input := newResultFixture(formatContainedEncounter("1", members[0], 1) +
				formatContainedEncounter("1", members[1], 2) + formatContainedEncounter("1", members[2], 9))
			input.requireResult(t, []string{"p 1 0", "p 9 0"})
			input.mapping += "\ngroup_by: Encounter"
			input.requireResult(t, []string{"p 1 0", "p 9 0"})
		})
	}
}

func TestUnidentifiedContainedEncounterIsGroupedByDay(t *testing.T) {
	newResultFixture(formatContainedEncounter("1", "", 1)+formatEncounterResult("", "#1", 1, "")+
		formatContainedEncounter("1", `,"identifier":7,"period":{"start":"2024"}`, 9)).
		requireResult(t, []string{"p 1 0", "p 9 0"}, "blank_group_key encounter 3", "split_encounter 1")
}

func TestContainedEncountersWithDifferentLocalIDsStayApart(t *testing.T) {
	for _, members := range []string{"", firstVisitNumber, firstVisitPeriod} {
		rows, _ := readFormattedRows(t, newResultFixture(
			formatContainedEncounter("1", members, 1)+formatContainedEncounter("2", members, 1)))
		require.Len(t, rows, 2, members)
	}
}

func TestEncounterURNIdentifiesTheVisit(t *testing.T) {
	for _, members := range []string{
		"", `,"id":"1"`, `,"id":"encounter"`, `,"id":"hl7v2-encounter"`, firstVisitPeriod,
	} {
		issues := []string{"ignored_resource 3"}
		if strings.Contains(members, `"id"`) {
			issues = append(issues, "split_encounter 1")
		}
		newResultFixture(formatEncounterBundle("a", members, 1)+formatEncounterBundle("a", members, 2)+
			formatEncounterBundle("b", members, 9)).requireResult(t, []string{"p 1 0", "p 9 0"}, issues...)
	}
}

func TestJoinMatchesEncounterReferenceAsWritten(t *testing.T) {
	input := newResultFixture(formatEncounterBundle("a", `,"id":"e17"`, 1) +
		formatContainedEncounter("e18", secondVisitNumber, 9))
	input.mapping = "{columns: {crp: {codes: C}}, joins: [{file: labels.csv, key: encounter}]}"
	input.otherFiles = map[string]string{"labels.csv": "patient,encounter,y\np,a,1\np,#e18,0\n"}
	input.requireResult(t, []string{"p 1 1", "p 9 0"}, "ignored_resource 1")
}

func TestEncounterOfOtherPatientChangesNoRow(t *testing.T) {
	const members = `,"id":"e17","subject":{"reference":"Patient/p"}`
	const otherEntry = `}},{"fullUrl":"urn:uuid:a","resource":` +
		`{"resourceType":"Encounter","id":"e18","subject":{"reference":"Patient/q"}`
	newResultFixture(formatEncounterBundle("a", members, 1)+formatEncounterBundle("a", members+otherEntry, 2)).
		requireResult(t, []string{"p 1 0"}, "ignored_resource 3")
}

// See journal/bugs/input/encounter-of-another-patient.md.
func TestEncounterWithALogicalSubjectChangesNoOtherPatient(t *testing.T) {
	const members = `,"id":"e17","subject":{"identifier":{"value":"p"}}`
	const otherEntry = `}},{"fullUrl":"urn:uuid:a","resource":` +
		`{"resourceType":"Encounter","id":"e18","subject":{"identifier":{"value":"q"}}`
	first := formatEncounterBundle("a", members, 1)
	expected, _ := readFormattedRows(t, newResultFixture(first+formatEncounterBundle("a", members, 2)))
	actual, _ := readFormattedRows(t, newResultFixture(first+formatEncounterBundle("a", members+otherEntry, 2)))
	require.NotEmpty(t, expected)
	require.Equal(t, expected, actual)
}

// See journal/bugs/input/resolved-encounters-merge-visits.md.
func TestDistinctEncountersWithACommonElementStayApart(t *testing.T) {
	const templateID = `,"id":"hl7v2-encounter"`
	const recordNumber = `,"identifier":[{"type":{"coding":[{"code":"MR"}]},"value":"p"}]`
	for name, content := range map[string]string{
		"template's id": formatEncounterBundle("a", templateID+firstVisitNumber+firstVisitPeriod, 1) +
			formatEncounterBundle("b", templateID+secondVisitNumber+secondVisitPeriod, 9),
		"record number": formatContainedEncounter("e17", recordNumber+firstVisitPeriod, 1) +
			formatContainedEncounter("e18", recordNumber+secondVisitPeriod, 9),
	} {
		t.Run(name, func(t *testing.T) {
			rows, _ := readFormattedRows(t, newResultFixture(content))
			require.Equal(t, []string{"p 1 0", "p 9 0"}, rows)
		})
	}
}

// See journal/bugs/input/resolved-encounters-split-visits.md.
func TestVisitWithOneURNIsOneRow(t *testing.T) {
	const localPeriod = `,"period":{"start":"2024-03-01T09:00:00+01:00"}`
	for name, content := range map[string]string{
		"one entry": formatEncounterBundle("a", `,"id":"e17"`, 1) + formatEncounterResult("2", "urn:uuid:a", 2, ""),
		"time zones": formatEncounterBundle("a", firstVisitNumber+firstVisitPeriod, 1) +
			formatEncounterBundle("a", firstVisitNumber+localPeriod, 2),
	} {
		t.Run(name, func(t *testing.T) {
			rows, _ := readFormattedRows(t, newResultFixture(content))
			require.Equal(t, []string{"p 1 0"}, rows)
		})
	}
}

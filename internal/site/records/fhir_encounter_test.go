package records

import (
	"fmt"
	"strings"
	"testing"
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
	for name, members := range map[string][3]string{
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
				formatContainedEncounter("2", members[1], 2) + formatContainedEncounter("1", members[2], 9))
			input.requireResult(t, []string{"p 1 0", "p 9 0"})
			input.mapping += "\ngroup_by: Encounter"
			input.requireResult(t, []string{"p 1 0", "p 9 0"})
		})
	}
}

func TestUnidentifiedContainedEncounterIsGroupedByDay(t *testing.T) {
	newResultFixture(formatContainedEncounter("1", "", 1)+formatEncounterResult("", "#2", 1, "")+
		formatContainedEncounter("1", `,"identifier":7,"period":{"start":"2024"}`, 9)).
		requireResult(t, []string{"p 1 0", "p 9 0"}, "blank_group_key encounter 3")
}

func TestEncounterURNsGiveOneRowPerVisit(t *testing.T) {
	for name, members := range map[string][2]string{
		"id":                        {`,"id":"e17"`, `,"id":"e18"`},
		"identifier":                {firstVisitNumber, secondVisitNumber},
		"shared identifier":         {firstVisitNumber + firstVisitPeriod, firstVisitNumber + secondVisitPeriod},
		"template's id, identifier": {`,"id":"encounter"` + firstVisitNumber, `,"id":"encounter"` + secondVisitNumber},
		"template's id, period":     {`,"id":"enc-001"` + firstVisitPeriod, `,"id":"enc-001"` + secondVisitPeriod},
	} {
		t.Run(name, func(t *testing.T) {
			// The last Bundle repeats a result under new URNs.
			newResultFixture(formatEncounterBundle("a", members[0], 1)+formatEncounterBundle("b", members[0], 2)+
				formatEncounterBundle("c", members[1], 9)+formatEncounterBundle("d", members[1], 9)).
				requireResult(t, []string{"p 1 0", "p 9 0"}, "ignored_resource 4")
		})
	}
}

func TestEncounterURNMergesWithReferenceByID(t *testing.T) {
	otherPatient := strings.Replace(formatEncounterBundle("a", `,"id":"E17"`, 9), `"p"`, `"q"`, 1)
	newResultFixture(formatEncounterBundle("a", `,"id":"E17"`, 1)+formatEncounterResult("", "Encounter/E17", 2, "")+
		otherPatient).requireResult(t, []string{"p 1 0", "q 9 0"}, "ignored_resource 2")
}

func TestUnidentifiedEncounterKeepsItsURN(t *testing.T) {
	for _, members := range []string{"", `,"id":"1"`, `,"id":"encounter"`, firstVisitPeriod} {
		newResultFixture(formatEncounterBundle("a", members, 1)+formatEncounterBundle("a", members, 2)+
			formatEncounterBundle("b", members, 9)).requireResult(t, []string{"p 1 0", "p 9 0"}, "ignored_resource 3")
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
	const otherEntry = `}},{"fullUrl":"urn:uuid:b","resource":` +
		`{"resourceType":"Encounter","id":"e18","subject":{"reference":"Patient/q"}`
	newResultFixture(formatEncounterBundle("a", members, 1)+formatEncounterBundle("b", members+otherEntry, 2)).
		requireResult(t, []string{"p 1 0"}, "ignored_resource 3")
}

package records

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	encounterSubject    = `,"subject":{"reference":"p"}`
	encounterID         = `,"id":"e4711"`
	typedVisitNumber    = `,"identifier":[{"type":{"coding":[{"code":"VN"}]},"value":"v1"}]`
	patientIdentifier   = `,"identifier":[{"system":"s","value":"p"}]`
	untypedRecordNumber = `,"identifier":[{"value":"mrn7"}]`
)

func formatPeriod(start string) string { return fmt.Sprintf(`,"period":{"start":%q}`, start) }

// formatTwoBundles returns Observations of the days 1 and 2, whose Encounters have different URNs.
func formatTwoBundles(firstMembers, secondMembers string) string {
	return formatEncounterBundle("a", encounterSubject+firstMembers, 1) +
		formatEncounterBundle("b", encounterSubject+secondMembers, 2)
}

func TestContainedEncounterWithItsOwnIDIsOneRow(t *testing.T) {
	for _, members := range []string{"", patientIdentifier} {
		newResultFixture(formatContainedEncounter("e4711", members+formatPeriod("2024-03-01T23:30:00Z"), 2)+
			formatContainedEncounter("e4711", members+formatPeriod("2024-03-02T00:30:00+01:00"), 3)).
			requireResult(t, []string{"p 2 0"})
	}
}

func TestContainedEncountersWithOnlyThePatientIDStayApart(t *testing.T) {
	first, second := patientIdentifier+firstVisitPeriod, patientIdentifier+formatPeriod("2024-03-09")
	newResultFixture(formatContainedEncounter("1", first, 2)+formatContainedEncounter("1", second, 10)+
		formatContainedEncounter("1", first, 1)+formatContainedEncounter("1", second, 9)).
		requireResult(t, []string{"p 1 0", "p 9 0"})
}

// Two visits can have each of these pairs of entries. See journal/bugs/input/fhir-encounter-references-unresolved.md.
func TestEqualEncountersWithDifferentURNsStayApartAndAreReported(t *testing.T) {
	for _, members := range [][2]string{
		{encounterID + firstVisitNumber + firstVisitPeriod, encounterID + firstVisitNumber + firstVisitPeriod},
		{encounterID + firstVisitPeriod, encounterID + formatPeriod("2024-03-01T09:00:00+01:00")},
		{typedVisitNumber + formatPeriod("2024-03-01"), typedVisitNumber + formatPeriod("2024-03-01")},
		{patientIdentifier + firstVisitPeriod, patientIdentifier + firstVisitPeriod},
	} {
		input := newResultFixture(
			formatTwoBundles(members[0], members[1]) + formatEncounterResult("3", "urn:uuid:b", 3, ""),
		)
		input.requireResult(t, []string{"p 1 0", "p 2 0"}, "ignored_resource 2", "split_encounter 1")
		input.mapping += "\ngroup_by: [encounter, date]"
		input.requireResult(t, []string{"p 1 0", "p 2 0", "p 3 0"}, "ignored_resource 2")
	}
}

func TestEqualEncountersOfTwoPatientsStayApart(t *testing.T) {
	const members = encounterSubject + encounterID + firstVisitPeriod
	newResultFixture(formatEncounterBundle("a", members, 1)+
		strings.ReplaceAll(formatEncounterBundle("b", members, 2), `"p"`, `"q"`)).
		requireResult(t, []string{"p 1 0", "q 2 0"}, "ignored_resource 2")
}

func TestPossiblySplitVisitIsReported(t *testing.T) {
	rows := []string{"p 1 0", "p 2 0"}
	const identified = encounterID + firstVisitNumber + firstVisitPeriod
	date, midnight := encounterID+formatPeriod("2024-03-01"), encounterID+formatPeriod("2024-03-01T00:00:00+01:00")
	for name, content := range map[string]string{
		"only an id":          formatTwoBundles(encounterID, encounterID),
		"only a visit number": formatTwoBundles(typedVisitNumber, typedVisitNumber),
		"date":                formatTwoBundles(date, date),
		"midnight":            formatTwoBundles(midnight, midnight),
		"corrected start":     formatTwoBundles(encounterID+firstVisitPeriod, encounterID+formatPeriod("2024-03-02")),
		"new ids":             formatTwoBundles(identified, `,"id":"other"`+firstVisitNumber+firstVisitPeriod),
		"no subject":          formatEncounterBundle("a", identified, 1) + formatEncounterBundle("b", identified, 2),
		"one Bundle": strings.Replace(formatTwoBundles(identified, identified),
			"]}\n"+`{"resourceType":"Bundle","entry":[`, ",", 1),
	} {
		t.Run(name, func(t *testing.T) {
			newResultFixture(content).requireResult(t, rows, "ignored_resource 2", "split_encounter 1")
		})
	}
	newResultFixture(formatContainedEncounter("e4711", "", 1)+formatContainedEncounter("e4711", "", 2)).
		requireResult(t, rows, "blank_group_key encounter 2", "split_encounter 1")
	newResultFixture(formatContainedEncounter("1", firstVisitPeriod, 1)+
		formatContainedEncounter("1", firstVisitNumber+firstVisitPeriod, 2)).requireResult(t, rows, "split_encounter 1")
}

func TestPossiblyMergedVisitsAreReported(t *testing.T) {
	for name, members := range map[string][2]string{
		"untyped identifier":        {untypedRecordNumber + firstVisitPeriod, untypedRecordNumber + secondVisitPeriod},
		"patient ID without starts": {patientIdentifier, patientIdentifier},
		"patient ID, adjacent days": {patientIdentifier + firstVisitPeriod, patientIdentifier + formatPeriod("2024-03-02")},
		"one day":                   {firstVisitPeriod, formatPeriod("2024-03-01T18:00:00Z")},
	} {
		t.Run(name, func(t *testing.T) {
			newResultFixture(formatContainedEncounter("1", members[0], 1)+formatContainedEncounter("1", members[1], 9)+
				formatContainedEncounter(
					"1",
					members[1],
					10,
				)).requireResult(t, []string{"p 1 0"}, "merged_encounters 1")
		})
	}
	newResultFixture(formatEncounterBundle("a", firstVisitNumber+firstVisitPeriod, 1)+
		formatEncounterBundle("a", secondVisitNumber+secondVisitPeriod, 9)).
		requireResult(t, []string{"p 1 0"}, "ignored_resource 2", "merged_encounters 1")
}

// The added entries repeat the patient's URNs and Encounters at any position of the same Bundles.
func TestAddedEncounterEntriesChangeNoRowOfAnotherPatient(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawText := func(texts ...string) string { return texts[random.IntN(len(texts))] }
	drawEncounter := func(subject string) string {
		return fmt.Sprintf(
			`{"fullUrl":"urn:uuid:%s","resource":{"resourceType":"Encounter"%s}}`,
			drawText("a", "b", "c"),
			subject+encounterID+drawText(firstVisitPeriod, secondVisitPeriod),
		)
	}
	formatBundle := func(entries []string) string {
		return `{"resourceType":"Bundle","entry":[` + strings.Join(entries, ",") + "]}\n"
	}
	for range 100 {
		var content, neighbor string
		for day := 1; day < 6; day++ {
			observation := strings.TrimSpace(formatEncounterResult("", "urn:uuid:"+drawText("a", "b", "c"), day, ""))
			entries := []string{`{"resource":` + observation + `}`, drawEncounter(encounterSubject)}
			content += formatBundle(entries)
			added := drawEncounter(
				drawText("", `,"subject":{"reference":"q"}`, `,"subject":{"identifier":{"value":"q"}}`),
			)
			neighbor += formatBundle(slices.Insert(entries, random.IntN(3), added))
		}
		expected, _ := readFormattedRows(t, newResultFixture(content))
		actual, _ := readFormattedRows(t, newResultFixture(neighbor))
		require.NotEmpty(t, expected)
		require.Equal(t, expected, actual, neighbor)
	}
}

// See journal/bugs/input/visit-number-merges-encounters.md.
func TestEncountersWithOneVisitNumberAndOwnIdentifiersStayApart(t *testing.T) {
	readRows := func(typeCode string) []string {
		formatMembers := func(contact string) string {
			return `,"identifier":[{"type":{"coding":[{"code":"` + typeCode + `"}]},"value":"v1"},` +
				`{"system":"contact","value":"` + contact + `"}]` + formatPeriod("2024-03-01")
		}
		rows, _ := readFormattedRows(t, newResultFixture(formatTwoBundles(formatMembers("c1"), formatMembers("c2"))))
		return rows
	}
	expected := []string{"p 1 0", "p 2 0"}
	require.Equal(t, expected, readRows("other"))
	actual := readRows("VN")
	require.Equal(t, expected, actual)
}

// See journal/bugs/input/converted-midnight-merges-visits.md.
func TestVisitsAtALocalMidnightInUTCStayApart(t *testing.T) {
	readRows := func(start string) []string {
		formatMembers := func(account string) string {
			return `,"id":"encounter"` + formatPeriod(start) +
				`,"identifier":[{"type":{"coding":[{"code":"AN"}]},"value":"` + account + `"}]`
		}
		rows, _ := readFormattedRows(t, newResultFixture(formatTwoBundles(formatMembers("a1"), formatMembers("a2"))))
		return rows
	}
	expected := []string{"p 1 0", "p 2 0"}
	require.Equal(t, expected, readRows("2024-03-01T00:00:00-05:00"))
	actual := readRows("2024-03-01T05:00:00Z")
	require.Equal(t, expected, actual)
}

// See journal/bugs/input/corrected-start-splits-later-visit.md.
func TestCorrectedStartOfALaterVisitIsOneRow(t *testing.T) {
	readRows := func(starts ...string) []string {
		content := ""
		for index, start := range starts {
			content += formatContainedEncounter("1", patientIdentifier+formatPeriod("2024-03-"+start+":00Z"), index+1)
		}
		rows, _ := readFormattedRows(t, newResultFixture(content))
		return rows
	}
	expected := []string{"p 1 0", "p 2 0"}
	require.Equal(t, expected, readRows("01T23:50", "09T23:50", "02T00:10"))
	actual := readRows("01T23:50", "09T23:50", "10T00:10")
	require.Equal(t, expected, actual)
}

func TestAdjacentStartJoinsTheFirstMatchingRow(t *testing.T) {
	newFixture := func(startDays ...int) fixture {
		content := ""
		for index, startDay := range startDays {
			period := formatPeriod(fmt.Sprintf("2024-03-%02d", startDay))
			// Each result is earlier than the previous one, so a row has the value of its last record.
			content += formatContainedEncounter("1", patientIdentifier+period, 9-index)
		}
		return newResultFixture(content)
	}
	newFixture(1, 9, 10, 11).requireResult(t, []string{"p 9 0", "p 7 0", "p 6 0"}, "merged_encounters 1")
	newFixture(1, 11, 10, 9, 10).requireResult(t, []string{"p 9 0", "p 5 0", "p 6 0"}, "merged_encounters 1")
	newFixture(1, 9, 10, 11, 10).requireResult(t, []string{"p 9 0", "p 5 0", "p 6 0"}, "merged_encounters 1")
}

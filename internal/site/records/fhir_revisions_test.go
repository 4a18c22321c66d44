package records

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/test/knownissue"
)

// formatResult returns the line of an Observation of the test C, with further JSON members.
func formatResult(patient, id, status, members string) string {
	return fmt.Sprintf(`{"resourceType":"Observation","id":%q,"status":%q,"subject":{"reference":%q},`+
		`"encounter":{"reference":"Encounter/e"},"code":{"coding":[{"code":"C"}]},%s}`+"\n", id, status, patient, members)
}

func newResultFixture(content string) fixture {
	return fixture{
		schema: newValueSchema("mg/L"), name: "input.ndjson", content: content,
		mapping: `columns: {crp: {codes: C}, y: {source: code, values: {C: "0"}}}`,
	}
}

const deletionLine = `{"resourceType":"Bundle","entry":[{"request":{"method":"DELETE","url":"Observation/a"}}]}` + "\n"

func TestLatestCopyWithoutVersionCounts(t *testing.T) {
	newResultFixture(
		formatResult("1", "a", "preliminary", `"valueInteger":9,"effectiveDateTime":"2024-03-01T10:00:00Z"`)+
			formatResult("1", "a", "final", `"valueInteger":5,"effectiveDateTime":"2024-03-01T10:20:00Z"`)+
			formatResult("2", "b", "final", `"valueInteger":9`)+formatResult("2", "b", "final", `"valueInteger":5`)+
			formatResult("3", "b", "final", `"valueInteger":7`)+formatResult("3", "b", "final", `"valueInteger":7`),
	).requireResult(t, []string{"1 5 0", "2 5 0", "3 7 0"}, "unordered_revision 1")
}

func TestRevisionWithoutSamePatientIsReported(t *testing.T) {
	first := formatResult("1", "a", "final", `"valueInteger":9,"meta":{"versionId":"1"}`)
	const second = `"valueInteger":9,"meta":{"versionId":"2"}`
	newResultFixture(first+deletionLine).requireResult(t, []string{"1 9 0"}, "obsolete_result 1", "ignored_resource 1")
	newResultFixture(first+formatResult("2", "a", "amended", second)).
		requireResult(t, []string{"1 9 0", "2 9 0"}, "obsolete_result 1")
	newResultFixture(first+formatResult("", "a", "entered-in-error", second)).
		requireResult(t, []string{"1 9 0"}, "obsolete_result 1", "no_patient_id patient 1")
}

func TestEveryTypeOfFHIRValueIsReadOrReported(t *testing.T) {
	var content string
	for index, value := range []string{
		`"valueRange":{"low":{"value":20,"code":"mg/dL"}}`, `"valueRange":{"high":{"value":5}}`,
		`"valueRange":{"low":{"value":3},"high":{"value":5}}`, `"valueSampledData":{"data":"1 2"}`,
		`"valueRatio":{"numerator":{"value":1},"denominator":{"value":64}}`,
	} {
		content += formatResult(fmt.Sprint(index), "", "final", value)
	}
	newResultFixture(content).requireResult(t, []string{"0 201 0", "1 4 0", "2 _ 0", "3 _ 0", "4 _ 0"},
		"censored crp 2", "unreadable_number crp 2", "unexpected_unit crp 1")
}

func TestEveryCodingOfFHIRValueIsTried(t *testing.T) {
	input := newResultFixture(
		formatResult("1", "", "final", `"valueCodeableConcept":{"coding":[{"code":"POS"},{"code":"10828004"}]}`) +
			formatResult("2", "", "final", `"valueCodeableConcept":{"coding":[{"code":"A"},{"code":"B"}]}`),
	)
	input.schema = schema.MustParse(
		`{name: codes, kind: table, patient_id: id, max_rows_per_patient: 1, label: y, columns: [
  {name: crp, type: category, values: ["10828004", "260385009"]}, {name: y, type: category, values: ["0", "1"]}]}`,
	)
	input.requireResult(t, []string{"1 10828004 0", "2 _ 0"}, "unknown_category crp 1")
}

func TestDeletedObservationIsNotUsed(t *testing.T) {
	data, _, err := newResultFixture(formatResult("1", "a", "final", `"valueInteger":9`) + deletionLine).readInput(t)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, formatRows(data)) })
}

func TestObservationMovedToAnotherPatientIsNotUsedForTheFirst(t *testing.T) {
	data, _, err := newResultFixture(
		formatResult("1", "a", "final", `"valueInteger":9,"meta":{"versionId":"1"}`) +
			formatResult("2", "a", "amended", `"valueInteger":9,"meta":{"versionId":"2"}`),
	).readInput(t)
	require.NoError(t, err)
	rows := formatRows(data)
	require.Contains(t, rows, "2 9 0")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotContains(t, rows, "1 9 0") })
}

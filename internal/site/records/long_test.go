package records

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLongLayoutWithJoins(t *testing.T) {
	fixture{
		content: `person_id,visit,concept,time,operator,number,text,unit
1,10,3020460,2020-01-02 08:00:00,,9,,mg/L
2,20,3020460,2020-01-01 08:00:00,4171756,0.5,,mg/L
1,10,3020460,2020-01-01 08:00:00,,0.7,,mg/dL
1,10,3027018,2020-01-03 08:00:00,,80,,/min
1,11,3020460,2020-02-01 08:00:00,,,>20,
1,11,999,2020-02-01 08:00:00,,1,,
3,30,3027018,2020-02-01 08:00:00,,70,,
`,
		otherFiles: map[string]string{
			"person.csv": "id,gender\n1,8532\n2,8507\n2,8532\n",
			"cases.csv":  "visit;sepsis\n10.0;1\n",
		},
		mapping: `
patient_id: person_id
long: {code: concept, value: [number, text], unit: unit, comparator: operator}
group_by: visit
order_by: time
joins:
  - {file: person.csv, key: person_id, file_key: id}
  - {file: cases.csv, key: visit}
columns:
  crp: {codes: [3020460]}
  heart_rate: {codes: 3027018}
  sex: {source: gender, values: {8532: F, 8507: M}}
  sepsis: {default: 0}`,
	}.requireResult(
		t,
		[]string{"1 80 7 F 1", "2 _ 0.4 M 0", "1 _ 20.1 F 0", "3 70 _ _ 0"},
		"censored crp 2",
		"unmapped_code concept 1",
		"conflicting_key person.csv 1",
		"unmatched_key person.csv 1",
		"unmatched_key cases.csv 4",
	)
}

func TestCodeNaIsSodiumNotMissing(t *testing.T) {
	input := newColumnFixture(
		"type: integer, min: 100, max: 180",
		"{patient_id: id, long: {code: test, value: result}, columns: {x: {codes: Na}}}",
	)
	input.content = "id,test,result,y\n1,,101,a\n1,NA,140,a\n"
	input.requireResult(t, []string{"1 140 a"}, "unmapped_code test 1")
}

const observations = `
{"resourceType":"Observation","status":"entered-in-error","subject":{"reference":"Patient/a"},"encounter":{"reference":"Encounter/1"},"effectiveDateTime":"2020-05-01","code":{"coding":[{"code":"1988-5"}]},"valueQuantity":{"value":9}}
{"resourceType":"Observation","subject":{"reference":"Patient/a"},"encounter":{"reference":"Encounter/1"},"effectiveDateTime":"2020-05-30T20:42:24+12:00","code":{"coding":[{"code":"1988-5"}]},"valueQuantity":{"value":0.5,"comparator":"<","code":"mg/dL"}}
{"resourceType":"Observation","subject":{"reference":"urn:uuid:a"},"encounter":{"reference":"Encounter/2"},"effectivePeriod":{"start":"2020-05-31"},"component":[{"code":{"coding":[{"code":"1988-5"}]},"valueString":"3"}]}
`

func newFHIRFixture(firstLine string) fixture {
	return fixture{
		name:    "Observation.ndjson",
		content: firstLine + observations,
		otherFiles: map[string]string{
			"Patient.ndjson": `{"resourceType":"Patient","id":"a","gender":"female","birthDate":"1970-05-31"}`,
		},
		mapping: `
joins: [{file: Patient.ndjson, key: patient}]
columns:
  heart_rate: {source: effective, years_since: birthDate}
  crp: {codes: [1988-5]}
  sex: {source: gender}
  sepsis: {source: deceased}`,
	}
}

var fhirRows = []string{"a 49 4.9 F 0", "a 50 3 F 0"}

func TestFHIRObservations(t *testing.T) {
	newFHIRFixture(strings.Repeat("[", 100_000)).requireResult(t, fhirRows, "censored crp 1", "malformed_record 1")
}

func FuzzOneResourceChangesNoOther(f *testing.F) {
	f.Add(strings.ReplaceAll(strings.Split(observations, "\n")[2], "Patient/a", "Patient/9"))
	f.Add("{\r")
	f.Add("PAR1")
	f.Fuzz(func(t *testing.T, line string) {
		data, _, err := newFHIRFixture(" " + line).readInput(t)
		require.NoError(t, err)
		if !strings.Contains(line, "Encounter/") {
			require.Subset(t, formatRows(data), fhirRows)
		}
	})
}

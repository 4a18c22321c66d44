package records

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const identityMapping = "columns: {heart_rate: {absent: true}, crp: {absent: true}, sex: {absent: true}}\n"

func requirePatientIDs(t *testing.T, input fixture, expectedIDs []string, expectedIssues ...string) {
	t.Helper()
	var rows []string
	for _, id := range expectedIDs {
		rows = append(rows, id+" _ _ _ 0")
	}
	input.mapping += "\n" + identityMapping
	input.requireResult(t, rows, expectedIssues...)
}

func TestPatientIDsInText(t *testing.T) {
	for _, test := range []struct{ spelling, separator, decimal, expected, issue string }{
		{spelling: "Patient/7/_history/2", expected: "7"},
		{spelling: "https://fhir.example/r4/Patient/007", expected: "7"},
		{spelling: "2021/7", expected: "2021/7"},
		{spelling: "1e+05", expected: "100000"},
		{spelling: "1.0000001E7", expected: "10000001"},
		{spelling: "1.0E7", expected: "10000000"},
		{spelling: "1.2345678E+07", expected: "12345678"},
		{spelling: "4.200000000000000000e+01", expected: "42"},
		{spelling: "12E3", expected: "12e3"},
		{spelling: "1.23E+08", issue: "no_patient_id"},
		{spelling: "1.23457e+06", issue: "no_patient_id"},
		{spelling: "1.23457e+11", issue: "no_patient_id"},
		{spelling: "1.2345678901234568E17", issue: "no_patient_id"},
		{spelling: "12.345", expected: "12345"},
		{spelling: "12.345", decimal: ",", expected: "12345"},
		{spelling: "12.345", decimal: ".", expected: "12.345"},
		{spelling: "12.345,00", decimal: ",", expected: "12345"},
		{spelling: "12.000", expected: "12"},
		{spelling: "12.000", decimal: ",", expected: "12000"},
		{spelling: "12,000", decimal: ",", expected: "12"},
		{spelling: "12.000", separator: ";", issue: "no_patient_id"},
		{spelling: "17\xa0", issue: "invalid_encoding"},
	} {
		t.Run(test.spelling+test.separator+test.decimal, func(t *testing.T) {
			input := fixture{
				content: "id\tsepsis\n" + test.spelling + "\t0\n",
				mapping: fmt.Sprintf("decimal: %q", test.decimal),
			}
			if test.separator != "" {
				input.content = strings.ReplaceAll(input.content, "\t", test.separator)
			}
			switch test.issue {
			case "":
				requirePatientIDs(t, input, []string{test.expected})
			case "invalid_encoding":
				requirePatientIDs(t, input, nil, "invalid_encoding id 1", "no_patient_id id 1")
			default:
				requirePatientIDs(t, input, nil, "no_patient_id id 1")
			}
		})
	}
}

type identityRow[ID any] struct {
	ID     ID
	Sepsis int
}

func TestTypedPatientIDs(t *testing.T) {
	type uuidRow struct {
		ID     [16]byte `parquet:"id,uuid"`
		Sepsis int
	}
	type decimalRow struct {
		ID     int64 `parquet:"id,decimal(2:18)"`
		Sepsis int
	}
	uuid := [16]byte{0: 0xfc, 15: 1}
	const uuidText = "fc000000-0000-0000-0000-000000000001"
	for name, test := range map[string]struct {
		content, expected string
		issues            []string
	}{
		"UUID":     {content: encodeParquet(t, uuidRow{ID: uuid}), expected: uuidText},
		"16 bytes": {content: encodeParquet(t, identityRow[[]byte]{ID: uuid[:]}), expected: uuidText},
		"decimal":  {content: encodeParquet(t, decimalRow{ID: 900719925474099300}), expected: "9007199254740993"},
		"float64": {
			encodeParquet(t, identityRow[float64]{ID: 1<<53 - 1}, identityRow[float64]{ID: 1 << 53}),
			"9007199254740991", []string{"no_patient_id id 1"},
		},
		"float32": {
			encodeParquet(t, identityRow[float32]{ID: 1<<24 - 1}, identityRow[float32]{ID: 1 << 24}),
			"16777215", []string{"no_patient_id id 1"},
		},
		"Apache POI": {content: encodeWorkbook(t, []any{"id", "sepsis"}, []any{"1.2345678E7", 0}), expected: "12345678"},
	} {
		t.Run(name, func(t *testing.T) {
			requirePatientIDs(t, fixture{content: test.content}, []string{test.expected}, test.issues...)
		})
	}
}

func TestSubjectOfAnObservationIsResolved(t *testing.T) {
	formatResult := func(subject, contained string) string {
		return `{"resourceType":"Observation","status":"final","subject":` + subject + `,"contained":[` + contained +
			`],"code":{"coding":[{"code":"c"}]},"valueInteger":1}`
	}
	formatBundle := func(subject string) string {
		return `{"resourceType":"Bundle","entry":[{"resource":` + formatResult(`{"reference":"urn:uuid:u"}`, "") +
			`},{"fullUrl":"urn:uuid:u","resource":` + subject + `}]}`
	}
	const identifiers = `"identifier":[{"system":"urn:visit","value":"5"},` +
		`{"type":{"coding":[{"code":"MR"}]},"system":"http://a/mrn","value":"9"}]`
	for content, expected := range map[string][]string{
		formatBundle(`{"resourceType":"Patient","id":"17"}`):                                      {"17"},
		formatBundle(`{"resourceType":"Patient",` + identifiers + `}`):                            {"http://a/mrn|9"},
		formatBundle(`{"resourceType":"Patient"}`):                                                {"u"},
		formatBundle(`{"resourceType":"Device","id":"17"}`):                                       nil,
		formatResult(`{"reference":"Patient?identifier=http://a/mrn|9"}`, ""):                     {"http://a/mrn|9"},
		formatResult(`{"reference":"#s"}`, `{"resourceType":"Patient","id":"s",`+identifiers+`}`): {"http://a/mrn|9"},
		formatResult(`{"reference":"#s"}`, `{"resourceType":"Patient","id":"s"}`):                 nil,
		formatResult(`{"reference":"Device/1"}`, ""):                                              nil,
		formatResult(`{"reference":"https://a/Group/1/_history/2"}`, ""):                          nil,
		formatResult(`{"reference":"urn:uuid:u","type":"Location"}`, ""):                          nil,
	} {
		data, report, err := fixture{name: "input.ndjson", content: content, mapping: observationMapping}.readInput(t)
		require.NoError(t, err)
		require.ElementsMatch(t, expected, data.PatientIDs, content)
		require.True(t, expected != nil || len(report.Issues) > 0, content)
	}
}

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

func TestSpellingsOfOneIDAreOnePatient(t *testing.T) {
	for expected, spellings := range map[string][]string{
		"45067": {
			"0045067", `="0045067"`, "'0045067", "’0045067", `"45067"`, "\t45067 ", `=T("45067")`, "45067.0", "45067,00",
			"45,067", "45,067.00", "45\u00a0067", "45'067", "Patient/45067", "４５０６７",
		},
		"1234567": {"1.234.567", "1 234 567"},
		"ab-7":    {"AB-7", "{AB-7}", "urn:uuid:ab-7", `="ab-7"`},
		"45.5":    {"45.5"},
		"12,34":   {"12,34"},
		"":        {`=""`, "'", "'NULL", `="1.2E+11"`},
	} {
		for _, spelling := range spellings {
			require.Equal(t, expected, normalizeKey(spelling), spelling)
		}
	}
}

func TestOnlyFHIRReferencesLoseTheirPrefix(t *testing.T) {
	for key, expected := range map[string]string{
		"https://host/patient/r4/Encounter/7":        "7",
		"Encounter/7":                                "7",
		"/Patient/7":                                 "7",
		"Patient/patient-7/_history/2":               "patient-7",
		"HTTP://host:8080/r4/Encounter/7/_history/2": "7",
		"https://patient/Encounter/7":                "7",
		"https://host/patient/r4/Patient/7":          "7",
		"Patient?identifier=http://a/mrn|9":          "http://a/mrn|9",
		"https://host/Patient?identifier=mrn|9":      "mrn|9",
	} {
		require.Equal(t, expected, normalizeKey(key), key)
	}
	for _, key := range []string{
		"https://host/P1/encounter/1", "P17/encounter/1", "siteA/patient/1", "patient/17/encounter/1", "encounters/P17/encounter/1",
		"/data/P17/encounter/1", "s3://bucket/P17/encounter/1", "https://host/patients/17/encounter/1",
		"https://host/api/Patient/17/Encounter/1",
	} {
		require.Equal(t, strings.ToLower(key), normalizeKey(key))
	}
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
		"UUID":    {content: encodeParquet(t, uuidRow{ID: uuid}), expected: uuidText},
		"decimal": {content: encodeParquet(t, decimalRow{ID: 900719925474099300}), expected: "9007199254740993"},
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

func TestSpreadsheetErrorIsNoKey(t *testing.T) {
	fixture{schema: newValueSchema(""), content: "id,crp,y\n#REF!,5,0\n#NAME?,6,0\n#12,7,0\n"}.
		requireResult(t, []string{"#12 7 0"}, "no_patient_id id 2")
}

func TestOneRowPerPatientIsEnforcedWhenIDsAreMapped(t *testing.T) {
	input := newColumnFixture(crpColumn, "patient_id: mrn")
	input.content = "mrn,x,y\n7,1,\n007,2,a\n7.0,3,a\nAb,4,b\nab,5,b\n"
	input.requireResult(t, []string{"7 2 a", "ab 4 b"}, "no_label y 1", "repeated_patient 2")
}

func TestBinaryKeysNeedTheMapping(t *testing.T) {
	type row struct {
		ID, Visit []byte
		CRP, Y    int
	}
	encodeKeys := func(ids ...string) string {
		var rows []row
		for _, id := range ids {
			rows = append(rows, row{ID: []byte(id), Visit: []byte(id), CRP: 1})
		}
		return encodeParquetWith(t, rows)
	}
	const refusal = "error: is binary, without a logical type; add to the mapping: binary_keys: text"
	counters := encodeKeys("\x00\x00\x01A", "\x00\x00\x02A", "\x00\x00\x01a")
	fixture{
		schema:     newValueSchema(""),
		otherFiles: map[string]string{"keys.parquet": counters},
	}.runTable(
		t,
		map[string]tableCase{
			"patient ID": {counters, "", refusal},
			"group key":  {counters, "{patient_id: crp, group_by: visit}", refusal},
			"join key":   {"id,visit,crp\n1,a,1\n", "joins: [{file: keys.parquet, key: visit}]", refusal},
			"counters":   {counters, "binary_keys: bytes", "0x00000141 1 0, 0x00000241 1 0, 0x00000161 1 0"},
			"visits":     {counters, "{binary_keys: bytes, patient_id: crp, group_by: visit}", "1 1 0, 1 1 0, 1 1 0"},
			"UUID": {
				encodeKeys("abcdefG\xc3\xa9jklmnop"),
				"binary_keys: bytes",
				"61626364-6566-47c3-a96a-6b6c6d6e6f70 1 0",
			},
			"text": {
				encodeKeys("AB1\x00", "\x02ab1", "007", "M\xdc1"), "binary_keys: text",
				"ab1 1 0, ab1 1 0, 7 1 0 | invalid_encoding id 1, no_patient_id id 1",
			},
		},
	)
}

func TestIDsThatDifferOnlyByAPeriodAreOmitted(t *testing.T) {
	fixture{
		schema:  newValueSchema(""),
		content: "id,crp,y\n1.001,5,0\n1.002,6,0\n1001,7,0\n",
	}.runTable(
		t,
		map[string]tableCase{
			"default": {"", "", "1002 6 0 | conflicting_identity 2"},
			"point":   {"", `decimal: "."`, "1.001 5 0, 1.002 6 0, 1001 7 0"},
			"comma":   {"", `decimal: ","`, "1001 5 0, 1002 6 0, 1001 7 0"},
		},
	)
}

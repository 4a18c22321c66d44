package records

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/site/records/source"
)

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
			require.Equal(t, expected, normalizeKey(source.Cell{Text: spelling}), spelling)
		}
	}
}

const resultsMapping = "long: {code: test, value: result}\ncolumns: {crp: {codes: c}, heart_rate: {codes: h}, sex: {absent: true}}\n"

func TestBlankVisitDoesNotMergeDays(t *testing.T) {
	input := fixture{content: `id,visit,time,test,result,sepsis
1,,2015-06-01 08:00,c,1,0
1,NULL,2015-06-01 17:00,h,70,0
1,,2021-02-03,h,90,1
1,,,c,3,1
1,,,h,60,1
1,8,2022-01-01,c,4,0
1,8,2022-01-05,h,80,0
`, mapping: resultsMapping + "group_by: [id, visit]\norder_by: time"}
	input.requireResult(
		t,
		[]string{"1 70 1 _ 0", "1 90 _ _ 1", "1 _ 3 _ 1", "1 60 _ _ 1", "1 80 4 _ 0"},
		"blank_group_key visit 5",
	)
}

func TestResultStatusSelectsTheValue(t *testing.T) {
	fixture{
		content: "id,test,result,state,sepsis\n1,c,9,P,0\n1,c,8,F,0\n1,c,7,C,0\n1,h,99,X,0\n1,h,60,,0\n2,c,5,preliminary,1\n",
		mapping: strings.Replace(resultsMapping, "value: result", "value: result, status: state", 1),
	}.requireResult(t, []string{"1 60 7 _ 0", "2 _ 5 _ 1"})
}

func formatObservation(patient, id, status, version string, hour int, value float64) string {
	return fmt.Sprintf(
		`{"resourceType":"Observation","id":%q,"status":%q,"meta":{%s},"subject":{"reference":"urn:uuid:%s"},`+
			`"encounter":{"reference":"Encounter/1"},"effectiveDateTime":"2021-01-01T%02d:00:00Z","code":{"coding":[{"code":"c"}]},`+
			`"valueQuantity":{"value":%g}}`,
		id,
		status,
		version,
		patient,
		hour,
		value,
	)
}

const observationMapping = "columns: {crp: {codes: c}, heart_rate: {absent: true}, sex: {absent: true}, sepsis: {source: observation_status, values: {final: 0, corrected: 1, preliminary: 0}}}"

func TestLatestRevisionOfAnObservationCounts(t *testing.T) {
	first := `"versionId":"9"`
	second := `"versionId":"10"`
	writeFiles(t, map[string]string{
		"mapping.yaml": observationMapping,
		"1.ndjson": strings.Join([]string{
			formatObservation("moved", "a", "final", first, 1, 1),
			formatObservation("retracted", "b", "final", `"versionId":"1"`, 1, 1),
			formatObservation("retracted", "c", "final", "", 5, 3),
			formatObservation("updated", "d", "final", `"lastUpdated":"2021-02-01T12:00:00+09:00"`, 1, 1),
			formatObservation("unversioned", "e", "preliminary", "", 1, 1),
			formatObservation("namesake", "a", "final", first, 1, 6),
		}, "\n"),
		"2.ndjson": strings.Join([]string{
			formatObservation("moved", "a", "corrected", second, 2, 2),
			formatObservation("retracted", "b", "entered-in-error", second, 1, 1),
			formatObservation("updated", "d", "final", `"lastUpdated":"2021-02-01T08:00:00Z"`, 1, 4),
			formatObservation("unversioned", "f", "final", "", 1, 5),
		}, "\n"),
	})
	mapping, err := LoadMapping("mapping.yaml")
	require.NoError(t, err)
	for _, paths := range [][]string{{"1.ndjson", "2.ndjson"}, {"2.ndjson", "1.ndjson"}} {
		data, _, err := ReadFiles(labSchema, paths, Options{mapping})
		require.NoError(t, err)
		require.ElementsMatch(
			t,
			[]string{
				"moved _ 2 _ 1",
				"retracted _ 3 _ 0",
				"updated _ 4 _ 0",
				"unversioned _ 5 _ 0",
				"namesake _ 6 _ 0",
			},
			formatRows(data),
		)
	}
}

func TestBundlesAreOpenedAndOtherResourcesCounted(t *testing.T) {
	bundle := `{"resourceType":"Bundle","entry":[{"fullUrl":"urn:uuid:p","resource":{"resourceType":"Patient","gender":"male"}},` +
		`{"resource":{"resourceType":"Claim","encounter":[]}},{"resource":` + formatObservation(
		"p",
		"a",
		"final",
		"",
		1,
		2,
	) + `}]}`
	report := fixture{
		name:    "input.ndjson",
		content: bundle,
		mapping: "joins: [{file: input.ndjson, key: patient}]\n" + strings.Replace(
			observationMapping,
			"sex: {absent: true}",
			"sex: {source: gender}",
			1,
		),
	}.requireResult(t, []string{"p _ 2 M 0"}, "ignored_resource 2")
	require.Equal(t, []string{"Patient", "Claim"}, report.Issues[0].Examples)
}

func TestJoinReadsEveryPart(t *testing.T) {
	input := fixture{
		content: "id,heart_rate,sepsis\n1,60,0\n2,70,1\n",
		otherFiles: map[string]string{
			"people-1.csv": "id,sex,crp\n1,F,1\n",
			"people-2.csv": "crp;sex;id\n2;M;2\n",
			"other.csv":    "id,sepsis\n",
		},
	}
	for _, input.mapping = range []string{
		"joins: [{file: 'people-*.csv', key: id}]", "joins: [{file: people-1.csv, key: id}, {file: people-2.csv, key: id}]",
	} {
		input.requireResult(t, []string{"1 60 1 F 0", "2 70 2 M 1"})
	}
	input.mapping = "joins: [{file: 'people-*.csv', key: id}, {file: other.csv, key: id}]"
	input.requireResult(t, []string{"1 60 1 F 0", "2 70 2 M 1"}, "unused_join other.csv 1")
	input.otherFiles["people-3.csv"] = "id,sex,crp (mg/dL)\n"
	_, _, err := input.readInput(t)
	require.ErrorContains(t, err, "people-3.csv: expected the fields")
}

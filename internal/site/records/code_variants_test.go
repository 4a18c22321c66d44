package records

import (
	"fmt"
	"testing"
)

func TestCodeInSeveralSystemsIsReported(t *testing.T) {
	formatLine := func(patient int, codings string) string {
		return fmt.Sprintf(`{"resourceType":"Observation","subject":{"reference":"Patient/%d"},"valueInteger":2,`+
			`"encounter":{"reference":"Encounter/e"},"code":{"coding":[%s]}}`+"\n", patient, codings)
	}
	const icuCoding, centralCoding = `{"system":"urn:icu","code":"C"}`, `{"system":"urn:central","code":"C"}`
	for codings, expectedIssues := range map[string][]string{
		centralCoding:                   {"ambiguous_code crp 1"},
		icuCoding:                       nil,
		icuCoding + "," + centralCoding: nil,
		`{"code":"C"}`:                  nil,
		`{"system":7,"code":"C"}`:       nil,
		`{"system":"urn:central","code":"D"},` + icuCoding: {"unmapped_code code 1", "unknown_category y 1"},
	} {
		newResultFixture(formatLine(1, icuCoding)+formatLine(2, codings)).
			requireResult(t, []string{"1 2 0", "2 2 0"}, expectedIssues...)
	}
}

func TestCodeInSeveralCasesIsReported(t *testing.T) {
	const layout = "long: {code: code, value: value}\n"
	runReadCases(t, map[string]readCase{
		"one spelling": {
			content: "id,y,code,value\n1,0,c,9\n2,0, c ,2\n", mapping: layout + "columns: {crp: {codes: C}}",
			rows: []string{"1 9 0", "2 2 0"},
		},
		"two spellings": {
			content: "id,y,code,value\n1,0,c,9\n2,0,C,2\n", mapping: layout + "columns: {crp: {codes: C}}",
			rows: []string{"1 9 0", "2 2 0"}, issues: []string{"ambiguous_code crp 1"},
		},
		"two columns, one spelling": {
			content: "id,code,value\n1,C,1\n", mapping: layout + "columns: {crp: {codes: C}, y: {codes: c}}",
			rows: []string{"1 1 1"},
		},
		"two columns, two spellings": {
			content: "id,code,value\n1,C,1\n1,c,0\n", mapping: layout + "columns: {crp: {codes: C}, y: {codes: c}}",
			rows: []string{"1 1 1"}, issues: []string{"conflicting_code crp 1"},
		},
	})
}

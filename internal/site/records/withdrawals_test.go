package records

import (
	"strings"
	"testing"
)

// See journal/withdrawn-result-used.md.
func TestWithdrawnResultIsNotUsed(t *testing.T) {
	const withdrawn, ambiguous = "withdrawn_result crp 1", "ambiguous_withdrawal crp 1"
	// Each record is id,visit,code,time,value,status. @ abbreviates the date.
	for name, test := range map[string]struct{ records, rows, issue string }{
		"later result":     {"1,1,c,@08:00,9,F 1,1,c,@08:00,9,W 1,1,c,@09:00,1,F", "1 _ 1 _ 0", withdrawn},
		"displaced result": {"1,1,c,@09:00,1,F 1,1,c,@10:00,2,F 1,1,c,@08:00,9,F 1,1,c,@08:00,,D", "1 _ 1 _ 0", withdrawn},
		"every copy":       {"1,1,c,@08:00,9,P 1,1,c,@08:00,9,C 1,1,c,@08:00,9,W", "1 _ _ _ 0", "withdrawn_result crp 2"},
		"sent again":       {"1,1,c,@08:00,9,F 1,1,c,@08:00,9,D 1,1,c,@08:00,9,F", "1 _ 9 _ 0", withdrawn},
		"other block": {
			"1,1,c,@08:00,9,F " + strings.Repeat("1,1,c,@09:00,1,F ", 20_000) + "1,1,c,@08:00,9,W", "1 _ 1 _ 0", withdrawn,
		},
		"withdrawal first": {"1,1,c,@08:00,9,W 1,1,c,@08:00,9,F", "1 _ 9 _ 0", ambiguous},
		"no time":          {"1,1,c,,9,F 1,1,c,,9,W", "1 _ 9 _ 0", ambiguous},
		"other patient":    {"1,1,c,@08:00,9,F 2,1,c,@08:00,9,W 3,1,c,@08:00,9,W", "1 _ 9 _ 0", ""},
		"other visit":      {"1,1,c,@08:00,9,F 1,2,c,@08:00,9,W", "1 _ 9 _ 0", ""},
		"other code":       {"1,1,c,@08:00,9,F 1,1,d,@08:00,,D", "1 _ 9 _ 0", ""},
		"other time":       {"1,1,c,@08:00,9,P 1,1,c,@08:01,9,W", "1 _ 9 _ 0", ""},
		"other value":      {"1,1,c,@08:00,9,F 1,1,c,@08:00,8,W", "1 _ 9 _ 0", ""},
		"cancelled order":  {"1,1,c,@08:00,9,F 1,1,c,@08:00,,X 1,1,c,@08:00,,Cancelled", "1 _ 9 _ 0", ""},
	} {
		t.Run(name, func(t *testing.T) {
			var issues []string
			if test.issue != "" {
				issues = []string{test.issue}
			}
			fixture{
				content: "id,visit,code,time,value,status\n" +
					strings.NewReplacer(" ", "\n", "@", "2024-03-02 ").Replace(test.records+" 3,1,c,@08:00,5,F "),
				mapping: `{long: {code: code, value: value, status: status}, group_by: visit, order_by: time, columns: {
  crp: {codes: [c, d]}, heart_rate: {absent: true}, sex: {absent: true}, sepsis: {source: visit, values: {1: 0, 2: 0}}}}`,
			}.requireResult(t, []string{test.rows, "3 _ 5 _ 0"}, issues...)
		})
	}
}

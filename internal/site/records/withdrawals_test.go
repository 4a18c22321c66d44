package records

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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

// See journal/withdrawal-removes-a-day.md.
func TestBlankWithdrawalWithoutATimeOfDayKeepsResults(t *testing.T) {
	input := newColumnFixture("type: integer, max: 9",
		"{patient_id: id, long: {code: code, value: value, status: status}, order_by: day, columns: {x: {codes: C}}}")
	input.content = "id,y,code,day,value,status\n1,a,C,2024-03-02,9,F\n1,a,C,2024-03-02,7,F\n1,a,C,2024-03-02,,D\n"
	rows, _ := readFormattedRows(t, input)
	require.Equal(t, []string{"1 9 a"}, rows)
}

// See journal/unreadable-withdrawal-removes-result.md.
func TestWithdrawalOfAnUnreadableValueKeepsOtherResults(t *testing.T) {
	for name, value := range map[string]string{"wrong unit": "5,mg/dL", "out of range": "90,mmol/L"} {
		t.Run(name, func(t *testing.T) {
			input := newColumnFixture("type: integer, max: 9, unit: mmol/L",
				"{patient_id: id, long: {code: code, value: value, unit: unit, status: status}, order_by: time, "+
					"columns: {x: {codes: C, out_of_range: missing}}}")
			input.content = "id,y,code,time,value,unit,status\n" +
				"1,a,C,2024-03-02 08:00,9,mmol/L,F\n1,a,C,2024-03-02 08:00," + value + ",W\n"
			rows, _ := readFormattedRows(t, input)
			require.Equal(t, []string{"1 9 a"}, rows)
		})
	}
}

func TestAmbiguousWithdrawalIsReported(t *testing.T) {
	const withdrawn, ambiguous = "withdrawn_result x 1", "ambiguous_withdrawal x 1"
	for name, test := range map[string]struct {
		records, row string
		issues       []string
	}{
		"date only":      {"@,9,F\n@,,D\n", "1 9 a", []string{ambiguous}},
		"date and value": {"@,9,F\n@,7,F\n@,9,D\n", "1 7 a", []string{withdrawn}},
		"unreadable":     {"@ 08:00,9,F\n@ 08:00,wrong,W\n", "1 9 a", []string{ambiguous, "unreadable_number x 1"}},
		"blank, then unreadable": {
			"@ 08:00,9,F\n@ 08:00,,D\n@ 08:00,wrong,W\n@ 09:00,1,F\n", "1 1 a", []string{"unreadable_number x 1", withdrawn},
		},
	} {
		for _, zone := range []string{"", "time_zone: America/New_York, "} {
			t.Run(zone+name, func(t *testing.T) {
				input := newColumnFixture("type: integer, max: 9", "{"+zone+
					"patient_id: id, long: {code: code, value: value, status: status}, order_by: time, columns: {x: {codes: C}}}")
				input.content = "id,y,code,time,value,status\n" + strings.ReplaceAll(
					test.records,
					"@",
					"1,a,C,2024-03-02",
				)
				input.requireResult(t, []string{test.row}, test.issues...)
			})
		}
	}
}

package records

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/input/withdrawn-result-used.md.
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

// See journal/bugs/input/withdrawal-removes-a-day.md.
func TestBlankWithdrawalWithoutATimeOfDayKeepsResults(t *testing.T) {
	input := newColumnFixture("type: integer, max: 9",
		"{patient_id: id, long: {code: code, value: value, status: status}, order_by: day, columns: {x: {codes: C}}}")
	input.content = "id,y,code,day,value,status\n1,a,C,2024-03-02,9,F\n1,a,C,2024-03-02,7,F\n1,a,C,2024-03-02,,D\n"
	rows, _ := readFormattedRows(t, input)
	require.Equal(t, []string{"1 9 a"}, rows)
}

// See journal/bugs/input/unreadable-withdrawal-removes-result.md.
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

// See journal/bugs/budget/second-withdrawal-unreported.md.
func TestUnreadableWithdrawalAfterABlankOneIsReported(t *testing.T) {
	const prefix = "1,a,C,2024-03-02 08:00,"
	isReported := func(earlierRecords string) bool {
		input := newColumnFixture("type: integer, max: 9",
			"{patient_id: id, long: {code: code, value: value, status: status}, order_by: t, columns: {x: {codes: C}}}")
		input.content = "id,y,code,t,value,status\n" + earlierRecords + prefix + "2,F\n" + prefix + "wrong,W\n"
		_, report := readFormattedRows(t, input)
		isAmbiguous := func(issue Issue) bool { return issue.Kind == IssueAmbiguousWithdrawal }
		return slices.ContainsFunc(report.Issues, isAmbiguous)
	}
	require.True(t, isReported(""))
	actual := isReported(prefix + "5,F\n" + prefix + ",D\n")
	require.True(t, actual)
}

// See journal/bugs/input/withdrawn-result-used.md.
func TestWithdrawnRecordSuppliesNoLabel(t *testing.T) {
	input := newColumnFixture("type: integer, max: 9",
		"{patient_id: id, long: {code: code, value: value, status: status}, order_by: time, columns: {x: {codes: C}}}")
	input.content = "id,y,code,time,value,status\n" +
		"1,b,C,2024-03-02 08:00,9,F\n1,b,C,2024-03-02 08:00,9,W\n1,a,C,2024-03-02 09:00,2,F\n"
	rows, _ := readFormattedRows(t, input)
	require.Len(t, rows, 1)
	require.Equal(t, "1 2 a", rows[0])
}

func TestBlankWithdrawalAtMidnightUTCIsReported(t *testing.T) {
	const ambiguous = "ambiguous_withdrawal x 1"
	for name, test := range map[string]struct{ withdrawalTime, laterTime, row, issue string }{
		"other time of day": {"T08:00+08:00", "2024-03-05T15:00+08:00", "1 2 a", ambiguous},
		"negative offset":   {"T19:00-05:00", "2024-03-05T15:00-05:00", "1 2 a", ambiguous},
		"converted dates":   {"T08:00+08:00", "2024-03-05T08:00+08:00", "1 2 a", ambiguous},
		"no other time":     {"T08:00+08:00", "", "1 2 a", ambiguous},
		"written in UTC":    {"T00:00Z", "2024-03-05T15:00Z", "1 2 a", ambiguous},
		"local midnight":    {"T00:00+08:00", "2024-03-05T15:00+08:00", "1 2 a", ambiguous},
		"date only":         {"", "2024-03-05 15:00", "1 2 a", ambiguous},
	} {
		for _, zone := range []string{"", "time_zone: Asia/Singapore, "} {
			t.Run(zone+name, func(t *testing.T) {
				input := newColumnFixture("type: integer, max: 9", "{"+zone+
					"patient_id: id, long: {code: code, value: value, status: status}, order_by: time, columns: {x: {codes: C}}}")
				input.content = "id,y,code,time,value,status\n1,a,C,2024-03-02" + test.withdrawalTime + ",2,F\n" +
					"1,a,C,2024-03-02" + test.withdrawalTime + ",,D\n1,a,C," + test.laterTime + ",9,F\n" +
					"2,a,C,2024-03-02T11:30+08:00,5,F\n"
				input.requireResult(t, []string{test.row, "2 5 a"}, test.issue)
			})
		}
	}
}

func TestOtherFieldsPreferRecordsThatAreNotWithdrawn(t *testing.T) {
	// Each record is id,y,code,time,value,status. @ abbreviates the code and the date.
	for name, test := range map[string]struct{ records, row string }{
		"displaced record":   {"1,a@09:00,2,F 1,b@08:00,9,F 1,b@08:00,,D", "1 2 a"},
		"earliest remaining": {"1,b@08:00,9,F 1,b@10:00,3,F 1,a@09:00,2,F 1,b@09:00,4,F 1,b@08:00,9,W", "1 2 a"},
		"sent again":         {"1,b@08:00,9,F 1,b@08:00,9,D 1,a@08:00,9,F", "1 9 a"},
		"pending result":     {"1,b@08:00,,I 1,b@08:00,,D 1,a@09:00,2,F", "1 2 a"},
		"pending remains":    {"1,b@08:00,9,F 1,a@08:00,,I 1,b@08:00,9,W 1,b@09:00,2,F", "1 2 a"},
		"later withdrawn":    {"1,a@08:00,9,F 1,b@09:00,2,F 1,b@10:00,3,F 1,b@09:00,2,W", "1 9 a"},
		"ambiguous":          {"1,b@08:00,9,F 1,b@08:00,wrong,W 1,a@09:00,2,F", "1 9 b"},
		"only label":         {"1,b@08:00,9,F 1,@08:00,9,W 1,@09:00,2,F", "1 2 b"},
		"only record":        {"1,b@08:00,9,F 1,a@08:00,9,W", "1 _ b"},
	} {
		t.Run(name, func(t *testing.T) {
			input := newColumnFixture(
				"type: integer, max: 9",
				"{patient_id: id, long: {code: code, value: value, status: status}, order_by: t, columns: {x: {codes: C}}}",
			)
			input.content = "id,y,code,t,value,status\n" + strings.NewReplacer(" ", "\n", "@", ",C,2024-03-02 ").
				Replace("2,b@08:00,9,F "+test.records+" 2,a@09:00,2,F ")
			rows, _ := readFormattedRows(t, input)
			require.Equal(t, []string{"2 9 b", test.row}, rows)
		})
	}
}

// The integer grid of heart_rate does not distinguish 20.1 from 20.2, but that of crp does.
func TestRecordWithARemainingValueSuppliesItsFields(t *testing.T) {
	for withdrawnValue, expectedRow := range map[string]string{"20.1": "1 22 22 M 0", "20.2": "1 22 20.1 F 1"} {
		rows, _ := readFormattedRows(t, fixture{
			content: "id,sex,sepsis,code,time,value,status\n1,F,1,c,2024-03-02 08:00,20.1,F\n" +
				"1,F,1,c,2024-03-02 08:00," + withdrawnValue + ",W\n1,M,0,c,2024-03-02 09:00,22,F\n",
			mapping: "{long: {code: code, value: value, status: status}, order_by: time, " +
				"columns: {crp: {codes: c}, heart_rate: {codes: c}}}",
		})
		require.Equal(t, []string{expectedRow}, rows)
	}
}

// See journal/bugs/input/converted-date-withdraws-a-day.md.
func TestWithdrawalWithAConvertedDateKeepsTheDayBesideTimedResults(t *testing.T) {
	readRows := func(clock string) []string {
		const mapping = "{long: {code: code, value: value, status: status}, order_by: t, " +
			"columns: {x: {codes: [C, E]}}}"
		rows, _ := readFormattedRows(t, newAgeFixture("x", "9", "id,y,code,t,value,status\n"+
			"1,a,C,2024-03-02"+clock+",2,F\n1,a,C,2024-03-02"+clock+",5,F\n"+
			"1,a,C,2024-03-02"+clock+",,D\n1,a,E,2024-03-05T09:15+01:00,9,F\n", mapping))
		return rows
	}
	expected := []string{"1 2 a"}
	require.Equal(t, expected, readRows("T00:00Z"))
	actual := readRows("T01:00+01:00")
	require.Equal(t, expected, actual)
}

// See journal/bugs/screening/withdrawn-outlier-supplies-label.md.
func TestWithdrawnRecordOutsideTheRangeSuppliesNoLabel(t *testing.T) {
	readRows := func(value string) []string {
		const mapping = "{long: {code: code, value: value, status: status}, order_by: t, " +
			"columns: {x: {codes: C, out_of_range: missing}}}"
		withdrawn := "1,b,C,2024-03-02 08:00," + value
		rows, _ := readFormattedRows(t, newAgeFixture("x", "9", "id,y,code,t,value,status\n"+
			withdrawn+",F\n"+withdrawn+",W\n1,a,C,2024-03-02 09:00,2,F\n", mapping))
		return rows
	}
	expected := []string{"1 2 a"}
	require.Equal(t, expected, readRows("9"))
	actual := readRows("999")
	require.Equal(t, expected, actual)
}

func TestUnreadableResultIsWithdrawnByItsText(t *testing.T) {
	const withdrawn, ambiguous = IssueWithdrawnResult, IssueAmbiguousWithdrawal
	for name, test := range map[string]struct {
		records, row string
		kinds        []IssueKind
	}{
		"same text":        {"1,b@08:00,999,F 1,b@08:00,999,W", "1 2 a", []IssueKind{withdrawn}},
		"no number":        {"1,b@08:00,wrong,F 1,b@08:00,wrong,W 1,b@08:00,998,W", "1 2 a", []IssueKind{withdrawn}},
		"blank withdrawal": {"1,b@08:00,999,F 1,b@08:00,,D", "1 2 a", []IssueKind{withdrawn}},
		"sent again":       {"1,b@08:00,999,F 1,b@08:00,999,W 1,b@08:00,999,F", "1 2 b", []IssueKind{ambiguous, withdrawn}},
		"other text":       {"1,b@08:00,999,F 1,b@08:00,998,W", "1 2 b", []IssueKind{ambiguous}},
		"withdrawal first": {"1,b@08:00,999,W 1,b@08:00,999,F", "1 2 b", []IssueKind{ambiguous}},
		"other patient":    {"1,b@08:00,999,F 2,b@08:00,999,W", "1 2 b", nil},
	} {
		t.Run(name, func(t *testing.T) {
			const mapping = "{long: {code: code, value: value, status: status}, order_by: t, " +
				"columns: {x: {codes: C, out_of_range: missing}}}"
			content := strings.NewReplacer(" ", "\n", "@", ",C,2024-03-02 ").
				Replace("id,y,code,t,value,status " + test.records + " 1,a@09:00,2,F 2,a@09:00,3,F ")
			rows, report := readFormattedRows(t, newAgeFixture("x", "9", content, mapping))
			require.Equal(t, []string{test.row, "2 3 a"}, rows)
			var kinds []IssueKind
			for _, issue := range report.Issues {
				if issue.Kind == withdrawn || issue.Kind == ambiguous {
					kinds = append(kinds, issue.Kind)
				}
			}
			require.Equal(t, test.kinds, kinds)
		})
	}
}

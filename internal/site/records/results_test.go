package records

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const resultsMapping = "long: {code: test, value: result}\ncolumns: {crp: {codes: c}, heart_rate: {codes: h}, sex: {absent: true}}\n"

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
		[]string{"1 80 7 F 1", "2 _ 0.4 _ 0", "1 _ 20.1 F 0", "3 70 _ _ 0"},
		"censored crp 2",
		"unmapped_code concept 1",
		"conflicting_key sex 1",
		"unmatched_key person.csv 1",
		"unmatched_key cases.csv 3",
	)
}

func TestCodeNaIsSodiumNotMissing(t *testing.T) {
	input := newColumnFixture(
		"type: integer, min: 100, max: 180",
		"{patient_id: id, long: {code: test, value: result}, columns: {x: {codes: Na}}}",
	)
	input.content = "id,test,result,y\n1,,101,a\n1,Na,140,a\n"
	input.requireResult(t, []string{"1 140 a"}, "unmapped_code test 1")
}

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

func TestCodeThatOnlyResemblesAListedOneIsOmitted(t *testing.T) {
	fixture{
		schema:  newValueSchema(""),
		content: "id,y,code,value\n",
		mapping: "long: {code: code, value: value}",
	}.runTable(
		t,
		map[string]tableCase{
			"case": {
				"1,0,c,9\n2,0, C ,2\n",
				formatSettings("codes: C"),
				"1 _ 0, 2 2 0 | ambiguous_code crp 1",
			},
			"both in a row": {"1,0,c,9\n1,0,C,2\n", formatSettings("codes: C"), "1 2 0 | ambiguous_code crp 1"},
			"both listed":   {"1,0,c,9\n2,0,C,2\n", formatSettings("codes: [C, c]"), "1 9 0, 2 2 0"},
			"another test": {
				"1,0,c,9\n1,0,C,2\n",
				formatSettings("codes: C, other_codes: c"),
				"1 2 0 | unmapped_code code 1",
			},
			"another column": {"1,,C,7\n1,,c,1\n", "columns: {crp: {codes: C}, y: {codes: c}}", "1 7 1"},
			"leading zero": {
				"1,0,71,1\n2,0,071,2\n",
				formatSettings(`codes: "071"`),
				"1 _ 0, 2 2 0 | ambiguous_code crp 1",
			},
			"trailing zero": {
				"1,0,250.10,1\n2,0,250.1,2\n",
				formatSettings("codes: 250.1"),
				"1 _ 0, 2 2 0 | ambiguous_code crp 1",
			},
			"zero fraction": {"1,0,71.0,1\n", formatSettings("codes: 71"), "1 1 0"},
		},
	)
}

func TestDefaultLabelHidesNoEvent(t *testing.T) {
	const records = "id,code,value\n1,C,5\n1,died,\n2,C,6\n"
	formatLabel := func(settings string) string { return "columns: {crp: {codes: C}, y: {codes: died, " + settings + "}}" }
	fixture{
		schema:  newValueSchema(""),
		content: records,
		mapping: "long: {code: code, value: value}",
	}.runTable(
		t,
		map[string]tableCase{
			"no value":    {"", formatLabel("default: 0"), "2 6 0 | blank_event y 1, no_label y 1"},
			"declared":    {"", formatLabel("default: 0, event_value: 1"), "1 5 1, 2 6 0"},
			"later value": {"1,died,1\n", formatLabel("default: 0"), "1 5 1, 2 6 0"},
			"unreadable": {
				"2,died,y!\n2,died,0\n",
				formatLabel("default: 0, event_value: 1"),
				"1 5 1 | no_label y 1, unknown_category y 1",
			},
			"no default": {"", formatLabel(""), "empty_column y 2, no_label y 2"},
		},
	)
}

func TestUnknownStatusIsNotFinal(t *testing.T) {
	fixture{
		schema: newValueSchema(
			"",
		),
		mapping: "long: {code: code, value: value, status: word}\n" + formatSettings("codes: C"),
		content: "id,code,value,word,y\n1,C,200,Entered in Error,0\n1,C,5,Final,0\n2,C,200,Preliminary result,0\n" +
			"2,C,5,FINAL_RESULT,0\n3,C,200,Not final,0\n4,C,5,NULL,0\n4,C,5,Final\x00,0\n5,C,200,9,0\n5,C,5,Auth (Verified),0\n",
	}.requireOutcome(t, "1 5 0, 2 5 0, 3 _ 0, 4 5 0, 5 5 0 | unknown_status crp 2")
}

func TestUnreadableOrderCountsAsMisread(t *testing.T) {
	input := fixture{
		schema:  newValueSchema(""),
		content: "id,time,crp,y\n1,02/03/2024,9,0\n",
		mapping: "{group_by: id, order_by: time}",
	}
	require.Equal(
		t,
		1,
		input.requireResult(t, []string{"1 9 0"}, "unreadable_date time 1").Losses.Columns[0].MisreadCount,
	)
}

// See journal/bugs/input/withdrawn-result-used.md.
func TestWithdrawalRemovesTheEarlierResultsOfItsTestAndTime(t *testing.T) {
	const withdrawn, ambiguous = " | withdrawn_result x 1", " | ambiguous_withdrawal x 1"
	const lostLabel = "ambiguous_withdrawal y 1, no_label y 1, withdrawn_result x 1"
	// Each record is id,y,code,time,value,status. @ abbreviates the code and the date.
	for name, test := range map[string]struct{ records, expected string }{
		"later result":       {"1,a@T08:00,9,F 1,a@T08:00,9,W 1,a@T09:00,1,F", "1 1 a" + withdrawn},
		"displaced result":   {"1,a@T09:00,1,F 1,a@T10:00,2,F 1,a@T08:00,9,F 1,a@T08:00,,D", "1 1 a" + withdrawn},
		"every copy":         {"1,a@T08:00,9,P 1,a@T08:00,9,C 1,a@T08:00,9,W", "1 _ a | empty_column x 1, withdrawn_result x 1"},
		"sent again":         {"1,a@T08:00,9,F 1,a@T08:00,9,D 1,a@T08:00,9,F", "1 9 a" + withdrawn},
		"other block":        {"1,a@T08:00,9,F " + strings.Repeat("1,a@T09:00,1,F ", 5000) + "1,a@T08:00,9,W", "1 1 a" + withdrawn},
		"other value":        {"1,a@T08:00,9,F 1,a@T08:00,8,W 1,a@T09:00,2,F", "1 2 a" + withdrawn},
		"unreadable value":   {"1,a@T08:00,9,F 1,a@T08:00,wrong,W 1,a@T09:00,2,F", "1 2 a | unreadable_number x 1, withdrawn_result x 1"},
		"outlier":            {"1,a@T08:00,999,F 1,a@T08:00,999.0,W 1,a@T09:00,2,F", "1 2 a | out_of_range x 2, withdrawn_result x 1"},
		"pending result":     {"1,a@T08:00,,I 1,a@T08:00,,D 1,a@T09:00,2,F", "1 2 a" + withdrawn},
		"date only":          {"1,a@,9,F 1,a@,7,F 1,a@,,D 1,a@T09:00,2,F", "1 2 a" + withdrawn},
		"midnight in UTC":    {"1,a@T08:00+08:00,2,F 1,a@T08:00+08:00,,D 1,a@T15:00+08:00,9,F", "1 9 a" + withdrawn},
		"other time zone":    {"1,a@T08:00+08:00,2,F 1,a@T00:00Z,,D 1,a@T15:00+08:00,9,F", "1 9 a" + withdrawn},
		"no time":            {"1,a,C,,9,F 1,a,C,,9,W 1,a,C,,2,F", "1 2 a" + withdrawn},
		"withdrawal first":   {"1,a@T08:00,9,W 1,a@T08:00,9,F", "1 _ a" + ambiguous},
		"other time":         {"1,a@T08:00,9,F 1,a@T08:01,9,W 1,a@T09:00,2,F", "1 _ a" + ambiguous},
		"other time, blank":  {"1,a@T08:00,9,F 1,a@T08:01,,W", "1 _ a" + ambiguous},
		"erroneous record":   {"1,a@T08:00,9,F 1,a@T10:00,3,W", "1 9 a"},
		"other patient":      {"1,a@T08:00,9,F 2,a@T08:00,9,W", "1 9 a"},
		"other code":         {"1,a@T08:00,9,F 1,a,D,2024-03-02T08:00,,D", "1 9 a"},
		"cancelled order":    {"1,a@T08:00,9,F 1,a@T08:00,,X 1,a@T08:00,,Cancelled", "1 9 a"},
		"only label":         {"1,b@T08:00,9,F 1,@T08:00,9,W 1,@T09:00,2,F", "1 2 b" + withdrawn},
		"withdrawn label":    {"1,b@T08:00,9,F 1,b@T08:00,9,W 1,a@T09:00,2,F", lostLabel},
		"displacing label":   {"1,a@T09:00,2,F 1,b@T08:00,9,F 1,b@T08:00,,D", lostLabel},
		"withdrawal's label": {"1,a@T08:00,9,F 1,b@T08:00,9,W 1,a@T09:00,2,F", "1 2 a" + withdrawn},
	} {
		t.Run(name, func(t *testing.T) {
			content := strings.NewReplacer(
				" ",
				"\n",
				"@",
				",C,2024-03-02",
			).Replace(
				"id,y,code,t,value,status " + test.records,
			)
			newAgeFixture("x", "9", content, "{long: {code: code, value: value, status: status}, order_by: t, "+
				"columns: {x: {codes: [C, D], out_of_range: missing}}}").requireOutcome(t, test.expected)
		})
	}
	newAgeFixture(
		"x",
		"9",
		"id,y,visit,code,value,status\n1,a,1,C,9,F\n1,a,2,C,9,W\n",
		"{long: {code: code, value: value, status: status}, group_by: visit, columns: {x: {codes: C}}}",
	).requireOutcome(t, "1 9 a")
}

// A record that repeats the keys of the previous one skips their work, which must change no result.
func TestOrderOfALongFileChangesNoRow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var lines []string
	for index := range 3000 {
		visit := index / 6
		lines = append(lines, fmt.Sprintf("%d,%d,%c,2024-03-02 %02d:%02d,%d,%c", visit/2, visit, "chx"[random.IntN(3)],
			random.IntN(24), index%6, 20+random.IntN(5), "FM"[index/2%2]))
	}
	labels := "visit,sepsis\n"
	for visit := range 200 {
		labels += fmt.Sprintf("%d,1\n", 2*visit)
	}
	readRows := func() []string {
		rows, _ := readFormattedRows(t, fixture{
			content: "id,visit,code,time,value,sex\n" + strings.Join(
				lines,
				"\n",
			),
			otherFiles: map[string]string{"labels.csv": labels},
			mapping: `{long: {code: code, value: value}, group_by: visit, order_by: time, joins: [{file: labels.csv, key: visit}],
  columns: {crp: {codes: c}, heart_rate: {codes: h}, sepsis: {default: 0}}}`,
		})
		return slices.Sorted(slices.Values(rows))
	}
	expected := readRows()
	random.Shuffle(len(lines), func(a, b int) { lines[a], lines[b] = lines[b], lines[a] })
	require.Greater(t, len(expected), 490)
	require.Equal(t, expected, readRows())
}

func TestIntegerCodesInANumbersFormat(t *testing.T) {
	fixture{
		schema:  newValueSchema(""),
		content: "id,test,value\n1,3e+05,5\n2,4.0762499E7,6\n3,\"50,983\",7\n3,Y,1e+05\n",
		mapping: "{long: {code: test, value: value}, columns: {crp: {codes: [300000, 40762499, 50983]}, " +
			"y: {codes: Y, default: 0, values: {100000: 1}}}}",
	}.requireOutcome(t, "1 5 0, 2 6 0, 3 7 1")
}

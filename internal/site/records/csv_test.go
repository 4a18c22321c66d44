package records

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const noteHeader = "id,heart_rate,crp,sex,sepsis,note\n"

func compressText(t *testing.T, text string) string {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write([]byte(text))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return compressed.String()
}

func TestDialectsGiveTheSameRows(t *testing.T) {
	const plain = labHeader + "1,80,1.5,F,0\n2,,12,M,1\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	require.NoError(t, err)
	for name, input := range map[string]fixture{
		"plain":             {content: plain},
		"no final newline":  {content: strings.TrimSpace(plain)},
		"CRLF and BOM":      {content: "\ufeff" + strings.ReplaceAll(plain, "\n", "\r\n")},
		"CR":                {content: strings.ReplaceAll(plain, "\n", "\r")},
		"UTF-16":            {content: utf16},
		"gzip":              {content: compressText(t, plain)},
		"tabs":              {content: strings.ReplaceAll(plain, ",", "\t")},
		"pipes":             {content: strings.ReplaceAll(plain, ",", " | ")},
		"decimal commas":    {content: "sep=;\n" + strings.NewReplacer(",", ";", ".", ",").Replace(plain)},
		"title rows":        {content: "Lab export, March\n\n,,,,\n" + plain + ",,,,\n\n"},
		"empty column":      {content: strings.ReplaceAll(plain, "\n", ",\n")},
		"spellings":         {content: "ID, Heart Rate ,CRP [mg/dL],SEX,Sepsis\n001,８０.0,0.15,\tfemale\x00,FALSE\n2.0,NA,1.2e0, m,1.0\n"},
		"quoted notes":      {content: "\"free\ntext\"," + labHeader + "\"a, \"\"b\"\"\n\nc\",\"1\",80,\"1,5\",F,0\n5'9\" tall,2,\t?,12,M,1\n"},
		"backslash escapes": {content: "note," + labHeader + `"5\" tall, \"ok\"",1,80,1.5,F,0` + "\n" + `"C:\",2,,12,M,1`},
		"spaces":            {content: `"id" "heart_rate" "crp" "sex" "sepsis"` + "\n1  80 1.5 \"F\" 0 \n2 NA 12 M 1\n"},
		"row names":         {content: labHeader + "7,1,80,1.5,F,0\n8,2,,12,M,1\n", mapping: "row_names: true"},
		"no header":         {content: "1|80|1.5|F|0\n2||12|M|1\n", mapping: `{header: [id, heart_rate, crp, sex, sepsis], separator: "|"}`},
		"mapped": {
			content: "Nr;Puls;CRP;Geschlecht;Sepsis\n1;80;1,500;weiblich;nein\n2;k.A.;12;m\xe4nnlich;ja\n",
			mapping: `{encoding: windows-1252, decimal: ",", missing: k.A., patient_id: Nr, columns: {heart_rate: {source: Puls},
				sex: {source: Geschlecht, values: {weiblich: F, männlich: M}}, sepsis: {values: {nein: 0, ja: 1}}}}`,
		},
	} {
		t.Run(name, func(t *testing.T) { input.requireResult(t, []string{"1 80 1.5 F 0", "2 _ 12 M 1"}) })
	}
}

// requireIsolation checks that record, wherever it is, changes no other row and causes no error.
func requireIsolation(t *testing.T, record string) {
	others := []string{`first,80,1.5,"F",0`, `second,90,"2,5",M,1`, `third,100,3.500,F,1`}
	for position := range len(others) + 1 {
		lines := slices.Insert(slices.Clone(others), position, record)
		data, _, err := fixture{content: labHeader + strings.Join(lines, "\n")}.readInput(t)
		require.NoError(t, err)
		require.Subset(t, formatRows(data), []string{"first 80 1.5 F 0", "second 90 2.5 M 1", "third 100 3.5 F 1"})
		require.LessOrEqual(t, data.RowCount(), len(others)+1+strings.Count(record, "\n"))
	}
}

func FuzzOneRecordChangesNoOther(f *testing.F) {
	for _, record := range []string{
		`9,80,"1.5,F,0`, `9,80,1.5,F,"0`, `"`, `9;80;1,5;F;0`, `9,80,1,5,F,0`, "9,80", "\xff\xfe\x00", "9,80\r,1,F,0",
		strings.TrimSpace(labHeader), "sepsis,sex,crp,heart_rate,id", `9,1e999,"1.234,5",F,0`, "9,80,\"a\nb\",F,0",
	} {
		f.Add(record)
	}
	f.Fuzz(requireIsolation)
}

func TestOversizedLineChangesNoOther(t *testing.T) {
	requireIsolation(t, "9,80,1,F,"+strings.Repeat("0", 3<<20))
}

func TestFirstRecordOfAHeaderlessFileChangesNoOther(t *testing.T) {
	for _, first := range []string{"", "PAR17,70,2,M,1\n", "7,70,2,\"M\rF\",1\n"} {
		data, _, err := fixture{
			content: first + "1,60,1,F,0\n2,80,3,M,1\n", mapping: "header: [id, heart_rate, crp, sex, sepsis]",
		}.readInput(t)
		require.NoError(t, err, first)
		require.Subset(t, formatRows(data), []string{"1 60 1 F 0", "2 80 3 M 1"}, first)
	}
}

func TestDroppedRecordsAreCounted(t *testing.T) {
	report := fixture{
		content: labHeader + "1,80,1,F,0\n2,80,1,5,F,0\n,80,1,F,0\n1.23457E+11,80,1,F,0\n3,80,1,F,\n4,80,1,F,maybe\n5,\"80,1,F,0\n",
	}.
		requireResult(
			t,
			[]string{"1 80 1 F 0"},
			"malformed_record 2",
			"no_patient_id id 2",
			"no_label sepsis 2",
			"unknown_category sepsis 1",
		)
	require.Equal(t, []int{1, 6, 3}, []int{report.PatientCount, report.DroppedRowCount, report.Issues[0].FirstLine})
	require.Equal(t, []string{"6 fields; the header has 5", "an unclosed quote"}, report.Issues[0].Examples)
}

func TestFillDownCrossesBlocksButNotPatients(t *testing.T) {
	content := labHeader + "1,80,1,F,0\n"
	expected := []string{"1 80 1 F 0"}
	for index := range 5000 {
		content, expected = content+fmt.Sprintf(
			",%d,,,\n",
			20+index%200,
		), append(
			expected,
			fmt.Sprintf("1 %d _ F 0", 20+index%200),
		)
	}
	fixture{content: content + "2,70,,,1\n3,malformed\n,60,,,1\n", mapping: "fill_down: [id, sex, sepsis]"}.
		requireResult(t, append(expected, "2 70 _ _ 1"), "malformed_record 1", "no_patient_id id 1")
}

func TestSeparatorAtEndOfRecordIsIgnoredUnlessFieldsAreShifted(t *testing.T) {
	fixture{content: labHeader + "1,60,1,F,0,\n2,70,,\"M\n\",1, \n"}.
		requireResult(t, []string{"1 60 1 F 0", "2 70 _ M 1"}, "trailing_separator 2")
	fixture{content: "id,heart_rate,crp,sex,sepsis,\n1,60,1,F,0,\n"}.requireResult(t, []string{"1 60 1 F 0"})
	report := fixture{content: noteHeader + "1,60,1,5,F,0,\n"}.requireResult(t, nil, "malformed_record 1")
	require.Contains(t, report.Issues[0].Examples[0], "add one to the header line")
	fixture{
		content: "id|heart_rate|crp\n1|60|1|\n2|70|2|\n", mapping: "joins: [{file: cases.csv, key: id}]",
		otherFiles: map[string]string{"cases.csv": "id,name,sex,sepsis,note\n1,Doe,F,1,,\n2,Roe, Jo,M,1,\n"},
	}.requireResult(t, []string{"1 60 1 F 1"}, "trailing_separator 2", "trailing_separator cases.csv 1",
		"malformed_record cases.csv 1", "unmatched_key cases.csv 1", "no_label sepsis 1")
}

func TestSkippedRecordPassesNoContextToTheNext(t *testing.T) {
	newAgeFixture("age", "99", "id,age,y,test,value\n1,50,a,X,5\n2,60,x,X,5,\n2,60,x,X,5\n",
		"{long: {code: test, value: value}, columns: {age: {codes: X}}}").
		requireOutcome(t, "1 5 a | malformed_record 1, no_label y 1, unknown_category y 1")
}

func TestLinesOfAQuotedFieldAreNotRecords(t *testing.T) {
	const pasted = "8,99,9,M,1,x\n"
	longLine := strings.Repeat("x", 2<<20)
	for name, test := range map[string]struct {
		record    string
		isDropped bool
	}{
		"pasted rows":        {record: `9,70,2,M,1,"see` + "\n" + strings.Repeat(pasted, 250) + `end"`},
		"5,000 lines":        {record: `9,70,2,M,1,"` + strings.Repeat(pasted, 5000) + `"`},
		"two quoted fields":  {record: "9,70,2,\"M\n\",1,\"\n" + pasted + `"`},
		"doubled quotes":     {record: `9,70,2,M,1,"C:\""` + "\n" + `8,99,9,M,1,""` + "\n" + pasted + `"`},
		"backslash escapes":  {record: `9,70,2,M,1,"said \"ok\", then` + "\n" + pasted + `\"left\""`},
		"long first line":    {`9,70,2,M,1,"` + longLine + "\n" + pasted + `"`, true},
		"long inner line":    {"9,70,2,M,1,\"\n" + longLine + "\n" + pasted + `"`, true},
		"one field too many": {"9,70,2,5,M,1,\"\n" + pasted + `"`, true},
	} {
		data, report, err := fixture{
			content: noteHeader + "1,60,1,F,0,\n" + test.record + "\n2,80,3,M,1,\"a,b\"\n",
		}.readInput(t)
		require.NoError(t, err, name)
		expected := []string{"1 60 1 F 0", "9 70 2 M 1", "2 80 3 M 1"}
		if test.isDropped {
			expected = []string{"1 60 1 F 0", "2 80 3 M 1"}
		}
		require.Equal(t, expected, formatRows(data), name)
		require.Equal(t, 3-len(expected), report.UnattributedRecordCount, name)
	}
}

// Two stray quotes form a valid field, so only the operator can tell that the lines between are records.
func TestRecordsInsideAQuotedFieldAreReported(t *testing.T) {
	fixture{content: noteHeader + "1,60,1,F,0,\"tall\n2,70,2,M,1,\n3,80,3,M,1,5'9\"\n"}.
		requireResult(t, []string{"1 60 1 F 0"}, "quoted_records 2")
}

func TestStrayQuotesOfOnePatientRemoveNoOther(t *testing.T) {
	const others, expected = "1,60,1,F,0,\n2,70,2,M,1,x\n", "1 60 1 F 0, 2 70 2 M 1"
	fixture{content: noteHeader}.runTable(t, map[string]tableCase{
		"one patient": {"9,50,1,F,0,\"feels\n" + others + "09,80,3,F,0,better\"\n", "",
			expected + ", 9 80 3 F 0 | malformed_record 1"},
		"separators": {
			"9,50,1,F,0,\"cold, wet\n" + others + "9,80,3,F,0,warm, dry\"\n",
			"",
			expected + " | malformed_record 2",
		},
		"another field": {"9,50,1,\"F,0,\n" + others + "9,80,3,F,0,\"\n", "", expected + " | malformed_record 2"},
		"declared single lines": {"9,50,1,F,0,\"feels\n" + others + "8,80,3,F,0,better\"\n", "multiline_fields: false",
			expected + ", 8 80 3 F 0 | malformed_record 1"},
		"declared multiline fields": {"9,50,1,F,0,\"see\n" + others + "9,80,3,F,0,x\"\n", "multiline_fields: true",
			"9 50 1 F 0 | quoted_records 3"},
		"a note that names the patient": {"9,50,1,F,0,\"see\n" + others + "9, again\"\n", "", "9 50 1 F 0"},
	})
}

func TestUnclosedQuoteDropsOnlyItsOwnLine(t *testing.T) {
	for _, following := range []string{"", `""`, `"a"`, `",a"`, "\"a\nb\"", `"""a"""`} {
		fixture{content: noteHeader + "9,70,2,M,1,\"open\n1,60,1,F,0,\n2,80,3,M,1," + following}.
			requireResult(t, []string{"1 60 1 F 0", "2 80 3 M 1"}, "malformed_record 1")
	}
}

func newStrayQuoteFixture(lineCount int, closingLine string) fixture {
	return fixture{content: noteHeader + "1,60,1,F,0,\"\n" + strings.Repeat("2,70,2,M,1,x\n", lineCount) + closingLine}
}

func TestRecordsInsideADroppedRecordAreCounted(t *testing.T) {
	newStrayQuoteFixture(100_000, `3,80,3,M,1,"`).requireResult(t, nil, "malformed_record 1", "quoted_records 100001")
	newStrayQuoteFixture(3, `3,80,3,M,",x`).requireResult(t, nil, "malformed_record 1", "quoted_records 4")
}

func TestOnlyTwoLastLinesWithoutASeparatorAreAFooter(t *testing.T) {
	fixture{content: labHeader + "1,60,1,F,0\n"}.runTable(t, map[string]tableCase{
		"sqlcmd": {"\n(1 rows affected)\n\n", "", "1 60 1 F 0 | ignored_resource 1"},
		"SSMS": {
			"\n(1 row affected)\n\nCompletion time: 2024-03-02T10:00:00\n",
			"",
			"1 60 1 F 0 | ignored_resource 2",
		},
		"appended file": {
			"2;70;2;M;1\n3;70;2;M;1\n4;70;2;M;1\n",
			"",
			"1 60 1 F 0 | ignored_resource 2, malformed_record 1",
		},
		"inner line":   {"2;70;2;M;1\n3,80,3,M,1\n", "", "1 60 1 F 0, 3 80 3 M 1 | malformed_record 1"},
		"short record": {"2,70\n", "", "1 60 1 F 0 | malformed_record 1"},
	})
}

func TestSecondHeaderInAnotherOrderIsMalformed(t *testing.T) {
	fixture{schema: newValueSchema(""), content: "id,crp,y\n1,5,0\n"}.runTable(t, map[string]tableCase{
		"reordered": {"crp,id,y\n7,2,1\n", "", "1 5 0, 7 2 1 | malformed_record 1"},
		"repeated": {
			"id,crp,y\n2,7,1\n",
			"",
			"1 5 0, 2 7 1 | no_label y 1, unknown_category y 1, unreadable_number crp 1",
		},
	})
}

func TestLineWithoutAnyValueIsNoUnattributedRecord(t *testing.T) {
	input := fixture{content: noteHeader + ",-,-,,,\n1,80,1,F,0,\n,,,,,exported on Monday\n"}
	require.Zero(t, input.requireResult(t, []string{"1 80 1 F 0"}, "ignored_resource 2").UnattributedRecordCount)
}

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

func TestUnusableFileOrMappingNamesTheCause(t *testing.T) {
	const row = "SECRET,80,1,F,0\n"
	truncated := compressText(t, labHeader+strings.Repeat(row, 100))
	for expected, input := range map[string]fixture{
		"is empty":                                   {},
		`["crp"] are missing`:                        {content: "id,heart_rate,sex,sepsis\n"},
		"no header line was found:":                  {content: row},
		"encoding to utf-16le":                       {content: "i\x00d\x00,\x00"},
		"holds HTML or XML":                          {name: "input.xls", content: "<table><tr><td>SECRET"},
		`time zone is "CST6"`:                        {content: labHeader, mapping: "time_zone: CST6"},
		`found "yes please"; expected true or false`: {mapping: "row_names: yes please"},
		"found a list; expected a mapping":           {mapping: "columns: [crp]"},
		"set the mapping's encoding":                 {content: "id,gr\xf6\xdfe\n"},
		`both match "crp"`:                           {content: "crp," + labHeader},
		`unit "nmol/L" has no known`:                 {content: strings.Replace(labHeader, "crp", "crp (nmol/L)", 1)},
		"truncated or corrupt":                       {content: truncated[:len(truncated)-9]},
		"not a complete Parquet file":                {content: "PAR1" + row},
		".xz files are not supported":                {name: "input.csv.xz"},
		"read as FHIR Observations":                  {name: "input.jsonl"},
		"legacy .xls":                                {content: "\xd0\xcf\x11\xe0"},
		"field colums not found":                     {mapping: "colums: {}"},
		"not a column of table":                      {mapping: "columns: {pulse: {source: x}}"},
		"cannot be absent":                           {mapping: "columns: {sepsis: {absent: true}}"},
		"codes requires the long":                    {mapping: "columns: {crp: {codes: 1}}"},
		"long requires code and value":               {mapping: "long: {code: x}"},
		`"W" is not one of`:                          {content: labHeader, mapping: "columns: {sex: {values: {1: W}}}"},
		`date_format is "DD/MM/YY"`:                  {content: labHeader, mapping: "date_format: DD/MM/YY"},
		"larger than the limit":                      {mapping: strings.Repeat("# comment\n", 1<<19)},
	} {
		_, _, err := input.readInput(t)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "SECRET")
	}
}

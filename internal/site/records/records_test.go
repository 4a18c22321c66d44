package records

import (
	"archive/zip"
	"bytes"
	"fmt"
	"image"
	"image/png"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/schema"
	"github.com/stretchr/testify/require"
	"github.com/xuri/excelize/v2"
)

func writeExtract(t testing.TB, extract simulator.Extract, extension string) string {
	write, err := extract.SelectWriter(extension)
	require.NoError(t, err)
	file, err := os.Create(filepath.Join(t.TempDir(), "input"+extension))
	require.NoError(t, err)
	require.NoError(t, write(file))
	require.NoError(t, file.Close())
	return file.Name()
}

// Exact equality also shows that a mostly blank column, troponin, stays blank and never becomes zero.
func TestSimulatedFilesAreReadBackExactly(t *testing.T) {
	for tableSchema, extensions := range map[*schema.Schema][]string{
		simulator.LabSchema(): {".csv", ".parquet"}, simulator.ScanSchema(): {".npz", ".parquet"},
	} {
		expected := simulator.Simulate(tableSchema, 1, 13, 5000)
		for _, extension := range extensions {
			path := writeExtract(
				t,
				simulator.Extract{Schema: tableSchema, Seed: 1, SiteIndex: 13, PatientCount: 5000},
				extension,
			)
			data, report, err := Read(tableSchema, path, Options{})
			require.NoError(t, err)
			require.Empty(t, report.Issues)
			require.True(t, slices.EqualFunc(expected.Columns, data.Columns, bytes.Equal), extension)
			require.Equal(t, expected.Patients, data.Patients)
		}
	}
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
		"koi9":                                       {content: labHeader, mapping: "encoding: koi9"},
		"gzip: ":                                     {content: "\x1f\x8b" + row},
		"JSON":                                       {content: `{"id": "SECRET"}`},
		".ndjson":                                    {name: "input.json", content: "{}"},
		"legacy .xls":                                {content: "\xd0\xcf\x11\xe0"},
		"field colums not found":                     {mapping: "colums: {}"},
		`formulas is "yes"`:                          {mapping: "formulas: yes"},
		`keep is "any"`:                              {mapping: "joins: [{file: a, key: id, keep: any}]"},
		`exclude has "["`:                            {mapping: "exclude: '['"},
		"min_patients is -1":                         {mapping: "min_patients: -1"},
		`patient_key is "day"`:                       {mapping: "patient_key: day"},
		"event_value require codes":                  {mapping: "columns: {crp: {event_value: 1}}"},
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

// See journal/bugs/budget/train-logs-array-and-sheet-names.md.
func TestErrorsQuoteNoArrayOrSheetName(t *testing.T) {
	const patientID = "MRN-7711000"
	var arrays strings.Builder
	archive := zip.NewWriter(&arrays)
	_, err := archive.Create(patientID + ".npy")
	require.NoError(t, err)
	require.NoError(t, archive.Close())
	header := []any{"id", "heart_rate", "crp", "sex", "sepsis"}
	workbook := encodeEditedWorkbook(t, func(file *excelize.File) {
		_, err := file.NewSheet(patientID)
		require.NoError(t, err)
		require.NoError(t, file.SetSheetRow(patientID, "A1", &header))
	}, header)
	for name, input := range map[string]fixture{
		"arrays":        {schema: scanSchema, name: "input.npz", content: arrays.String()},
		"two sheets":    {name: "input.xlsx", content: workbook},
		"unknown sheet": {name: "input.xlsx", content: workbook, mapping: "sheet: Labs"},
	} {
		t.Run(name, func(t *testing.T) {
			_, _, err := input.readInput(t)
			require.Error(t, err)
			require.NotContains(t, err.Error(), patientID)
		})
	}
}

func TestFilesOfOneExportSharePatientsGroupsAndJoins(t *testing.T) {
	writeFiles(t, map[string]string{
		"part-1.csv": "id,visit,heart_rate,crp,sepsis\n007,1,80,,0\n",
		"part-2.csv": "sepsis;crp;heart_rate;visit;id\n0;1,5;;1;7\n1;2;fast;2;7\n;3;90;1;8\n",
		"people.csv": "id,sex\n7,F\n7,M\n8,M\n",
	})
	mapping := Mapping{GroupBy: stringList{"visit"}, Joins: []Join{{File: "people.csv", Key: "id"}}}
	data, report, err := ReadFiles(labSchema, []string{"part-1.csv", "part-2.csv"}, Options{Mapping: mapping})
	require.NoError(t, err)
	require.Equal(t, []string{"7 80 1.5 _ 0", "7 _ 2 _ 1"}, formatRows(data))
	var issues []string
	for _, issue := range report.Issues {
		issues = append(issues, fmt.Sprintf("%d %s at %s", issue.Count, issue.Kind, issue.FormatLocation()))
	}
	require.Equal(
		t,
		[]string{
			"3 conflicting_key at line 2 of part-1.csv",
			"1 no_label at line 4 of part-2.csv",
			"1 unreadable_number at line 3 of part-2.csv",
		},
		issues,
	)
}

func TestUnreadableImagesCountOncePerPatient(t *testing.T) {
	scans := schema.MustParse(`{name: t, kind: scan, patient_id: mrn, max_rows_per_patient: 4, label: y,
		columns: [{name: image, type: image, height: 28, width: 28}, {name: y, type: category, values: [a, b]}]}`)
	directory := t.TempDir()
	encoded := new(bytes.Buffer)
	require.NoError(t, png.Encode(encoded, image.NewGray(image.Rect(0, 0, 28, 28))))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "scan.png"), encoded.Bytes(), 0o600))
	manifest := "mrn,image,y\n1,scan.png,a\n,scan.png,a\n3,scan.png,a,a\n" + strings.Repeat(
		"1,absent.png,a\n2,absent.png,a\n",
		500,
	)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "scans.csv"), []byte(manifest), 0o600))

	_, report, err := Read(scans, filepath.Join(directory, "scans.csv"), Options{})
	require.NoError(t, err)
	require.Equal(t, Losses{
		PatientCount:            2,
		UnusablePatientCount:    1,
		InformativePatientCount: 1,
		Columns: []ColumnLosses{
			{Name: "image", MisreadCount: 2, FirstRowMisreadCount: 1, MisreadShareSum: 1},
			{Name: "y", ReadCount: 2},
		},
		Outcomes: []OutcomeLosses{{"y", 2, 0, 2, []ClassLosses{{"a", 1, 1}, {"b", 0, 0}}}},
	}, report.Losses)
	require.Equal(t, 2, report.UnattributedRecordCount)
}

func TestLossesCountEachPatientOnce(t *testing.T) {
	_, report, err := fixture{
		content: "id,visit,heart_rate,crp\n" + strings.Repeat(
			"1,a,,0.001\n1,b,999,5\n2,c,999,\n2,d,80,2\n3,e,,\n",
			100,
		),
		otherFiles: map[string]string{"cases.csv": "visit,id,sepsis\na,1,1\nb,1,1\ny,4,1\nz,4,1\n"},
		mapping:    "{joins: [{file: cases.csv, key: visit}], columns: {sex: {absent: true}, sepsis: {default: 0}}}",
	}.readInput(t)
	require.NoError(t, err)
	require.Equal(t, Losses{
		PatientCount: 3, InformativePatientCount: 2,
		Outcomes: []OutcomeLosses{{"sepsis", 2, 0, 2, []ClassLosses{{"0", 2, 0}, {"1", 1, 0}}}},
		Columns: []ColumnLosses{
			{
				Name:                 "heart_rate",
				FirstRowMisreadCount: 1,
				MisreadShareSum:      1,
				MisreadCount:         2,
			},
			{Name: "crp", ReadCount: 1, ErasedCount: 1},
			{Name: "sepsis", ReadCount: 1, HasDefaultOutcome: true},
		},
		Joins: []JoinLosses{{Name: "cases.csv", MatchedPatientCount: 1, UnmatchedPatientCount: 1, HasPatientIDs: true}},
	}, report.Losses)
}

func BenchmarkRead(b *testing.B) {
	for _, extension := range []string{".csv", ".parquet"} {
		b.Run(extension[1:], func(b *testing.B) {
			path := writeExtract(b, simulator.Extract{Schema: simulator.LabSchema(), PatientCount: 200_000}, extension)
			for b.Loop() {
				_, _, err := Read(simulator.LabSchema(), path, Options{})
				require.NoError(b, err)
			}
		})
	}
}

func TestFilesOfOneExport(t *testing.T) {
	const rows, result = "1,5,0\n2,6,1\n", "1 5 0, 2 6 1"
	const header = "id,crp,y\n"
	for name, test := range map[string]struct{ first, second, mapping, expected string }{
		"absent column":      {header + rows, "id,y\n3,0\n", formatSettings("default: 9"), result + ", 3 _ 0 | absent_field crp 1"},
		"absent label":       {"id,crp\n3,7\n", header + rows, "columns: {y: {default: 0}}", result + " | absent_field y 1, no_label y 1"},
		"absent from all":    {"id,y\n1,0\n", "id,y\n3,0\n", "", `error: in each of the 2 files, columns ["crp"] are missing`},
		"absent ID":          {header + rows, "crp,y\n3,0\n", "", `error: "id" is the patient ID`},
		"optional":           {"id,y\n1,0\n", "id,y\n3,0\n", formatSettings("optional: true, default: 9"), "1 9 0, 3 9 0 | empty_column crp 2"},
		"optional, one":      {"id,y\n3,0\n", header + rows, formatSettings("optional: true"), "3 _ 0, " + result},
		"joined ID":          {"visit,crp,y\nv1,5,0\n", "visit,y\nv2,1\n", "joins: [{file: visits, key: visit}]", "1 5 0, 2 _ 1 | absent_field crp 1"},
		"empty file":         {"", header + rows, "", result + " | empty_file 1"},
		"only empty":         {"", "\n", "", "error: the file is empty"},
		"copy":               {header + rows, header + rows, "", "1 5 0, 2 6 1, 1 5 0, 2 6 1 | repeated_file 1"},
		"copy and one more":  {header + rows, header + rows + "3,7,0\n", "", "1 5 0, 2 6 1, 1 5 0, 2 6 1, 3 7 0"},
		"mixed header units": {"id,crp (kg),y\n" + rows, "id,crp (lbs),y\n3,7,0\n", "", result + ", 3 7 0 | mixed_units crp 1"},
		"other patients":     {header + rows, header + "3,5,0\n4,6,1\n", "", result + ", 3 5 0, 4 6 1"},
	} {
		t.Run(name, func(t *testing.T) {
			writeFiles(
				t,
				map[string]string{"a.csv": test.first, "b.csv": test.second, "visits": "visit,id\nv1,1\nv2,2\n"},
			)
			data, report, err := readPatterns(t, newValueSchema(""), test.mapping, "*.csv")
			requireOutcome(t, test.expected, data, report, err)
		})
	}
}

func TestCopyOfAFileWithoutPatientIDsAddsNoPatient(t *testing.T) {
	input := newColumnFixture(crpColumn, "", "1", "2", "old")
	writeFiles(t, map[string]string{
		"a.csv":    input.content,
		"b.csv":    input.content,
		"c.csv.gz": compressText(t, strings.ReplaceAll(input.content, ";", ",")),
		"d.csv":    "x,y\n1,a\n",
		"e.csv":    "x,y\n1,a\n",
	})
	data, report, err := readPatterns(t, input.schema, "", "*")
	requireOutcome(t, "1 a, 2 a, _ a, 1 a, 1 a | repeated_file 2, unreadable_number x 3", data, report, err)
	require.Equal(t, []int{5, 1}, []int{report.Losses.PatientCount, report.Losses.Columns[0].MisreadCount})
}

// Each setting is applied to random files in which only some cells need it.
func TestSettingThatSettlesAFaultChangesNoCellThatWasRead(t *testing.T) {
	const long = "{patient_id: id, long: {code: code, value: value, unit: unit}, joins: [{file: people.csv, key: id%s}], %s " +
		"columns: {crp: {codes: [C%s]%s}, heart_rate: {source: day, days_since: 2024-01-01}, sex: {%s}, sepsis: {codes: S, default: 0%s}}}"
	settlements := map[IssueKind][6]any{
		IssueConflictingKey:   {", keep: last", "", "", "", "", ""},
		IssueAmbiguousNumber:  {"", `decimal: ".",`, "", "", "", ""},
		IssueUnreadableNumber: {"", "missing: [pending],", "", "", "", ""},
		IssueAmbiguousCode:    {"", "", ", c", "", "", ""},
		IssueUnexpectedUnit:   {"", "", "", ", factors: {nmol/L: 0.1}", "", ""},
		IssueUnknownCategory:  {"", "", "", "", "values: {W: F}", ""},
		IssueBlankEvent:       {"", "", "", "", "", ", event_value: 1"},
	}
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 1))
		drawText := func(texts ...string) string { return texts[random.IntN(len(texts))] }
		input, people := fixture{content: "id,day,code,value,unit\n"}, "id,sex\n"
		for patient := range 100 {
			input.content += fmt.Sprintf("%d,2024-03-02,%s,%s,%s\n", patient, drawText("C", "C", "c"),
				drawText("1.5", "2.250", "<3", `"1,200"`, "pending", ""), drawText("", "mg/L", "ug/mL", "nmol/L"))
			input.content += drawText("", fmt.Sprintf("%d,2024-03-02,S,%s,\n", patient, drawText("0", "1", "")))
			people += fmt.Sprintf("%d,%s\n%[1]d,%[3]s\n", patient, drawText("F", "M", "W"), drawText("F", "M", "W"))
		}
		input.otherFiles, input.mapping = map[string]string{
			"people.csv": people,
		}, fmt.Sprintf(
			long,
			"",
			"",
			"",
			"",
			"",
			"",
		)
		rows, report := readFormattedRows(t, input)
		for kind, settings := range settlements {
			hasKind := func(issue Issue) bool { return issue.Kind == kind }
			input.mapping = fmt.Sprintf(long, settings[:]...)
			settledRows, settledReport := readFormattedRows(t, input)
			require.True(t, slices.ContainsFunc(report.Issues, hasKind), "seed %d: %s", seed, kind)
			require.False(t, slices.ContainsFunc(settledReport.Issues, hasKind), "seed %d: %s", seed, kind)
			for _, row := range rows {
				pattern := regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(row), "_", `\S+`) + "$")
				require.True(
					t,
					slices.ContainsFunc(settledRows, pattern.MatchString),
					"seed %d: %s changes %s",
					seed,
					kind,
					row,
				)
			}
		}
	}
}

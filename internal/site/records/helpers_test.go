package records

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"cirrus.example/cirrus/internal/base/yamlfile"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"github.com/stretchr/testify/require"
)

// labSchema has a crp level at every multiple of 0.1.
var labSchema = schema.MustParse(`
name: labs
kind: table
patient_id: id
max_rows_per_patient: 2
label: sepsis
columns:
  - {name: heart_rate, type: integer, min: 20, max: 250}
  - {name: crp, type: float, min: 0, max: 25.4, unit: mg/L}
  - {name: sex, type: category, values: [F, M]}
  - {name: sepsis, type: category, values: ["0", "1"]}`)

const labHeader = "id,heart_rate,crp,sex,sepsis\n"

var scanSchema = schema.MustParse(`{name: scans, kind: scan, patient_id: id, max_rows_per_patient: 2, label: label,
	columns: [{name: image, type: image, height: 28, width: 28}, {name: label, type: category, values: [normal, pneumonia]}]}`)

// fixture is an input file with its mapping and other files.
type fixture struct {
	schema                 *schema.Schema
	name, content, mapping string
	otherFiles             map[string]string
}

func (f fixture) readInput(t testing.TB) (*dataset.Dataset, *Report, error) {
	t.Helper()
	directory := t.TempDir()
	writeFile := func(name, content string) string {
		path := filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return path
	}
	for name, content := range f.otherFiles {
		writeFile(name, content)
	}
	if f.schema == nil {
		f.schema = labSchema
	}
	if f.name == "" {
		f.name = "input.csv"
	}
	mapping, err := LoadMapping(writeFile("mapping.yaml", f.mapping))
	if err != nil {
		return nil, nil, err
	}
	return Read(f.schema, writeFile(f.name, f.content), Options{Mapping: mapping})
}

// requireResult checks the rows and the issues, each written as "kind column count".
func (f fixture) requireResult(t *testing.T, expectedRows []string, expectedIssues ...string) *Report {
	t.Helper()
	data, report, err := f.readInput(t)
	require.NoError(t, err)
	var issues []string
	for _, issue := range report.Issues {
		require.NotEmpty(t, issue.Advice)
		issues = append(
			issues,
			strings.Join(strings.Fields(fmt.Sprint(issue.Kind, " ", issue.Column, " ", issue.Count)), " "),
		)
	}
	require.ElementsMatch(t, expectedIssues, issues)
	require.Equal(t, expectedRows, formatRows(data))
	return report
}

// formatRows writes each row as its patient ID and values. "_" is missing; an image is its last pixel.
func formatRows(data *dataset.Dataset) (rows []string) {
	for row, patient := range data.Patients {
		var cells []string
		if data.PatientIDs != nil {
			cells = append(cells, data.PatientIDs[patient])
		}
		for index, column := range data.Schema.Columns {
			switch code := data.Columns[index][(row+1)*column.CellSize()-1]; {
			case column.Type == schema.TypeImage:
				cells = append(cells, fmt.Sprint(code))
			case code == column.MissingCode():
				cells = append(cells, "_")
			case column.IsNumeric():
				cells = append(cells, fmt.Sprint(column.Levels()[code]))
			default:
				cells = append(cells, column.Values[code])
			}
		}
		rows = append(rows, strings.Join(cells, " "))
	}
	return rows
}

func readFormattedRows(t *testing.T, input fixture) ([]string, *Report) {
	t.Helper()
	data, report, err := input.readInput(t)
	require.NoError(t, err)
	return formatRows(data), report
}

// newColumnFixture returns a file with one row for each cell of a column named x.
func newColumnFixture(definition, mapping string, cells ...string) fixture {
	return fixture{
		schema: schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, label: y,
			columns: [{name: x, ` + definition + `}, {name: y, type: category, values: [a, b]}]}`),
		content: "x;y\n" + strings.Join(cells, ";a\n") + ";a\n",
		mapping: mapping,
	}
}

func listRows(values string) (rows []string) {
	for value := range strings.FieldsSeq(values) {
		rows = append(rows, value+" a")
	}
	return rows
}

// newValueSchema returns a table whose column crp has a level at every integer from 0 to 250.
func newValueSchema(unit string) *schema.Schema {
	return schema.MustParse(`{name: labs, kind: table, patient_id: id, max_rows_per_patient: 2, label: y, columns: [
  {name: crp, type: integer, min: 0, max: 250, unit: "` + unit + `"}, {name: y, type: category, values: ["0", "1"]}]}`)
}

func newAgeFixture(name, maximum, content, mapping string) fixture {
	return fixture{content: content, mapping: mapping, schema: schema.MustParse(
		`{name: t, kind: table, patient_id: id, max_rows_per_patient: 1, label: y, columns: [{name: ` + name +
			`, type: integer, min: 0, max: ` + maximum + `}, {name: y, type: category, values: [a, b]}]}`)}
}

// readCase is a CSV file with its expected rows and issues. The default unit of the schema is mg/L.
type readCase struct {
	unit, content, mapping string
	rows, issues           []string
}

func runReadCases(t *testing.T, cases map[string]readCase) {
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			if test.unit == "" {
				test.unit = "mg/L"
			}
			fixture{schema: newValueSchema(test.unit), content: test.content, mapping: test.mapping}.
				requireResult(t, test.rows, test.issues...)
		})
	}
}

func writeFiles(t *testing.T, contents map[string]string) {
	t.Chdir(t.TempDir())
	for name, content := range contents {
		require.NoError(t, os.MkdirAll(filepath.Dir(name), 0o700))
		require.NoError(t, os.WriteFile(name, []byte(content), 0o600))
	}
}

// tableCase changes a fixture. expected is the result of describeResult, or "error: " and a part of the error.
type tableCase struct{ content, mapping, expected string }

// describeResult returns the rows, and after a bar each issue as "kind column count".
func describeResult(data *dataset.Dataset, report *Report) string {
	var issues []string
	for _, issue := range report.Issues {
		issues = append(
			issues,
			strings.Join(strings.Fields(fmt.Sprint(issue.Kind, " ", issue.Column, " ", issue.Count)), " "),
		)
	}
	return strings.Trim(strings.Join(formatRows(data), ", ")+" | "+strings.Join(issues, ", "), " |")
}

func (f fixture) requireOutcome(t *testing.T, expected string) {
	t.Helper()
	data, report, err := f.readInput(t)
	requireOutcome(t, expected, data, report, err)
}

func requireOutcome(t *testing.T, expected string, data *dataset.Dataset, report *Report, err error) {
	t.Helper()
	if text, isError := strings.CutPrefix(expected, "error: "); isError {
		require.ErrorContains(t, err, text)
		return
	}
	require.NoError(t, err)
	require.Equal(t, expected, describeResult(data, report))
}

// runTable adds each case's content and mapping to those of f.
func (f fixture) runTable(t *testing.T, cases map[string]tableCase) {
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			input := f
			input.content, input.mapping = f.content+test.content, f.mapping+"\n"+test.mapping
			input.requireOutcome(t, test.expected)
		})
	}
}

// readPatterns reads patterns below the working directory with the given mapping text.
func readPatterns(
	t *testing.T,
	tableSchema *schema.Schema,
	mappingText string,
	patterns ...string,
) (*dataset.Dataset, *Report, error) {
	mapping, err := yamlfile.Decode[Mapping]([]byte(mappingText))
	require.NoError(t, err)
	paths, err := mapping.ListFiles(patterns)
	if err != nil {
		return nil, nil, err
	}
	return ReadFiles(tableSchema, paths, Options{Mapping: mapping, OmitsSharedImages: true})
}

package records

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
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

package records

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
)

const courseDocument = `{name: t, kind: course, patient_id: id, time: {name: day, max: 9}, event: died, columns: [
	{name: age, type: integer, min: 0, max: 99, static: true}, {name: rate, type: integer, min: 0, max: 99},
	{name: died, type: category, values: ["no", "yes"]}]}`

const courseRecords = `id,day,age,rate,died
a,3,,30,no
b,12,70,1,yes
a,1,,10,no
a,2,50,,yes
a,2.2,51,20,no
c,,60,5,no
b,8,71,2,no
d,10,80,3,no
`

func readCourseRecords(t *testing.T, document string) (*batch.Batch, []string, *Report) {
	path := filepath.Join(t.TempDir(), "steps.csv")
	require.NoError(t, os.WriteFile(path, []byte(courseRecords), 0o600))
	data, report, err := Read(schema.MustParse(document), path, Options{})
	require.NoError(t, err)
	require.Equal(t, data, data.ArrangeCourses(data.Schema))
	rows := batch.New(data.Schema, data.RowCount())
	for index, codes := range data.Columns {
		copy(rows.Columns[index], codes)
	}
	require.NoError(t, rows.ValidateCodes())
	return rows, data.PatientIDs, report
}

func TestStepsAreSortedMergedAndCutOffAtTheLastTime(t *testing.T) {
	rows, ids, report := readCourseRecords(t, courseDocument)
	require.Equal(t, []string{"a", "b"}, ids)
	require.Equal(
		t,
		[][]byte{{1, 0, 0, 1}, {1, 2, 3, 8}, {50, 50, 50, 71}, {10, 20, 30, 2}, {0, 1, 1, 0}},
		rows.Columns,
	)
	linesByKind := map[IssueKind]int{}
	for _, issue := range report.Issues {
		linesByKind[issue.Kind] = issue.FirstLine
	}
	require.Subset(t, linesByKind, map[IssueKind]int{IssueMergedStep: 6, IssueNoStepTime: 7})
	require.Equal(t, 1, report.Losses.OmittedPatientCount)
}

func TestSurvivalRowHasTheTimeOfTheEventOrOfCensoring(t *testing.T) {
	rows, ids, _ := readCourseRecords(
		t,
		strings.Replace(courseDocument, "{name: rate, type: integer, min: 0, max: 99},", "", 1),
	)
	require.Equal(t, []string{"a", "b", "d"}, ids)
	require.Equal(t, [][]byte{{1, 1, 1}, {2, 9, 9}, {50, 71, 80}, {1, 0, 0}}, rows.Columns)
}

func TestUploadRefusesAnInvalidCourse(t *testing.T) {
	for expected, cell := range map[string][3]int{
		"row 0 must start a course":   {0, 0, 0},
		"row 1 has no time":           {1, 1, 10},
		"row 2 is not later":          {1, 2, 2},
		`static column "age" changes`: {2, 2, 51},
		"row 2 has no event":          {4, 2, 0},
	} {
		rows, _, _ := readCourseRecords(t, courseDocument)
		rows.Columns[cell[0]][cell[1]] = byte(cell[2])
		_, err := batch.ParseUpload(rows.Schema, rows.Bytes())
		require.ErrorContains(t, err, expected)
	}
}

func TestCourseSchemaRoundTripsAndRefusesWhatItCannotHold(t *testing.T) {
	parsed := schema.MustParse(courseDocument)
	require.Equal(t, parsed.Digest(), schema.MustParse(parsed.Document()).Digest())
	for _, c := range [][3]string{
		{"max: 9}", "max: 254}", "max from 1 to 253"},
		{"kind: course", "kind: table", "require kind course"},
		{"event: died", "event: rate", `event is "rate"`},
		{"event: died", "event: died, label: died", "no label"},
		{"patient_id: id", "patient_id: id, max_rows_per_patient: 4", "replaces max_rows_per_patient"},
		{"name: rate", "name: day", `rename column "day"`},
	} {
		_, err := schema.Parse([]byte(strings.Replace(courseDocument, c[0], c[1], 1)))
		require.ErrorContains(t, err, c[2])
	}
	_, err := parsed.ListAdditions(schema.MustParse(strings.Replace(courseDocument, "max: 9}", "max: 8}", 1)))
	require.ErrorContains(t, err, "no revisions")
}

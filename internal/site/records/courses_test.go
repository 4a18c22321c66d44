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

func TestDroppedRowCountIncludesEachLateStepOnce(t *testing.T) {
	// Patient b has one late step, patient d has only a late one, and patient c has no time.
	_, _, report := readCourseRecords(t, courseDocument)
	require.Equal(t, 3, report.DroppedRowCount)
	require.Equal(t, strings.Count(courseRecords, "\n")-1, report.RowCount+report.DroppedRowCount)

	// A survival table censors a late row, and keeps it.
	_, _, report = readCourseRecords(
		t,
		strings.Replace(courseDocument, "{name: rate, type: integer, min: 0, max: 99},", "", 1),
	)
	require.Equal(t, 1, report.DroppedRowCount)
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

func TestStepTimesOfWideAndLongFiles(t *testing.T) {
	hourly := schema.MustParse(strings.Replace(courseDocument, "name: day,", "name: hour, unit: hour,", 1))
	fixture{schema: hourly, content: "id,start,at,age,rate,died\n"}.runTable(t, map[string]tableCase{
		"time_since": {"a,2024-03-01 23:00,2024-03-02 01:10,50,10,no\n",
			"columns: {hour: {source: at, time_since: start}}", "a 1 2 50 10 no"},
		"a change to daylight saving time": {"a,2024-03-10 01:00,2024-03-10T09:00:00Z,50,10,no\n",
			"time_zone: America/Chicago\ncolumns: {hour: {source: at, time_since: start}}", "a 1 2 50 10 no"},
		"one time without an offset": {"a,2024-03-10 01:00,2024-03-10T09:00:00Z,50,10,no\n",
			"columns: {hour: {source: at, time_since: start}}", "mixed_time_zones hour 1, no_step_time hour 1"},
		"days for hours": {"", "columns: {hour: {source: at, days_since: start}}", "error: use time_since"},
		"another column": {"", "columns: {hour: {source: at}, age: {source: at, time_since: start}}",
			"error: time_since requires the time of a course"},
		"a late step is never missing": {"a,,0.2,50,10,no\na,,60,50,20,yes\n",
			"columns: {hour: {source: at, out_of_range: missing}}", "a 1 0 50 10 no | late_step hour 1"},
	})
	const long = "long: {code: test, value: value}\ncolumns: {rate: {codes: R}, died: {codes: D, default: 'no'}}\n"
	const expected = "a 1 1 50 10 no, a 0 2 50 20 no, a 0 3 50 _ yes"
	fixture{
		schema: hourly, mapping: long,
		content: "id,stay,hour,age,test,value\na,s,1.25,50,R,10\na,s,2,50,R,20\na,s,3,50,D,yes\n",
	}.runTable(t, map[string]tableCase{"no group_by": {"", "", expected}, "by stay": {"", "group_by: stay", expected}})
}

func TestTwoStaysNeverMergeIntoOneCourse(t *testing.T) {
	hourly := schema.MustParse(strings.Replace(courseDocument, "name: day,", "name: hour, unit: hour,", 1))
	const stays = "a,s,1,50,10,no\na,t,2,51,90,yes\na,s,3,50,30,no\nb,u,1,60,40,no\n"
	fixture{schema: hourly, content: "id,HADM_ID,hour,age,rate,died\n"}.runTable(t, map[string]tableCase{
		"undeclared": {stays, "", "b 1 1 60 40 no | overlapping_stays 3"},
		"time_per":   {stays, "time_per: HADM_ID", "a 1 1 50 10 no, a 0 3 50 30 no, b 1 1 60 40 no | later_stay 1"},
		"ignore": {stays, "ignore: HADM_ID",
			"a 1 1 50 10 no, a 0 2 50 90 yes, a 0 3 50 30 yes, b 1 1 60 40 no"},
		"consecutive visits": {"a,s,1,50,10,no\na,s,2,50,20,no\na,t,3,50,30,no\n", "",
			"a 1 1 50 10 no, a 0 2 50 20 no, a 0 3 50 30 no"},
		"a blank stay": {"a,,1,50,10,no\na,s,2,50,20,no\na,,3,50,30,no\n", "time_per: HADM_ID",
			"a 1 2 50 20 no | outside_stay 2"},
		"an event without a stay": {"a,s,2,50,20,no\na,,3,50,30,yes\n", "time_per: HADM_ID",
			"a 1 2 50 20 no | no_step_time hour 1"},
	})
	fixture{
		schema: hourly, mapping: "columns: {hour: {source: at, time_since: start}}\n",
		content: "id,start,at,age,rate,died\na,2024-03-01 00:00,2024-03-01 01:00,50,10,no\n" +
			"a,2024-03-01 00:00,2024-03-01 03:00,50,30,no\na,2024-05-01 00:00,2024-05-01 05:00,50,90,yes\n",
	}.runTable(t, map[string]tableCase{
		"two start dates":    {"", "", "overlapping_stays 3"},
		"one for each start": {"", "time_per: start", "a 1 1 50 10 no, a 0 3 50 30 no | later_stay 1"},
	})
	fixture{
		schema:  hourly,
		mapping: "long: {code: test, value: value}\ncolumns: {rate: {codes: R}, died: {codes: D, default: 'no'}}\n",
		content: "id,stay,hour,age,test,value\na,s,1,50,R,10\na,t,1,50,D,yes\na,t,2,50,R,90\na,s,2,50,R,20\n",
	}.runTable(t, map[string]tableCase{
		"long":           {"", "", "overlapping_stays 2"},
		"long by stay":   {"", "group_by: stay", "overlapping_stays 4"},
		"long, time_per": {"", "time_per: stay", "a 1 1 50 10 no, a 0 2 50 20 no | later_stay 2"},
	})
}

func TestStepTimesOutsideTheRangeCountTowardARefusal(t *testing.T) {
	_, report := readFormattedRows(t, fixture{
		schema:  schema.MustParse(courseDocument),
		content: "id,day,age,rate,died\nlate,60,50,10,no\nearly,-5,50,10,no\nlong,1,50,10,no\nlong,60,50,10,no\n",
	})
	require.Equal(t, 2, report.Losses.UnusablePatientCount)
	require.Equal(t, 1, report.Losses.InformativePatientCount)
	require.Zero(t, report.Losses.OmittedPatientCount)
}

package records

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
)

// newCourseSchema returns courseDocument with another time.
func newCourseSchema(time string) *schema.Schema {
	return schema.MustParse(strings.Replace(courseDocument, "name: day, max: 9", time, 1))
}

var (
	hourlySchema   = newCourseSchema("name: hour, unit: hour, max: 72")
	survivalSchema = schema.MustParse(`{name: t, kind: course, patient_id: id, time: {name: day, unit: day, max: 90},
		event: died, columns: [{name: age, type: integer, min: 0, max: 99, static: true},
		{name: died, type: category, values: ["no", "yes"]}]}`)
)

const (
	longLayoutSetting = "long: {code: test, value: value}\n"
	longCourseColumns = "rate: {codes: [R, R2]}, died: {codes: D, default: 'no', event_value: 'yes'}"
	datedCourse       = longLayoutSetting + "columns: {hour: {source: at, time_since: start}, " + longCourseColumns + "}\n"
)

func TestDateWithoutATimeIsNotMidnight(t *testing.T) {
	const steps = "a 1 1 50 10 no, a 0 26 50 20 no"
	fixture{
		schema: hourlySchema, mapping: datedCourse, content: "id,start,at,age,test,value\n" +
			"a,2024-03-02 18:00,2024-03-02 19:00,50,R,10\na,2024-03-02 18:00,2024-03-03 20:00,50,R,20\n",
	}.runTable(t, map[string]tableCase{
		"an event": {
			"a,2024-03-02 18:00,2024-03-03,50,D,\n",
			"",
			steps + ", a 0 30 50 _ yes | date_without_time hour 1",
		},
		"a result": {"a,2024-03-02 18:00,03MAR2024,50,R,99\n", "",
			steps + " | date_without_time hour 1, empty_column died 3, no_step_time hour 1"},
		"midnight": {
			"a,2024-03-02 18:00,2024-03-03 00:00,50,D,\n",
			"",
			"a 1 1 50 10 no, a 0 6 50 _ yes, a 0 26 50 20 yes",
		},
		"an earlier day": {"a,2024-03-02 18:00,2024-03-01,50,D,\n", "", steps + " | early_step hour 1"},
		"a start": {
			"b,2024-03-02,2024-03-02 19:00,50,D,\n",
			"",
			steps + ", b 1 19 50 _ yes | date_without_time hour 1",
		},
	})
	const daily = "columns: {day: {source: at, time_since: start}}"
	fixture{schema: survivalSchema, mapping: daily, content: "id,start,at,age,died\n" +
		"a,2024-03-02 18:00,2024-03-02,50,yes\nb,2024-03-02 18:00,2024-03-03,50,yes\nc,2024-03-02,2024-03-03 23:00,50,no\n",
	}.requireOutcome(t, "a 1 0 50 yes, b 1 1 50 yes, c 1 1 50 no")
	fixture{
		schema:  newCourseSchema("name: day, unit: day, max: 9"),
		mapping: daily,
		content: "id,start,at,age,rate,died\n" +
			"a,2024-03-02 01:00,2024-03-03 10:00,50,10,no\na,2024-03-02 01:00,2024-03-03 20:00,50,20,no\n" +
			"a,2024-03-02 01:00,2024-03-03,50,,yes\n",
	}.requireOutcome(
		t,
		"a 1 1 50 10 no, a 0 2 50 20 yes | merged_step day 1",
	)
}

func TestDerivedColumnsNeedTheTimeOfDayUnlessTheyCountWholeDays(t *testing.T) {
	const dates = "id,at,hr,y\n1,2024-03-01,80,a\n1,2024-03-02,60,a\n"
	newFixture := func(rule, content string) fixture {
		return fixture{schema: newDerivedSchema("hour", rule), content: content, mapping: "order_by: at"}
	}
	newFixture("aggregate: max, window: 48", dates).requireOutcome(t, "1 80 a 80, 1 60 a 80")
	newFixture("aggregate: max, window: 6", dates).requireOutcome(t, "1 80 a _, 1 60 a _ | date_without_time 2")
	newFixture("aggregate: min", dates+"1,2024-03-02 08:00,70,a\n").
		requireOutcome(t, "1 80 a _, 1 60 a _, 1 70 a _ | date_without_time 3")
}

func TestRecordsOutsideACourseAreReportedButNotLost(t *testing.T) {
	for name, test := range map[string]tableCase{
		"early":              {"a,s,-264,50,99,no\na,s,-0.2,50,x,maybe\n", "", "early_step hour 2, no_label died 1, unknown_category died 1, unreadable_number rate 1"},
		"declared missing":   {"a,s,-3,50,99,no\n", "columns: {hour: {out_of_range: missing}}", "early_step hour 1"},
		"declared clamping":  {"a,s,-3,50,99,no\n", "columns: {hour: {out_of_range: clamp}}", "merged_step hour 1, out_of_range hour 1"},
		"late":               {"a,s,99,50,x,no\n", "", "late_step hour 1, unreadable_number rate 1"},
		"no stay":            {"a,,,50,99,no\na,,0,50,x,no\n", "time_per: stay", "outside_stay 2, unreadable_number rate 1"},
		"an earlier visit":   {"a,r,-99,50,99,no\n", "time_per: stay", "early_step hour 1, later_stay 1"},
		"a static row alone": {"b,t,,50,,\n", "", "static_only 1"},
	} {
		t.Run(name, func(t *testing.T) {
			content := "id,stay,hour,age,rate,died\n" + test.content + "a,s,0,50,10,no\na,s,1,50,20,yes\n"
			data, report, err := fixture{schema: hourlySchema, content: content, mapping: test.mapping}.readInput(t)
			requireOutcome(t, "a 1 0 50 10 no, a 0 1 50 20 yes | "+test.expected, data, report, err)
			require.Zero(t, report.Losses.OmittedPatientCount)
			for _, column := range report.Losses.Columns {
				require.Zero(t, column.FirstRowMisreadCount+column.MisreadShareSum, column.Name)
			}
		})
	}
}

func TestStaticValueNeedsNoTime(t *testing.T) {
	const steps = "a,s,0,R,10\na,s,1,D,\n"
	const expected = "a 1 0 60 10 no, a 0 1 60 _ yes"
	fixture{
		schema: hourlySchema, content: "id,stay,hour,test,value\n",
		mapping: longLayoutSetting + "columns: {age: {codes: A, default: '1'}, " + longCourseColumns + "}",
	}.runTable(t, map[string]tableCase{
		"no time":          {"a,s,,A,60\n" + steps, "", expected},
		"no time, no stay": {steps + "a,,,A,60\n", "time_per: stay", expected},
		"another stay's":   {steps + "a,t,,A,70\na,s,,A,60\n", "time_per: stay", expected + " | later_stay 1"},
		"before the start": {"a,s,-900,A,59\na,s,-1,A,60\n" + steps, "", expected + " | early_step hour 2"},
		"at a later step":  {steps + "a,s,1,A,60\n", "", expected},
		"a result":         {"a,s,,A,60\na,s,,R,99\n" + steps, "", expected + " | no_step_time hour 1"},
	})
}

func TestStepHasItsEarliestValueInAnyOrderOfRecords(t *testing.T) {
	lines := []string{
		"a,2024-03-02 08:00,2024-03-02 08:40,50,R,\n", "a,2024-03-02 08:00:00,2024-03-02 08:50,50,R,10\n",
		"a,2024-03-02T08:00,2024-03-02 09:20,50,R2,20\n", "a,2024/3/2 8:00,2024-03-02 12:00,50,D,\n",
		"a,2024-03-02 08:00,2024-03-02 12:00:00,50,R,30\n",
	}
	random := rand.New(rand.NewPCG(1, 1))
	for _, setting := range []string{"", "order_by: at", "time_per: start"} {
		for range 10 {
			random.Shuffle(len(lines), func(a, b int) { lines[a], lines[b] = lines[b], lines[a] })
			fixture{
				schema: hourlySchema, content: "id,start,at,age,test,value\n" + strings.Join(lines, ""),
				mapping: strings.Replace(datedCourse, "[R, R2]", "[R, R2], default: '1'", 1) + setting,
			}.requireOutcome(t, "a 1 1 50 10 no, a 0 4 50 30 yes | merged_step hour 2")
		}
	}
	fixture{schema: hourlySchema, content: "id,stay,at,hour,age,rate,died\n" +
		"a,t,2024-05-02 09:00,1,50,90,yes\na,s,2024-03-02 09:20,1,50,20,no\na,s,2024-03-02 09:10,1,50,10,no\n",
		mapping: "{order_by: at, time_per: stay}",
	}.requireOutcome(t, "a 1 1 50 10 no | later_stay 1, merged_step hour 1")
}

// formatSeries returns a wide record for each of times.
func formatSeries(age, rate int, times ...float64) (content string) {
	for _, time := range times {
		content += fmt.Sprintf("a,%g,%d,%d,no\n", time, age, rate)
	}
	return content
}

func listTimes(first float64, count int) (times []float64) {
	for index := range count {
		times = append(times, first+float64(index))
	}
	return times
}

func reverseLines(content string) string {
	lines := strings.SplitAfter(content, "\n")
	slices.Reverse(lines)
	return strings.Join(lines, "")
}

func TestSecondStayIsFoundWithoutItsField(t *testing.T) {
	for name, test := range map[string]struct {
		content    string
		hasRestart bool
	}{
		"recurring times":        {formatSeries(50, 10, 0, 1, 5) + formatSeries(50, 90, 0, 1), true},
		"one step again":         {formatSeries(50, 10, 0, 1, 2) + formatSeries(50, 90, 0), true},
		"other times":            {formatSeries(50, 10, listTimes(0.1, 12)...) + formatSeries(50, 90, listTimes(0.3, 5)...), true},
		"another age":            {formatSeries(50, 10, 0, 1) + formatSeries(57, 90, 5, 6), true},
		"a year older, between":  {formatSeries(50, 10, 0.1) + formatSeries(51, 90, 0.3) + formatSeries(50, 10, 2), true},
		"a year older, at once":  {formatSeries(50, 10, 0) + formatSeries(51, 90, 0) + formatSeries(50, 10, 1) + formatSeries(51, 90, 1), true},
		"a birthday":             {formatSeries(50, 10, 0, 1) + formatSeries(51, 90, 1, 2), false},
		"several results a step": {formatSeries(50, 10, 0) + formatSeries(50, 20, 0, 1) + formatSeries(50, 30, 1, 2), false},
		"overlapping exports":    {formatSeries(50, 10, listTimes(0, 12)...) + formatSeries(50, 10, listTimes(0, 15)...), false},
		"a late entry":           {formatSeries(50, 10, listTimes(1, 20)...) + formatSeries(50, 90, 0), false},
	} {
		for _, content := range []string{test.content, reverseLines(test.content)} {
			long := strings.NewReplacer(
				",10,no",
				",R,10",
				",20,no",
				",R,20",
				",30,no",
				",R,30",
				",90,no",
				",R,90",
			).Replace(
				content,
			)
			for _, input := range []fixture{
				{content: "id,hour,age,rate,died\n" + content},
				{content: "id,hour,age,test,value\n" + long, mapping: longLayoutSetting + "columns: {" + longCourseColumns + "}"},
			} {
				input.schema = hourlySchema
				rows, report := readFormattedRows(t, input)
				require.Equal(t, test.hasRestart, rows == nil, "%s\n%s", name, input.content)
				require.Equal(t, test.hasRestart, report.Losses.OmittedPatientCount == 1, name)
				input.mapping += "\ntime_per: id"
				rows, _ = readFormattedRows(t, input)
				require.NotEmpty(t, rows, name)
			}
		}
	}
}

func TestOneStayIsNoRestartInAnyOrderOfRecords(t *testing.T) {
	var lines []string
	random := rand.New(rand.NewPCG(1, 2))
	for _, code := range []string{"R", "R2"} {
		for patient := range 1000 {
			for hour := range 1 + patient%20 {
				lines = append(lines, fmt.Sprintf("%d,%d,50,%s,%d\n", patient, hour, code, random.IntN(99)))
			}
		}
	}
	for range 2 {
		_, report := readFormattedRows(t, fixture{
			schema: hourlySchema, content: "id,hour,age,test,value\n" + strings.Join(lines, ""),
			mapping: longLayoutSetting + "columns: {" + longCourseColumns + "}",
		})
		require.Equal(t, 1000, report.PatientCount)
		random.Shuffle(len(lines), func(a, b int) { lines[a], lines[b] = lines[b], lines[a] })
	}
}

func TestSecondStayOfASurvivalTable(t *testing.T) {
	fixture{schema: survivalSchema, content: "id,hadm_id,day,age,died\n"}.runTable(t, map[string]tableCase{
		"a known field":     {"a,1,5,60,no\na,2,9,60,yes\n", "", "overlapping_stays 2"},
		"time_per":          {"a,1,30,60,no\na,2,3,67,yes\n", "time_per: hadm_id", "a 1 30 60 no | later_stay 1"},
		"another age":       {"a,,5,60,no\na,,9,67,yes\n", "", "overlapping_stays 2"},
		"alive after death": {"a,,30,60,no\na,,3,60,yes\n", "", "overlapping_stays 2"},
		"follow-up":         {"a,,5,60,no\na,,9,60,yes\n", "", "a 1 9 60 yes | repeated_survival_row 1"},
	})
}

func TestSecondStayOfMergedRecordsWithDerivedColumns(t *testing.T) {
	fixture{
		schema:  newDerivedSchema("hour", "aggregate: max"),
		content: "id,fall,hour,test,value\n1,s,0,HR,60\n1,s,1,HR,61\n1,t,0,HR,99\n1,t,1,HR,98\n2,u,0,HR,50\n2,u,0,Y,b\n",
		mapping: "{long: {code: test, value: value}, group_by: hour, columns: {hr: {codes: HR}, y: {codes: Y, default: a}}}",
	}.requireOutcome(t, "2 50 b 50 | merged_step hour 2, overlapping_stays 2")
}

func TestClassesOfACourseAreCountedAfterCensoring(t *testing.T) {
	_, report := readFormattedRows(t, fixture{
		schema: survivalSchema, content: "id,day,age,died\na,5,60,yes\nb,500,60,yes\nc,500,60,no\n",
	})
	require.Equal(t, []ClassLosses{{"no", 2, 0}, {"yes", 1, 0}}, report.Losses.Outcomes[0].Classes)
}

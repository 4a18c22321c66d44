package records

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/schema"
)

// newDerivedSchema returns a table with the columns hr and y, and one for each of rules.
func newDerivedSchema(timeUnit string, rules ...string) *schema.Schema {
	columns := `{name: hr, type: integer, min: 0, max: 100}, {name: y, type: category, values: [a, b]}`
	for index, rule := range rules {
		columns += fmt.Sprintf(", {name: d%d, type: integer, min: -100, max: 100, derive: {from: hr, %s}}", index, rule)
	}
	return schema.MustParse(`{name: t, kind: table, patient_id: id, max_rows_per_patient: 1, label: y,
		time: {name: hour, unit: "` + timeUnit + `"}, columns: [` + columns + `]}`)
}

func TestDerivedColumnsOfAWideFile(t *testing.T) {
	wide := fixture{schema: newDerivedSchema("hour", "lag: 1", "aggregate: max"), content: "id,stay,hour,hr,y\n"}
	wide.runTable(t, map[string]tableCase{
		"rows in any order": {"1,s,3,60,a\n2,s,2,99,a\n1,s,1,80,a\n1,s,2,70,a\n", "",
			"1 60 a 70 80, 2 99 a _ 99, 1 80 a _ 80, 1 70 a 80 80"},
		"a row without a label has results": {"1,s,1,80,\n1,s,2,70,a\n", "", "1 70 a 80 80 | no_label y 1"},
		"a default is a result": {
			"1,s,1,,a\n1,s,2,70,a\n",
			"columns: {hr: {default: '90'}}",
			"1 90 a _ 90, 1 70 a 90 90",
		},
		"an absent source": {"1,s,1,80,a\n", "columns: {hr: {absent: true}}", "1 _ a _ _"},
		"a time that restarts": {"1,s,1,80,a\n1,t,1,60,a\n1,t,2,70,a\n2,u,1,50,a\n2,u,2,50,a\n", "",
			"1 80 a _ _, 1 60 a _ _, 1 70 a _ _, 2 50 a _ 50, 2 50 a 50 50 | repeated_time 3"},
		"a time that restarts and never repeats": {
			"1,s,0.5,80,a\n1,s,2.5,70,a\n1,t,1.25,60,a\n2,u,1,50,a\n2,v,2,40,a\n",
			"",
			"2 50 a _ 50, 2 40 a 50 50 | overlapping_stays 3",
		},
		"time_per": {"1,s,1,80,a\n1,t,1,60,a\n1,t,2,70,a\n1,,3,70,a\n", "time_per: stay",
			"1 80 a _ 80, 1 60 a _ 60, 1 70 a 60 70, 1 70 a _ _ | unknown_time stay 1"},
		"no number": {"1,s,,99,a\n1,s,20240302,99,a\n1,s,2024-03-02,99,a\n1,s,0.5,60,a\n1,s, 1.5 ,70,a\n", "",
			"1 99 a _ _, 1 99 a _ _, 1 99 a _ _, 1 60 a _ 60, 1 70 a 60 70 | unknown_time hour 3"},
		"dates": {"1,s,2024-03-01 23:20,80,a\n1,s,2024-03-02 00:20,70,a\n1,s,2024-03-02 00:19,75,a\n1,s,x,99,a\n",
			"order_by: hour", "1 80 a _ 80, 1 70 a 80 80, 1 75 a _ 80, 1 99 a _ _ | unknown_time hour 1"},
		"a mapped derived column": {"", "columns: {d0: {source: hr}}", `error: derives it from "hr"`},
		"no time field":           {"", "time_source: minute", `error: "minute"`},
	})
	wide.schema, wide.mapping = newDerivedSchema("", "lag: 1"), "order_by: hour"
	wide.requireOutcome(t, "error: a time with a unit")
}

func TestWorkbookTimeThatMayBeInDaysNeedsTimeSource(t *testing.T) {
	content := encodeWorkbook(t, []any{"id", "hour", "hr", "y"}, []any{1, 0.25, 80, "a"}, []any{1, 45000, 70, "a"},
		[]any{1, 1, 60, "a"})
	fixture{schema: newDerivedSchema("hour", "aggregate: max"), name: "input.xlsx", content: content}.
		runTable(t, map[string]tableCase{
			"default":     {"", "", "1 80 a _, 1 70 a _, 1 60 a 60 | unknown_time hour 2"},
			"time_source": {"", "time_source: hour", "1 80 a 80, 1 70 a 80, 1 60 a 80"},
		})
}

func TestDerivedColumnsReadEveryResultOfAVisit(t *testing.T) {
	fixture{
		schema:  newDerivedSchema("hour", "aggregate: max", "aggregate: count", "aggregate: last"),
		content: "id,visit,at,test,value,status\n1,v,2024-03-01 08:00,HR,60,F\n",
		mapping: "{long: {code: test, value: value, status: status}, group_by: visit, order_by: at, " +
			"columns: {hr: {codes: HR}, y: {codes: Y, default: a}}}",
	}.runTable(t, map[string]tableCase{
		"later results": {
			"1,v,2024-03-01 10:00,HR,70,F\n1,w,2024-04-01 00:00,HR,50,F\n1,v,2024-03-01 09:00,HR,90,F\n",
			"",
			"1 60 a 90 3 70, 1 50 a 90 4 50 | empty_column y 2",
		},
		"a copy": {"1,v,2024-03-01 08:00,HR,60,F\n", "", "1 60 a 60 1 60 | empty_column y 1"},
		"a correction": {"1,v,2024-03-01 09:00,HR,99,P\n1,v,2024-03-01 09:00,HR,70,C\n", "",
			"1 60 a 70 2 70 | empty_column y 1"},
		"a withdrawal": {"1,v,2024-03-01 09:00,HR,99,F\n1,v,2024-03-01 09:00,HR,99,W\n", "",
			"1 60 a 60 1 60 | empty_column y 1, withdrawn_result hr 1"},
		"no time": {"1,v,,HR,99,F\n", "", "1 60 a 60 1 60 | empty_column y 1, unknown_time at 1"},
	})
}

func TestDerivedColumnsOmitTheResultsOfASharedKey(t *testing.T) {
	fixture{
		schema:     newDerivedSchema("", "aggregate: max"),
		content:    "id,order,hour,y\n1,7,1,a\n2,7,1,a\n1,8,2,a\n",
		mapping:    "joins: [{file: orders.csv, key: order}]",
		otherFiles: map[string]string{"orders.csv": "order,hr\n7,99\n8,60\n"},
	}.requireOutcome(t, "1 60 a 60 | shared_key orders.csv 2")
}

func TestWideAndLongFilesGiveTheDefinedValues(t *testing.T) {
	rules := []string{"lag: 2", "change: 3", "aggregate: last, lag: 2", "aggregate: last, change: 2, window: 4"}
	for _, aggregate := range []string{"last", "min", "max", "mean", "count"} {
		rules = append(rules, "aggregate: "+aggregate, "aggregate: "+aggregate+", window: 5, lag: 1")
	}
	tableSchema, random := newDerivedSchema("hour", rules...), rand.New(rand.NewPCG(1, 2))
	var expected, wide, long []string
	for patient := range 1100 {
		valuesByHour := map[int]float64{}
		aggregateAt := func(rule *schema.Derivation, end int) float64 {
			var values []float64
			for hour := range end + 1 {
				if value, exists := valuesByHour[hour]; exists &&
					(rule.GetWindow() == 0 || hour > end-rule.GetWindow()) {
					values = append(values, value)
				}
			}
			if rule.Aggregate == schema.AggregateCount {
				return float64(len(values))
			} else if values == nil {
				return math.NaN()
			}
			return map[schema.Aggregate]float64{
				"last": values[len(values)-1], "min": slices.Min(values), "max": slices.Max(values),
				"mean": floats.Sum(values) / float64(len(values)),
			}[rule.GetAggregate()]
		}
		for hour := 0; hour < 16; hour += 1 + random.IntN(3) {
			value := "_"
			if random.IntN(3) > 0 {
				valuesByHour[hour] = float64(random.IntN(8) * 12)
				value = fmt.Sprint(valuesByHour[hour])
			}
			row := fmt.Sprintf("%d %s a", patient, value)
			for _, column := range tableSchema.Columns[2:] {
				rule := column.Derivation
				derived := aggregateAt(rule, hour-rule.Lag)
				if rule.Change > 0 {
					derived -= aggregateAt(rule, hour-rule.Change)
				}
				rounded := math.Floor(derived + 0.5)
				if rounded == derived+0.5 && roundsTiesDown(fmt.Sprint(patient)) {
					rounded--
				}
				row += " " + strings.ReplaceAll(fmt.Sprint(rounded), "NaN", "_")
			}
			date := time.Date(2024, 2, 28, 20+hour, 20, 0, 0, time.UTC).Format(time.DateTime)
			expected, wide = append(expected, row), append(wide, fmt.Sprintf("%d,%d,%s,a", patient, hour, value))
			long = append(
				long,
				fmt.Sprintf("%d,%s,HR,%s", patient, date, value),
				fmt.Sprintf("%d,%s,Y,a", patient, date),
			)
		}
	}
	slices.Sort(expected)
	for mapping, lines := range map[string][]string{
		"header: [id, hour, hr, y]": wide,
		"header: [id, at, test, value]\nlong: {code: test, value: value}\ngroup_by: at\norder_by: at\n" +
			"columns: {hr: {codes: HR}, y: {codes: Y}}": long,
	} {
		random.Shuffle(len(lines), func(a, b int) { lines[a], lines[b] = lines[b], lines[a] })
		rows, report := readFormattedRows(t,
			fixture{schema: tableSchema, content: strings.Join(lines, "\n") + "\n", mapping: mapping + "\nmissing: _"})
		require.Empty(t, report.Issues)
		require.Equal(t, expected, slices.Sorted(slices.Values(rows)))
	}
}

func TestDerivedColumnsOrderLocalTimesAmongThoseWithAnOffset(t *testing.T) {
	fixture{
		schema:  newDerivedSchema("hour", "lag: 1", "aggregate: max"),
		content: "id,at,hr,y\n1,2024-03-10 01:30,60,a\n1,2024-03-10 03:30,99,a\n", mapping: "order_by: at",
	}.runTable(t, map[string]tableCase{
		"time_zone": {"1,2024-03-10T06:30:00Z,50,a\n", "time_zone: America/Chicago",
			"1 60 a 50 60, 1 99 a 60 99, 1 50 a _ 50"},
		"no time_zone": {"1,2024-03-10T06:30:00Z,50,a\n2,2024-03-10T06:30:00Z,50,a\n", "",
			"1 60 a _ _, 1 99 a _ _, 1 50 a _ _, 2 50 a _ 50 | mixed_time_zones 3"},
	})
}

// One patient's records can separate those of any number of others, which must not change their counts.
func TestFaultsOfAnUnreadableTimeIgnoreOtherPatientsRecords(t *testing.T) {
	countMisreadAges := func(separator string) int {
		_, report := readFormattedRows(t, newAgeFixture("age", "99",
			"id,at,age,test,value\n1,2024-03-01,50,Y,a\n"+separator+"1,x,50,Y,a\n",
			"{long: {code: test, value: value}, order_by: at, columns: {y: {codes: Y}}}"))
		return report.Losses.Columns[0].MisreadCount
	}
	require.Equal(t, countMisreadAges(""), countMisreadAges("2,2024-03-01,60,Y,a\n"))
}

// Interleaved patients must give the rows and the counts that they give in separate files.
func TestPatientsOfALongFileAreIndependent(t *testing.T) {
	const long = "header: [id, stay, at, start, age, test, value, status]\nlong: {code: test, value: value, status: status}\n"
	const derived = "columns: {hr: {codes: R}, y: {codes: D, default: a, values: {'yes': b}}}\norder_by: at\n"
	random := rand.New(rand.NewPCG(3, 4))
	choose := func(values ...string) string { return values[random.IntN(len(values))] }
	// Records with equal fields take a faster path.
	chooseRarely := func(usual string, others ...string) string {
		return choose(usual, usual, usual, usual, usual, usual, usual, choose(others...))
	}
	derivedSchema := newDerivedSchema("hour", "lag: 1", "aggregate: count", "aggregate: mean, window: 3")
	for _, input := range []fixture{
		newAgeFixture("age", "99", "", long+"order_by: at\ncolumns: {y: {codes: D, default: a, values: {'yes': b}}}"),
		{schema: derivedSchema, mapping: long + derived + "group_by: stay"},
		{schema: derivedSchema, mapping: long + derived + "group_by: at\ntime_per: stay"},
		{
			schema: schema.MustParse(strings.Replace(courseDocument, "name: day,", "name: hour, unit: hour,", 1)),
			mapping: long + "order_by: at\ncolumns: {hour: {source: at, time_since: start}, rate: {codes: R}, " +
				"died: {codes: D, default: 'no'}}",
		},
		{
			schema: hourlySchema,
			mapping: long + "columns: {hour: {source: at, values: {2024-03-01 01:00: 1, 2024-03-01 02:00: 2}}, " +
				"rate: {codes: R}, died: {codes: D, default: 'no'}}",
		},
	} {
		readLines := func(lines []string) ([]string, []int) {
			input.content = strings.Join(lines, "")
			rows, report := readFormattedRows(t, input)
			l := report.Losses
			counts := []int{l.UnusablePatientCount, l.InformativePatientCount, l.OmittedPatientCount,
				l.Outcomes[0].UnlabeledCount, l.Outcomes[0].VariedCount}
			for _, c := range l.Columns {
				counts = append(counts, c.FirstRowMisreadCount, c.ReadCount, c.MisreadCount, c.ErasedCount)
			}
			return slices.Sorted(slices.Values(rows)), counts
		}
		for range 60 {
			var all []string
			var byPatient [2][]string
			for len(byPatient[0]) < 4 || len(byPatient[1]) < 4 {
				patient := random.IntN(2)
				line := fmt.Sprintf("%d,%s,%s,2024-03-01 00:00,%s,%s,%s\n", patient+1, chooseRarely("s", "t", ""),
					choose("2024-03-01 01:00", "2024-03-01 01:00", "2024-03-01 02:00", "2024-03-01T03:00Z",
						"2024-03-02", "x", ""),
					chooseRarely("50", "", "x"), choose("R,10", "R,20", "R,x", "R,", "D,yes"),
					choose("F", "F", "F", "P", "C", "W"))
				all, byPatient[patient] = append(all, line), append(byPatient[patient], line)
			}
			expectedRows, expectedCounts := readLines(byPatient[0])
			otherRows, otherCounts := readLines(byPatient[1])
			for index, count := range otherCounts {
				expectedCounts[index] += count
			}
			rows, counts := readLines(all)
			require.Equal(t, append(expectedRows, otherRows...), rows, input.mapping+"\n"+input.content)
			require.Equal(t, expectedCounts, counts, input.mapping+"\n"+input.content)
		}
	}
}

package records

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/xuri/excelize/v2"

	"cirrus.example/cirrus/internal/format/schema"
)

func TestTimeIsConvertedToTheSchemasUnit(t *testing.T) {
	for name, test := range map[string]struct{ header, first, second, rule string }{
		"mapping":          {"offset", "60", "120", "source: offset, unit: min"},
		"factors":          {"offset", "4", "8", "source: offset, unit: quarter, factors: {quarter: 0.25}"},
		"header":           {"hour (min)", "60", "120", ""},
		"phrase in header": {"time [minutes since admission]", "60", "120", "source: time"},
		"name":             {"OffsetSeconds", "3600", "7200", "source: OffsetSeconds"},
		"name and origin":  {"mins_from_admission_day", "60", "120", "source: mins_from_admission_day"},
		"only an origin":   {"time_since_admission_day", "1", "2", "source: time_since_admission_day"},
		"a wrong name":     {"minutes", "1", "2", "source: minutes, unit: h"},
		"cells":            {"hour", "60 min", "2 hrs.", ""},
		"pandas":           {"hour", "0 days 01:00:00", "1 days -22:00:00", ""},
		"clock":            {"hour", "1:00", "02:00:00.000", ""},
		"ISO 8601":         {"hour", "PT60M", "P0DT2H", ""},
	} {
		t.Run(name, func(t *testing.T) {
			mapping := "columns: {hour: {" + test.rule + "}}"
			for _, unit := range []string{"hour", ""} { // The name of the time implies its unit.
				fixture{
					schema:  newCourseSchema("name: hour, max: 9, unit: '" + unit + "'"),
					mapping: mapping,
					content: "id," + test.header + ",age,rate,died\na," + test.first + ",50,10,no\na," + test.second + ",50,20,yes\n",
				}.requireOutcome(t, "a 1 1 50 10 no, a 0 2 50 20 yes")
				fixture{
					schema: newDerivedSchema(unit, "lag: 1"), mapping: mapping,
					content: "id," + test.header + ",hr,y\n1," + test.first + ",80,a\n1," + test.second + ",70,a\n",
				}.requireOutcome(t, "1 80 a _, 1 70 a 80")
			}
		})
	}
	fixture{schema: hourlySchema, content: "id,hour (kg),age,rate,died\n"}.requireOutcome(t, `error: unit "kg"`)
}

// The files' columns hold 2 and 30 days as Arrow's durations in each unit, or as DuckDB's INTERVAL.
func TestParquetDurationsHaveTheirStoredUnit(t *testing.T) {
	for file, fields := range map[string][]string{"arrow": {"a", "b", "c", "e"}, "duckdb": {"a"}} {
		content, err := os.ReadFile("testdata/" + file + "_durations.parquet")
		require.NoError(t, err)
		for _, field := range fields {
			input := fixture{
				schema:  survivalSchema,
				content: string(content),
				mapping: "columns: {day: {source: " + field + "}}",
			}
			input.requireOutcome(t, "1 1 2 50 yes, 2 1 30 50 no")
			input.schema = schema.MustParse(
				`{name: t, kind: table, patient_id: id, max_rows_per_patient: 1, label: died,
				columns: [{name: day, type: integer, min: 0, max: 99}, {name: died, type: category, values: ["no", "yes"]}]}`,
			)
			input.requireOutcome(t, "error: holds durations")
			input.mapping = "columns: {day: {unit: day, source: " + field + "}}"
			input.requireOutcome(t, "1 2 yes, 2 30 no")
		}
	}
}

func TestParquetDateHasNoTimeOfDay(t *testing.T) {
	type row struct {
		ID    string `parquet:"id"`
		Start string `parquet:"start"`
		At    int32  `parquet:"at,date"`
		Age   int    `parquet:"age"`
		Rate  *int   `parquet:"rate"`
		Died  string `parquet:"died"`
	}
	fixture{
		schema: hourlySchema, mapping: "columns: {hour: {source: at, time_since: start}, rate: {absent: true}}",
		content: encodeParquet(t, row{"a", "1970-01-02 18:00", 2, 50, nil, "yes"}),
	}.requireOutcome(t, "a 1 30 50 _ yes | date_without_time hour 1")
}

func TestWorkbookFormatMarksDurationsAndDates(t *testing.T) {
	encodeStyled := func(style excelize.Style, cell any) string {
		return encodeEditedWorkbook(t, func(workbook *excelize.File) {
			index, err := workbook.NewStyle(&style)
			require.NoError(t, err)
			require.NoError(t, workbook.SetCellStyle("Data", "B2", "B2", index))
		}, []any{"id", "hour", "start", "age", "rate", "died"}, []any{"a", cell, "2024-03-02 18:00", 50, 10, "yes"})
	}
	for format, expected := range map[string]string{
		"[h]:mm": "30", `[$-409]h:mm\ AM/PM`: "30", "[mm]": "30", `0.0 "hours"`: "1", "[Red]0.00": "1", "General": "1",
	} {
		fixture{
			schema:  hourlySchema,
			name:    "input.xlsx",
			content: encodeStyled(excelize.Style{CustomNumFmt: &format}, 1.25),
		}.
			requireOutcome(
				t,
				"a 1 "+expected+" 50 10 yes",
			)
	}
	midnight := time.Date(2024, 3, 3, 0, 0, 0, 0, time.UTC)
	for format, expected := range map[int]string{14: "a 1 30 50 _ yes | date_without_time hour 1", 22: "a 1 6 50 10 yes"} {
		fixture{
			schema: hourlySchema, name: "input.xlsx", content: encodeStyled(excelize.Style{NumFmt: format}, midnight),
			mapping: "columns: {hour: {time_since: start}}",
		}.requireOutcome(t, expected)
	}
}

func TestDoubtfulWordInANameDoesNotConvertTheTime(t *testing.T) {
	readField := func(header, rule, expected string) {
		t.Helper()
		fixture{
			schema: hourlySchema, mapping: "columns: {hour: {" + rule + "}}",
			content: "id," + header + ",age,rate,died\na,2,50,10,no\n",
		}.requireOutcome(t, expected)
	}
	const unconverted = "a 1 2 50 10 no"
	for _, name := range []string{"icu_day1_hour", "week1_hour", "icu_hour", "hour_index", "hours_day_1"} {
		readField(name, "source: "+name, unconverted)
	}
	for _, name := range []string{
		"day", "icu_days", "days_elapsed", "offset_d", "week1_days", "day_since_admission", "time_from_t0_days",
		"t0_days",
	} {
		readField(name, "source: "+name, "a 1 48 50 10 no")
	}
	for _, name := range []string{
		"first_day_offset", "icu_day_time", "same_day_elapsed", "min_offset", "offset_first_day", "day_minutes",
		"offset_first_days", "offset_min2", "first_two_days_offset",
	} {
		readField(name, "source: "+name, "error: may or may not be the unit")
		readField(name, "unit: h, source: "+name, unconverted)
	}
	readField("hour (first day)", "", "error: may or may not be the unit")
	readField("hour (day 1)", "", unconverted)
}

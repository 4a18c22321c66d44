package records

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
)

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

const crpColumn = "type: float, min: 0, max: 25.4, unit: mg/L"

func TestCensoredResultsAreNeitherZeroNorMissing(t *testing.T) {
	newColumnFixture(
		crpColumn,
		"",
		"<0.5",
		"0.5",
		">20",
		"20",
		"GREATER THAN 10",
		"≤ 1 mg/dL",
		"<10 IU/mL",
		"",
		"<0.1",
		">200",
	).
		requireResult(
			t,
			listRows("0.4 0.5 20.1 20 10.1 9.9 _ _ 0.1 25.4"),
			"censored x 4",
			"unexpected_unit x 1",
			"limit_off_grid x 2",
		)
}

func TestOutOfRangeFollowsTheDeclaredRule(t *testing.T) {
	const column = "type: integer, min: 20, max: 250"
	cells := []string{"-1", "9999", "1e308", "80"}
	newColumnFixture(column, "", cells...).requireResult(t, listRows("20 250 250 80"), "out_of_range x 3")
	newColumnFixture(
		column,
		"columns: {x: {out_of_range: missing}}",
		cells...).requireResult(
		t,
		listRows("_ _ _ 80"),
		"out_of_range x 3",
	)
	newColumnFixture(
		column,
		"missing: [-1, 9999]",
		cells...).requireResult(
		t,
		listRows("_ _ 250 80"),
		"out_of_range x 1",
	)
}

func TestUnreadableCellsAreReportedNotGuessed(t *testing.T) {
	report := newColumnFixture(
		"type: integer, min: 0, max: 250",
		"",
		"#NAME?",
		"NEG",
		"1+",
		"0-2",
		"1.99.",
		"2023-06-23",
		"inf",
		"467.408.667",
	).
		requireResult(
			t,
			listRows("_ _ _ _ _ _ _ _"),
			"unreadable_number x 7",
			"locale_damage x 1",
		)
	require.Equal(t, 8, report.UnreadableCellCount)
	require.Equal(t, []string{"#NAME?", "NEG", "1+"}, report.Issues[1].Examples)
}

func TestAmbiguousMarkNeedsTheRangeOrTheMapping(t *testing.T) {
	const wide = "type: integer, min: 0, max: 2540"
	newColumnFixture(crpColumn, "", "1.200", "1,200").requireResult(t, listRows("1.2 1.2"), "assumed_decimal x 2")
	newColumnFixture(
		wide,
		"",
		"1.200",
		"1,200",
		"1.200,0",
	).requireResult(
		t,
		listRows("_ _ 1200"),
		"ambiguous_number x 2",
	)
	newColumnFixture(wide, `decimal: ","`, "1.200", "1,200").requireResult(t, listRows("1200 0"), "rounded_to_zero x 1")
	newColumnFixture(wide, `decimal: "."`, "1.200", "1,200").requireResult(t, listRows("0 1200"), "rounded_to_zero x 1")
}

func TestUnitsAndReplacements(t *testing.T) {
	newColumnFixture(
		crpColumn,
		`columns: {x: {unit: mg/dL, factors: {nmol/L: 0.105}, values: {NEG: "<0.5"}}}`,
		"1.2",
		"100 NMOL/L",
		"3 µg/mL",
		"neg",
	).
		requireResult(
			t,
			listRows("12 10.5 3 0.4"),
		)
	newColumnFixture(crpColumn, "columns: {x: {absent: true}}", "1").requireResult(t, listRows("_"))
}

func TestCategoriesComeOnlyFromTheSchema(t *testing.T) {
	newColumnFixture(
		`type: category, values: [None, mU, MU, "250.1", "250.10"]`,
		"missing: None",
		"None",
		"none",
		"NULL",
		"mU",
		"MU",
		"mu",
		"250.10",
		"250.1",
		"unique diagnosis",
	).
		requireResult(
			t,
			listRows("None None _ mU MU _ 250.10 250.1 _"),
			"unknown_category x 2",
		)
}

func TestDatesUseOnlyTheDeclaredFormat(t *testing.T) {
	const column, rule = "type: integer, min: 0, max: 250", "\ncolumns: {x: {days_since: 2023-01-01}}"
	for format, expected := range map[string]string{"YYYYMMDD": "173 _ _", "YYYY-MM-DD": "_ 173 _", "DD/MM/YYYY": "_ _ 92", "MM/DD/YYYY": "_ _ 62"} {
		newColumnFixture(
			column,
			"date_format: "+format+rule,
			"20230623",
			"2023-06-23T23:30:00-0500",
			"03/04/2023 9:30",
		).
			requireResult(
				t,
				listRows(expected),
				"unreadable_date x 2",
			)
	}
}

func TestDurationNeedsBothDatesInOrder(t *testing.T) {
	input := newColumnFixture(
		"type: integer, min: 0, max: 250",
		"columns: {x: {source: discharged, days_since: admitted}}",
	)
	input.content = "admitted,discharged,y\n2023-02-27,2023-03-02,a\n2023-02-27,,a\n,2023-03-02,a\n2023-03-02,2023-02-27,a\n"
	input.requireResult(t, listRows("3 _ _ _"), "date_order x 1")
}

func TestOneRowPerPatientIsEnforcedWhenIDsAreMapped(t *testing.T) {
	input := newColumnFixture(crpColumn, "patient_id: mrn")
	input.content = "mrn,x,y\n7,1,\n007,2,a\n7.0,3,a\nAb,4,b\nab,5,b\n"
	input.requireResult(t, []string{"7 2 a", "ab 4 b"}, "no_label y 1", "repeated_patient 2")
}

func TestCodesThatAreEqualAsNumbersStayApart(t *testing.T) {
	const column = `type: category, values: ["042", "486", "401.1", "272.0"]`
	newColumnFixture(column, "", "042", `="042"`, "42", "0486", "486.0", "401.10", "272").
		requireResult(t, listRows("042 042 _ _ 486 _ _"), "unknown_category x 4")
	type row struct {
		X float32
		Y string
	}
	input := newColumnFixture(column, "")
	input.content = encodeParquet(t, row{42, "a"}, row{401.1, "a"}, row{272, "a"})
	input.requireResult(t, listRows("_ 401.1 272.0"), "unknown_category x 1")
	input = newColumnFixture(
		crpColumn,
		`{patient_id: id, long: {code: test, value: result}, columns: {x: {codes: "071"}}}`,
	)
	input.content = "id,test,result,y\n1,71,1,a\n1,071,2,a\n"
	input.requireResult(t, []string{"1 2 a"}, "unmapped_code test 1")
}

func TestUnitAndComparatorFields(t *testing.T) {
	for header, mapping := range map[string]string{
		"X Units,x,x_operator": "", "x_comparator,x,Unit.1": "", "measure,x,operator_x": "columns: {x: {unit_source: measure}}",
	} {
		input := newColumnFixture(crpColumn, mapping)
		input.content = header + ",y\nmg/dL,0.5,,a\n,3,<,a\nmmol/L,1,,a\n"
		if strings.HasSuffix(header, "Unit.1") {
			input.content = header + ",y\n,0.5,mg/dL,a\n<,3,,a\n,1,mmol/L,a\n"
		}
		input.requireResult(t, listRows("5 2.9 _"), "censored x 1", "unexpected_unit x 1")
	}
	careUnit := newColumnFixture(crpColumn, "columns: {x: {unit: mg/L}}")
	careUnit.content = "x,unit,y\n1,ICU,a\n"
	careUnit.requireResult(t, listRows("1"))
	long := newColumnFixture(crpColumn, "{patient_id: id, long: {code: test, value: result}, columns: {x: {codes: c}}}")
	long.content = "id,uom,test,result,y\n1,mg/dL,c,1,a\n"
	long.requireResult(t, []string{"1 10 a"})
}

func TestColumnsThatLoseAllValuesAreReported(t *testing.T) {
	newColumnFixture(crpColumn, "", "0.003", "0", "0.07").requireResult(t, listRows("0 0 0.1"), "rounded_to_zero x 1")
	newColumnFixture(crpColumn, "", "", "NA").requireResult(t, listRows("_ _"), "empty_column x 2")
	newColumnFixture(crpColumn, "columns: {x: {default: 1}}", "").requireResult(t, listRows("1"), "empty_column x 1")
	newColumnFixture(crpColumn, "", "1 \xb5g/mL").requireResult(t, listRows("_"), "invalid_encoding x 1")
}

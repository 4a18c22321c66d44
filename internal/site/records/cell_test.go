package records

import (
	"testing"

	"github.com/stretchr/testify/require"
)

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
	input.requireResult(t, []string{"1 2 a"}, "ambiguous_code x 1")
}

func TestColumnsThatLoseAllValuesAreReported(t *testing.T) {
	newColumnFixture(crpColumn, "", "0.003", "0", "0.07").requireResult(t, listRows("0 0 0.1"), "rounded_to_zero x 1")
	newColumnFixture(crpColumn, "", "", "NA").requireResult(t, listRows("_ _"), "empty_column x 2")
	newColumnFixture(crpColumn, "columns: {x: {default: 1}}", "").requireResult(t, listRows("1"), "empty_column x 1")
	newColumnFixture(crpColumn, "", "1 \xb5g/mL").requireResult(t, listRows("_"), "invalid_encoding x 1")
}

func TestMissingAppliesToEveryFieldAndNoDuration(t *testing.T) {
	const long = "long: {code: code, value: [number, text]}\n"
	runReadCases(t, map[string]readCase{
		"duration": {
			content: "id,start,crp,y\n1,2024-03-01,2024-03-01,1\n2,0,2024-03-01,1\n",
			mapping: "missing: 0\ncolumns: {crp: {days_since: start}}", rows: []string{"1 0 1", "2 _ 1"},
		},
		"dates": {
			content: "id,born,crp,y\n1,01.01.1970,01.03.2024,0\n2,1.1.1970 00:00,01.03.2024,0\n3,1900,01.03.2024,0\n" +
				"4,02.01.1970,01.03.2024,0\n",
			mapping: "missing: 1970-01-01\ndate_format: DD.MM.YYYY\ncolumns: {crp: {years_since: born, missing: 1900}}",
			rows:    []string{"1 _ 0", "2 _ 0", "3 _ 0", "4 54 0"},
		},
		"order_by": {
			content: "id,time,crp,y\n1,1900-01-01,9,0\n1,2024-03-01,5,0\n",
			mapping: "missing: 1900-01-01\ngroup_by: id\norder_by: time",
			rows:    []string{"1 5 0"},
		},
		"keys": {
			content: "id,visit,crp,y\n1,-1,5,0\n1,-1.0,6,1\nUNK,1,7,0\n",
			mapping: "missing: [-1, unk]\ngroup_by: visit",
			rows:    []string{"1 5 0", "1 6 1"},
			issues:  []string{"blank_group_key visit 2", "no_patient_id id 1"},
		},
		"list of values": {
			content: "id,code,number,text,y\n1,C,-1,12,0\n2,C,-2,13,0\n",
			mapping: long + "missing: -1\ncolumns: {crp: {codes: C, missing: -2}}", rows: []string{"1 12 0", "2 13 0"},
		},
		"formatted numbers": {
			content: "id,crp,crp_unit,y\n1,\"9,999\",,1\n2,0 mg/L,,1\n3,9 999,,1\n4,5,UNK,1\n",
			mapping: "missing: [9999, 0, UNK]",
			rows:    []string{"1 _ 1", "2 _ 1", "3 _ 1", "4 5 1"},
			issues:  []string{"ambiguous_number crp 1"},
		},
	})
}

func TestPostgreSQLBooleansAreRead(t *testing.T) {
	fixture{content: labHeader + "1,60,1,f,t\n2,60,1,no,f\n"}.
		requireResult(t, []string{"1 60 1 F 1", "2 60 1 _ 0"}, "unknown_category sex 1")
}

func TestMappedBooleanWordsIgnoreCase(t *testing.T) {
	const definition = `type: category, values: ["0", "1"]`
	newColumnFixture(definition, `columns: {x: {values: {Yes: 0, No: 1}}}`, "Yes", "yes", "YES", "no").
		requireResult(t, listRows("0 0 0 1"))
	newColumnFixture(definition, `columns: {x: {values: {TRUE: 0, true: 1}}}`, "TRUE", "true").
		requireResult(t, listRows("0 1"))
	newColumnFixture(`type: category, values: ["no", "yes"]`, `columns: {x: {values: {NO: yes}}}`, "NO", "no").
		requireResult(t, listRows("yes no"))
}

// See journal/bugs/input/postgresql-booleans-ignore-values.md.
func TestPostgreSQLBooleansFollowTheMappedValues(t *testing.T) {
	const definition, mapping = `type: category, values: ["0", "1"]`, `columns: {x: {values: {TRUE: 0, FALSE: 1}}}`
	newColumnFixture(definition, mapping, "true", "false").requireResult(t, listRows("0 1"))

	rows, _ := readFormattedRows(t, newColumnFixture(definition, mapping, "t", "f"))
	require.Equal(t, listRows("0 1"), rows)
}

func TestMappedLettersTakePrecedenceOverPostgreSQLBooleans(t *testing.T) {
	for _, test := range []struct{ classes, rule, expected string }{
		{"'0', '1'", "values: {T: 0, F: 1}", "0 1"},
		{"'0', '1'", "values: {TRUE: 0, FALSE: 1, t: 1}", "1 1"},
		{"'0', '1'", "missing: FALSE", "1 _"},
		{"alive, dead", "values: {TRUE: alive, FALSE: dead}", "alive dead"},
		{"F, M", "values: {TRUE: M, FALSE: M}", "M F"},
	} {
		newColumnFixture("type: category, values: ["+test.classes+"]", "columns: {x: {"+test.rule+"}}", "t", "f").
			requireResult(t, listRows(test.expected))
	}
}

func TestParquetAndFHIRBooleansFollowTheMappedValues(t *testing.T) {
	type row struct {
		X bool
		Y string
	}
	input := newColumnFixture(`type: category, values: ["0", "1"]`, `columns: {x: {values: {TRUE: 0, FALSE: 1}}}`)
	input.content = encodeParquet(t, row{true, "a"}, row{false, "a"})
	input.requireResult(t, listRows("0 1"))

	input = newResultFixture(formatResult("1", "a", "final", `"valueBoolean":true`))
	input.mapping = `columns: {crp: {codes: C, values: {TRUE: 5}}, y: {codes: C, values: {TRUE: 0}}}`
	input.requireResult(t, []string{"1 5 0"})
}

func TestAmbiguousMarkNeedsTheMapping(t *testing.T) {
	fixture{schema: newValueSchema("")}.runTable(t, map[string]tableCase{
		"commas": {
			"id,crp,y\n1,\"1,200\",0\n2,\">1,000\",0\n3,\"<5,000\",0\n4,1.200,0\n5,\"1,5\",0\n", "",
			"1 _ 0, 2 _ 0, 3 _ 0, 4 1 0, 5 2 0 | ambiguous_number crp 3",
		},
		"semicolons": {
			"id;crp;y\n1;1,200;0\n2;>1,000;0\n3;1.200;0\n4;0,200;0\n", "",
			"1 1 0, 2 _ 0, 3 _ 0, 4 0 0 | ambiguous_number crp 2, rounded_to_zero crp 1",
		},
		"beyond any outlier": {
			"id,crp,y\n1,\"75,300\",0\n2,\">75,300\",0\n",
			"",
			"1 75 0, 2 _ 0 | ambiguous_number crp 1",
		},
		"point": {
			"id;crp;y\n1;1.200;0\n2;1,200;0\n",
			`decimal: "."`,
			"1 1 0, 2 250 0 | out_of_range crp 1",
		},
		"comma": {
			"id;crp;y\n1;1.200;0\n2;1,200;0\n",
			`decimal: ","`,
			"1 250 0, 2 1 0 | out_of_range crp 1",
		},
		"default": {
			"id,crp,y\n1,\"1,200\",0\n2,old,0\n3,,0\n",
			formatSettings("default: 7"),
			"1 _ 0, 2 _ 0, 3 7 0 | ambiguous_number crp 1, unreadable_number crp 1",
		},
		"default label": {
			"id,crp,y\n1,5,positive\n2,5,\n",
			"columns: {y: {default: 0}}",
			"2 5 0 | no_label y 1, unknown_category y 1",
		},
	})
	newColumnFixture("type: integer, min: 0, max: 2540", "", "1.200", "1,200", "1.200,0").
		requireResult(t, listRows("_ _ 1200"), "ambiguous_number x 2")
	fixture{schema: newAgeFixture("x", "2540", "", "").schema, content: "id,x,y\n1,\"1,200\",a\n"}.
		requireOutcome(t, "1 _ a | ambiguous_number x 1")
	newColumnFixture("type: integer, min: 10, max: 2550", "", "1.200").requireResult(t, listRows("1200"))
}

// See journal/bugs/input/missing-letter-hides-booleans.md.
func TestGlobalMissingLetterIsRefusedInABooleanColumn(t *testing.T) {
	const refusal = `error: columns: {x: {values: {t: "1"}}}`
	newColumnFixture(`type: category, values: ["0", "1"]`, "", "t", "f", "true").runTable(t, map[string]tableCase{
		"capital": {"", "missing: [T]", refusal},
		"default": {"", "{missing: [t], columns: {x: {default: 0}}}", refusal},
		"false":   {"", "missing: [F]", `error: values: {f: "0"}`},
		"values":  {"", "{missing: [T], columns: {x: {values: {t: 1}}}}", "1 a, 0 a, 1 a"},
		"missing": {"", "{missing: [T], columns: {x: {missing: T}}}", "_ a, 0 a, 1 a"},
	})
	newColumnFixture("type: integer, min: 0, max: 9", "missing: [T]", "t", "1").requireResult(t, listRows("_ 1"))
}

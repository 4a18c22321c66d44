package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/test/knownissue"
)

// newValueSchema returns a table whose column crp has a level at every integer from 0 to 250.
func newValueSchema(unit string) *schema.Schema {
	return schema.MustParse(`{name: labs, kind: table, patient_id: id, max_rows_per_patient: 2, label: y, columns: [
  {name: crp, type: integer, min: 0, max: 250, unit: "` + unit + `"}, {name: y, type: category, values: ["0", "1"]}]}`)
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

func TestUnitsAreNeitherIgnoredNorConfused(t *testing.T) {
	const dimers = "id,crp,crp_unit,y\n1,50,ng{DDU}/mL,0\n2,50,ng{FEU}/mL,0\n"
	runReadCases(t, map[string]readCase{
		"factor of one annotation": {
			unit:    "ng{FEU}/mL",
			content: dimers + "3,50,ng/mL,0\n",
			mapping: `columns: {crp: {factors: {"ng{DDU}/mL": 2}}}`,
			rows:    []string{"1 100 0", "2 50 0", "3 _ 0"},
			issues:  []string{"unexpected_unit crp 1"},
		},
		"factors of both annotations": {
			unit: "ng/mL", content: dimers, mapping: `columns: {crp: {factors: {"ng{ddu}/ml": 2, "ng{feu}/ml": 3}}}`,
			rows: []string{"1 100 0", "2 150 0"},
		},
		"other annotation without a factor": {
			unit:    "ug{FEU}/L",
			content: dimers,
			rows:    []string{"1 _ 0", "2 50 0"},
			issues:  []string{"unexpected_unit crp 1"},
		},
		"annotations of a count": {
			unit:    "{beats}/min",
			content: "id,crp,y\n1,70 {H.B.}/min,0\n",
			rows:    []string{"1 70 0"},
		},
		"factors that differ in case": {
			content: "id,crp,y\n1,5 G/L,0\n2,5 g/L,0\n", mapping: "columns: {crp: {factors: {G/L: 2, g/L: 3}}}",
			rows: []string{"1 10 0", "2 15 0"},
		},
		"unit setting and adjacent field": {
			content: "id,crp,Unit,y\n1,2,mg/dL,0\n2,30,,0\n3,30,Med/Surg,0\n4,2,nmol/L,0\n",
			mapping: "columns: {crp: {unit: mg/L}}",
			rows:    []string{"1 20 0", "2 30 0", "3 30 0", "4 _ 0"},
			issues:  []string{"unexpected_unit crp 1", "overridden_unit crp 1"},
		},
		"header unit and adjacent field": {
			content: "id,crp (mg/L),Unit,y\n1,2,mg/dL,0\n",
			rows:    []string{"1 2 0"},
			issues:  []string{"undeclared_unit crp 1"},
		},
		"unit setting and header unit": {
			content: "id,crp (mg/dL),y\n1,2,0\n", mapping: "columns: {crp: {unit: mg/L}}",
			rows: []string{"1 2 0"}, issues: []string{"conflicting_unit crp 1"},
		},
		"unit setting and header remark": {
			content: "id,crp (S),y\n1,2,0\n", mapping: "columns: {crp: {unit: mg/dL}}", rows: []string{"1 20 0"},
		},
		"qualifiers of the source's stem": {
			content: "id,hs_value,y,hs_unit,hs_operator\n1,2,0,mg/dL,<\n",
			mapping: "columns: {crp: {source: hs_value}}",
			rows:    []string{"1 19 0"},
			issues:  []string{"censored crp 1"},
		},
		"unit field of the column's name": {
			content: "id,first,y,crp_unit\n1,2,0,mg/dL\n",
			mapping: "columns: {crp: {source: first}}",
			rows:    []string{"1 2 0"},
			issues:  []string{"undeclared_unit crp 1"},
		},
		"unit field of another value": {
			content: "id,converted,y,crp,crp_unit\n1,20,0,2,mg/dL\n", mapping: "columns: {crp: {source: converted}}",
			rows: []string{"1 20 0"},
		},
		"unit_source with codes": {
			content: "id,code,value,y,reported\n1,C,2,0,mg/dL\n",
			mapping: "long: {code: code, value: value}\ncolumns: {crp: {codes: C, unit_source: reported}}",
			rows:    []string{"1 20 0"},
		},
		"qualifiers that the long layout omits": {
			content: "id,code,valuenum,y,valueuom,comparator\n1,C,2,0,mg/dL,<\n",
			mapping: "long: {code: code, value: valuenum}\ncolumns: {crp: {codes: C}}",
			rows:    []string{"1 19 0"}, issues: []string{"censored crp 1"},
		},
		"row of units": {
			content: "id,crp,y\n,(mg/dL),\n1,2,0\n",
			rows:    []string{"1 2 0"},
			issues:  []string{"no_patient_id id 1", "unit_row crp 1"},
		},
		"row of units with the unit setting": {
			content: "id,crp,y\n,mg/dL,\n1,2,0\n", mapping: "columns: {crp: {unit: mg/dL}}",
			rows: []string{"1 20 0"}, issues: []string{"no_patient_id id 1", "unreadable_number crp 1"},
		},
	})
}

func TestUnknownWordIsNeitherFinalNorEqual(t *testing.T) {
	const mapping = "long: {code: code, value: value, status: word}\ncolumns: {crp: {codes: C}}"
	runReadCases(t, map[string]readCase{
		"statuses": {
			content: "id,code,value,word,y\n1,C,200,Entered in Error,0\n1,C,5,Final,0\n2,C,200,Preliminary result,0\n" +
				"2,C,5,FINAL_RESULT,0\n3,C,200,Not final,0\n4,C,5,NULL,0\n4,C,5,Final\x00,0\n5,C,200,9,0\n5,C,5,Auth (Verified),0\n",
			mapping: mapping,
			rows:    []string{"1 5 0", "2 5 0", "3 _ 0", "4 5 0", "5 5 0"},
			issues:  []string{"unknown_status crp 2"},
		},
		"comparators": {
			content: "id,crp,crp_operator,y\n1,5,LT,0\n2,5,ge,0\n3,5,EQ,0\n4,5,approx,0\n5,5,k.A.,0\n6,,approx,0\n7,5,4172703.0,0\n",
			mapping: "missing: k.A.",
			rows:    []string{"1 4 0", "2 6 0", "3 5 0", "4 _ 0", "5 5 0", "6 _ 0", "7 5 0"},
			issues:  []string{"censored crp 2", "unknown_comparator crp 1"},
		},
	})
}

func TestRangeDoesNotSilentlySelectDecimalMark(t *testing.T) {
	runReadCases(t, map[string]readCase{
		"upper limit": {
			content: "id,crp,crp_operator,y\n1,\">1,000\",,0\n2,\"1,000\",>,0\n3,\"<5,000\",,0\n",
			rows:    []string{"1 _ 0", "2 _ 0", "3 4 0"}, issues: []string{"ambiguous_number crp 2", "censored crp 1"},
		},
		"measurement": {
			content: "id,crp,y\n1,\"1,200\",0\n",
			rows:    []string{"1 1 0"},
			issues:  []string{"assumed_decimal crp 1"},
		},
	})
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

func TestRowOfUnitsConvertsValues(t *testing.T) {
	data, _, err := fixture{schema: newValueSchema("mg/L"), content: "id,crp,y\n,mg/dL,\n1,2,0\n"}.readInput(t)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotContains(t, formatRows(data), "1 2 0") })
}

func TestSpreadsheetErrorIsNoKey(t *testing.T) {
	fixture{schema: newValueSchema(""), content: "id,crp,y\n#REF!,5,0\n#NAME?,6,0\n#12,7,0\n"}.
		requireResult(t, []string{"#12 7 0"}, "no_patient_id id 2")
}

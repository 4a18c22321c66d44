package records

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func formatSettings(settings string) string { return "columns: {crp: {" + settings + "}}" }

func TestQualifierFieldsOfAWideFileAreImpliedNamedOrDoubted(t *testing.T) {
	const doubted, converted = "1 _ 0 | ambiguous_qualifier crp 1", "1 20 0"
	const original = "id,crp_value,crp_unit,crp_si,y\n1,2,mg/dL,20,0\n"
	fixture{schema: newValueSchema("mg/L")}.runTable(t, map[string]tableCase{
		"own fields": {
			"CRP Units,crp,crp_comparator,id,y\nmg/dL,2,,1,0\n,3,LT,2,0\nmmol/L,1,,3,0\nUNK,5,k.A.,4,0\n,5,JS,5,0\n",
			"missing: [UNK, k.A.]",
			"1 20 0, 2 2 0, 3 _ 0, 4 5 0, 5 _ 0 | censored crp 1, unexpected_unit crp 1, unknown_comparator crp 1",
		},
		"prefixes": {"id,UnitCrp,crp,operator_crp,y\n1,mg/dL,2,<,0\n", "", "1 19 0 | censored crp 1"},
		"own field, setting": {
			"id,crp,flag,crp_unit,y\n1,2,H,mg/dL,0\n2,3,,,0\n",
			formatSettings("unit: mg/L"),
			"1 20 0, 2 3 0",
		},
		"own field, header": {
			"id,y,crp (mg/L),crp_unit\n1,0,20,mg/dL\n2,0,30,mg/L\n",
			"",
			"1 _ 0, 2 30 0 | ambiguous_unit crp 1",
		},
		"named field, header": {
			"id,y,crp (mg/L),crp_unit\n1,0,2,mg/dL\n",
			formatSettings("unit_source: crp_unit"),
			"1 20 0",
		},
		"operator with initials": {
			"id,crp,crp_operator,y\n1,5,<,0\n2,5,LT,0\n3,5,m.k.,0\n4,5,4172703.0,0\n5,,approx,0\n", "",
			"1 4 0, 2 _ 0, 3 _ 0, 4 5 0, 5 _ 0 | censored crp 1, unknown_comparator crp 2",
		},
		"ignored operator": {"id,crp,crp_operator,y\n1,5,LT,0\n", "ignore: crp_operator", "1 5 0"},
		"named operator": {
			"id,crp,crp_operator,y\n1,5,LT,0\n2,5,ge,0\n3,5,EQ,0\n4,5,approx,0\n",
			formatSettings("comparator_source: crp_operator"),
			"1 4 0, 2 6 0, 3 5 0, 4 _ 0 | censored crp 2, unknown_comparator crp 1",
		},
		"bare operator": {
			"id,crp,Operator,y\n1,5,<,0\n",
			"",
			doubted,
		},
		"bare unit": {"id,crp,Unit,y\n1,2,mg/dL,0\n", "", converted},
		"ward": {
			"id,crp,Unit,y\n1,30,DAY,0\n2,30,L/D,0\n3,30,F,0\n4,30,ICU,0\n",
			"",
			"1 30 0, 2 30 0, 3 30 0, 4 30 0",
		},
		"dose and transfusions": {
			"id,crp,dose_unit,y,units_transfused\n1,30,mg,0,2\n2,30,mL/h,0,\n",
			"",
			"1 30 0, 2 30 0",
		},
		"staff":              {"id,crp,y,Operator\n1,5,0,LT\n2,5,0,Smith\n", "", "1 5 0, 2 5 0"},
		"leading unit":       {"id,Unit,crp,y\n1,mg/dL,2,0\n", "", doubted},
		"agreeing unit":      {"id,Unit,crp,y\n1,ug/mL,2,0\n", "", "1 2 0"},
		"molar unit":         {"id,crp,Unit,y\n1,2,nmol/L,0\n", "", doubted},
		"abbreviation":       {"id,crp,y,cp_unit\n1,2,0,mg/100mL\n", "", doubted},
		"a unit for each":    {"id,hb,Unit,crp,Unit.1,y\n1,9,g/dL,2,mg/dL,0\n", "", converted},
		"bare unit, setting": {"id,crp,Unit,y\n1,2,mg/dL,0\n", formatSettings("unit: mg/L"), converted},
		"bare unit, header":  {"id,crp (mg/L),Unit,y\n1,2,mg/dL,0\n", "", doubted},
		"distant unit":       {"id,crp,y,result_unit\n1,2,0,mg/dL\n", "", doubted},
		"numbered unit":      {"id,crp,Unit.1,y\n1,2,mg/dL,0\n", "", converted},
		"two own fields":     {"id,crp,crp_unit,crp_uom,y\n1,2,mg/dL,mg/L,0\n", "", doubted},
		"ignored ward": {
			"id,crp,Unit,y\n1,30,DAY,0\n2,30,L/D,0\n3,30,F,0\n",
			"ignore: [unit]",
			"1 30 0, 2 30 0, 3 30 0",
		},
		"wards and identifiers":  {"id,crp,care_unit,unit_id,y,Unit2\n1,30,ICU,7,0,1\n", "", "1 30 0"},
		"unit of an unread test": {"id,crp,hgb,hgb_unit,y\n1,30,9,g/dL,0\n", "", "1 30 0"},
		"converted result":       {original, formatSettings("source: crp_si, unit: mg/L"), doubted},
		"converted, settled":     {original, "ignore: crp_unit\n" + formatSettings("source: crp_si"), "1 20 0"},
		"stem":                   {original, formatSettings("source: crp_value"), converted},
		"stem, settled":          {original, formatSettings("source: crp_value, unit_source: crp_unit"), "1 20 0"},
		"either result": {
			"id,crp_day1,crp_unit,crp_day2,y\n1,2,mg/dL,3,0\n",
			formatSettings("source: crp_day1"),
			doubted,
		},
		"column's name": {"id,first,y,crp_unit\n1,2,0,mg/dL\n", formatSettings("source: first"), doubted},
		"field of another value": {
			"id,crp,crp_unit,crp_numeric,y\n1,2,mg/dL,2,0\n",
			formatSettings("source: crp_numeric"),
			doubted,
		},
		"comparator of a stem": {
			"id,hs_value,y,hs_operator\n1,2,0,<\n",
			formatSettings("source: hs_value"),
			"1 1 0 | censored crp 1",
		},
	})
}

func TestDistantUnitFieldCountsOnlyIfItsUnitIsPlausible(t *testing.T) {
	const content = "id,crp,dose_unit,y\n1,70,mg,0\n2,154,lb,0\n"
	input := fixture{schema: newValueSchema("kg"), content: content}
	report := input.requireResult(t, []string{"1 70 0", "2 _ 0"}, "ambiguous_qualifier crp 1")
	require.Equal(
		t,
		[]string{`columns: {crp: {unit_source: "dose_unit"}} or ignore: ["dose_unit"]`},
		report.Issues[0].Examples,
	)
}

func TestOneRowOfTotalsIsIgnored(t *testing.T) {
	fixture{schema: newValueSchema(""), content: "id,crp,y\n1,5,0\n"}.runTable(t, map[string]tableCase{
		"totals":     {",900,35\n", "", "1 5 0 | totals_row id 1"},
		"label":      {",9,1\n", "", "1 5 0 | no_patient_id id 1"},
		"two visits": {",6,\n,7,\n", "", "1 5 0 | no_patient_id id 2"},
	})
}

func TestQualifierFieldsOfALongFile(t *testing.T) {
	const omop = "id,y,code,value_as_number,operator_concept_id,unit_concept_id,unit_source_value\n" +
		"1,0,C,2,0,8751,mg/dL\n2,0,C,30,4171756,8751,mg/L\n"
	const paired = "id,y,code,value,unit,value_si,unit_si\n1,0,C,2,mg/dL,20,mg/L\n"
	formatLong := func(layout, settings string) string {
		return "long: {code: code, " + layout + "}\n" + formatSettings("codes: C, "+settings)
	}
	fixture{schema: newValueSchema("mg/L")}.runTable(t, map[string]tableCase{
		"OMOP": {omop, formatLong("value: value_as_number", ""), "1 20 0, 2 29 0 | censored crp 1"},
		"OMOP, setting": {
			omop,
			formatLong("value: value_as_number", "unit: mg/L"),
			"1 _ 0, 2 29 0 | ambiguous_unit crp 1, censored crp 1",
		},
		"MIMIC": {
			"id,code,value,valuenum,y,valueuom,comparator\n1,C,2,2,0,mg/dL,<\n",
			formatLong("value: valuenum", ""),
			"1 19 0 | censored crp 1",
		},
		"uom":             {"id,uom,code,result,y\n1,mg/dL,C,1,0\n", formatLong("value: result", ""), "1 10 0"},
		"two results":     {paired, formatLong("value: value_si", "unit: mg/L"), "1 _ 0 | ambiguous_qualifier crp 1"},
		"two unit fields": {paired, formatLong("value: value", ""), "1 20 0"},
		"only result":     {"id,y,code,messung,einheit\n1,0,C,2,mg/dL\n", formatLong("value: messung", ""), "1 20 0"},
		"dose":            {"id,y,code,value,dose_unit\n1,0,C,2,mg\n", formatLong("value: value", ""), "1 2 0"},
		"named field":     {paired, formatLong("value: value_si, unit: unit_si", ""), "1 20 0"},
		"column's field": {
			"id,code,value,y,reported\n1,C,2,0,mg/dL\n",
			formatLong("value: value", "unit_source: reported"),
			"1 20 0",
		},
		"setting for none": {
			"id,y,code,unit,value\n1,0,C,mg/dL,2\n2,0,C,,30\n",
			formatLong("value: value, unit: unit", "unit: mg/L"),
			"1 20 0, 2 30 0",
		},
	})
}

func TestUnitsOfHeadersAndCells(t *testing.T) {
	fixture{schema: newValueSchema("mg/L")}.runTable(t, map[string]tableCase{
		"header against the setting": {
			"id,crp (mg/dL),y\n1,2,0\n",
			formatSettings("unit: mg/L"),
			`error: the header says "mg/dL"`,
		},
		"molar header": {
			"id,crp (nmol/L),y\n1,2,0\n",
			formatSettings("unit: mg/L"),
			`error: the header says "nmol/L"`,
		},
		"wrong header with a factor": {"id,crp (mg/L),y\n1,2,0\n", formatSettings("factors: {mg/L: 10}"), "1 20 0"},
		"unknown header unit":        {"id,crp (mg/100mL),y\n1,2,0\n", formatSettings("unit: mg/dL"), "1 20 0"},
		"remark":                     {"id,crp (S),y\n1,2,0\n", formatSettings("unit: mg/dL"), "1 20 0"},
		"factors that differ in case": {
			"id,crp,y\n1,5 G/L,0\n2,5 g/L,0\n",
			formatSettings("factors: {G/L: 2, g/L: 3}"),
			"1 10 0, 2 15 0",
		},
		"row of units": {
			"id,crp,y\n,(mg/dL),\n1,2,0\n",
			"",
			"1 2 0 | unit_row 1",
		},
		"row of units, settled":     {"id,crp,y\n,mg/dL,\n1,2,0\n", formatSettings("unit: mg/dL"), "1 20 0"},
		"row of the schema's units": {"id,crp,y\n,[mg/L],\n1,2,0\n", "", "1 2 0"},
		"third header line": {
			"id,crp,y\nPatient,Protein,\ntext,mg/dL,\n1,5,0\n",
			"",
			"1 5 0 | no_label y 1, unit_row 1, unreadable_number crp 1",
		},
		"unit of the first patient": {
			"id,crp,y\n7,mg/dL,\n1,5,0\n",
			"",
			"1 5 0 | no_label y 1, unreadable_number crp 1",
		},
		"unit beside a label": {"id,crp,y\n1,D,0\n2,s/d,0\n", "", "1 _ 0, 2 _ 0 | unreadable_number crp 2"},
		"unit below a patient": {
			"id,crp,y\n1,5,0\n2,s/d,\n",
			"",
			"1 5 0 | no_label y 1, unreadable_number crp 1",
		},
		"appended export": {"id,crp,y\n1,5,0\n,mg/dL,\n", "", "1 5 0 | unit_row 1"},
	})
	const dimers = "id,crp,crp_unit,y\n1,50,ng{DDU}/mL,0\n2,50,ng{FEU}/mL,0\n"
	for unit, test := range map[string]tableCase{
		"ng{FEU}/mL":  {dimers + "3,50,ng/mL,0\n", formatSettings(`factors: {"ng{DDU}/mL": 2}`), "1 100 0, 2 50 0, 3 _ 0 | unexpected_unit crp 1"},
		"ng/mL":       {dimers, formatSettings(`factors: {"ng{ddu}/ml": 2, "ng{feu}/ml": 3}`), "1 100 0, 2 150 0"},
		"ug{FEU}/L":   {dimers, "", "1 _ 0, 2 50 0 | unexpected_unit crp 1"},
		"{beats}/min": {"id,crp,y\n1,70 {H.B.}/min,0\n", "", "1 70 0"},
	} {
		fixture{schema: newValueSchema(unit)}.runTable(t, map[string]tableCase{unit: test})
	}
}

func TestRowOfUnitsInAJoinedFileIsUnattributed(t *testing.T) {
	for _, key := range []string{"", "Patient"} {
		input := fixture{
			schema: newValueSchema("mg/L"), content: "id,y\n1,0\n", mapping: "joins: [{file: labs.csv, key: id}]",
			otherFiles: map[string]string{"labs.csv": "id,crp\n" + key + ",mg/dL\n1,2\n"},
		}
		report := input.requireResult(t, []string{"1 2 0"}, "unit_row 1")
		require.Equal(t, []string{`columns: {crp: {unit: "mg/dL"}}`}, report.Issues[0].Examples)
		require.Equal(t, 1, report.UnattributedRecordCount)
		input.mapping += "\n" + formatSettings("unit: mg/dL")
		input.requireOutcome(t, "1 20 0")
		input.otherFiles["labs.csv"] = "id,crp\n7,g/L\n1,2\n"
		input.requireOutcome(t, "1 20 0")
	}
}

func TestStatedUnitWithoutOneToConvertToIsReported(t *testing.T) {
	const weights = "id,crp,crp_unit,y\n1,70,kg,0\n2,154,Lbs,0\n3,5,mL,0\n"
	fixture{schema: newValueSchema("")}.runTable(t, map[string]tableCase{
		"header":          {"id,crp (months),y\n1,24,0\n", "", "1 24 0 | unconverted_unit crp 1"},
		"header, settled": {"id,crp (months),y\n1,24,0\n", formatSettings("unit: mo"), "1 24 0"},
		"other header":    {"id,crp (years),y\n1,24,0\n", formatSettings("unit: mo"), `error: the header says "years"`},
		"remark":          {"id,crp (first),y (days)\n1,24,0\n", "", "1 24 0"},
		"field":           {weights, "", "1 70 0, 2 154 0, 3 5 0 | mixed_units crp 2"},
		"named field": {
			"id,crp,measure,y\n1,70,C,0\n",
			formatSettings("unit_source: measure"),
			"1 70 0 | unconverted_unit crp 1",
		},
		"field, unit": {weights, formatSettings("unit: kg"), "1 70 0, 2 70 0, 3 _ 0 | unexpected_unit crp 1"},
		"field, factors": {
			weights,
			formatSettings("factors: {kg: 1, lbs: 0.5}"),
			"1 70 0, 2 77 0, 3 _ 0 | unexpected_unit crp 1",
		},
		"row of units": {"id,crp,y\n,kg,\n1,2,0\n", "", "1 2 0 | unit_row 1"},
		"cell":         {"id,crp,y\n1,2 kg,0\n", "", "1 _ 0 | unreadable_number crp 1"},
	})
}

func TestAgeIsInYears(t *testing.T) {
	newAgeFixture("age", "110", "", "").runTable(t, map[string]tableCase{
		"header": {"id,Age (yrs),y\n1,24,a\n", "", "1 24 a"},
		"months": {"id,Age [in months],y\n1,24,a\n", "", "1 2 a"},
		"remark": {"id,Age (day of admission),y\n1,24,a\n", "", "1 24 a"},
		"field": {
			"id,age,age_unit,y\n1,24,months,a\n2,2,Y,a\n3,9,M,a\n",
			"",
			"1 2 a, 2 2 a, 3 _ a | unexpected_unit age 1",
		},
		"factors":       {"id,age,age_unit,y\n1,24,M,a\n", "columns: {age: {factors: {M: 0.08333}}}", "1 2 a"},
		"ward":          {"id,Age,Unit,y\n1,64,MO,a\n", "", "1 _ a | ambiguous_qualifier age 1"},
		"distant ward":  {"id,Age,y,Unit\n1,64,a,MO\n", "", "1 64 a"},
		"ward, ignored": {"id,Age,Unit,y\n1,64,MO,a\n", "ignore: Unit", "1 64 a"},
	})
	for _, name := range strings.Fields("pt_age age_value AgeAtYearEnd AgeYrs AgeInYearsAtVisit age_at_visit1_years") {
		input := newAgeFixture(
			"age",
			"110",
			"id,y,reported_age,AgeUnit,"+name+"\n1,a,24,M,2\n",
			"columns: {age: {source: "+name+"}}",
		)
		_, report := readFormattedRows(t, input)
		require.Equal(t, 1, report.UnreadableCellCount, name)
		input.mapping += "\nignore: age_unit"
		input.requireOutcome(t, "1 2 a")
	}
	// No other name or range says which unit an age has.
	for name, maximum := range map[string]string{
		"age": "216", "age_months": "110", "gestational_age": "45", "age_at_index_day": "110", "age_at_30_days": "110",
	} {
		for _, unit := range []string{"years", "days"} {
			_, report := readFormattedRows(t, newAgeFixture(name, maximum, "id,"+name+" ("+unit+"),y\n1,30,a\n", ""))
			require.Len(t, report.Issues, 1)
			require.Equal(t, IssueUnconvertedUnit, report.Issues[0].Kind)
			require.Equal(t, []string{unit}, report.Issues[0].Examples)
		}
	}
}

// The unit field of a long file serves every test, so its header cannot tell whether this column has a unit.
func TestMixedUnitsOfAFieldNamedUnitAreCounted(t *testing.T) {
	const trailing, leading, bare = "id,y,crp,Unit\n", "id,y,Unit,crp\n", "id,y,crp,flag,Unit\n"
	for _, test := range []struct {
		content, mapping string
		expectedCount    int
	}{
		{trailing + "1,0,37,C\n2,0,99,F\n3,0,38,C\n", "", 1},
		{trailing + "1,0,3,DAY\n2,0,48,HOURS\n", "", 1},
		{trailing + "1,0,70,Kg\n2,0,99,Lbs\n", "", 1},
		{leading + "1,0,mg/dL,2\n2,0,mg/L,20\n", "", 1},
		{bare + "1,0,2,H,mg/dL\n2,0,20,H,mg/L\n", "", 1},
		{"id,y,crp,cr_unit,flag,Unit\n1,0,2,mg/dL,H,mL/h\n2,0,20,mg/L,H,mL/h\n", "", 1},
		{trailing + "1,0,70,Kg\n2,0,99,kg\n", "", 0},
		{trailing + "1,0,37,ICU\n2,0,38,North\n3,0,36,C\n", "", 0},
		{trailing + "1,0,37,C\n2,0,38,F\n", "ignore: [Unit]", 0},
		{bare + "1,0,37,H,C\n2,0,38,H,F\n", "", 0},
	} {
		input := fixture{schema: newValueSchema(""), content: test.content, mapping: test.mapping}
		_, report := readFormattedRows(t, input)
		assert.Equal(t, test.expectedCount, report.Losses.Columns[0].MixedCount, test.content)
	}
}

func TestMixedUnitsOfALongFileAreCounted(t *testing.T) {
	const mapping = "{long: {code: code, value: value, status: status}, columns: {crp: {codes: C}}}"
	countMixed := func(units string) int {
		content := "id,y,code,value,unit,status\n"
		for index, unit := range strings.Split(units, ",") {
			content += fmt.Sprintf("%d,0,C,2,%s,F\n%[1]d,0,C,,g,F\n%[1]d,0,C,4,L,X\n", index, unit)
		}
		_, report := readFormattedRows(t, fixture{schema: newValueSchema(""), content: content, mapping: mapping})
		return report.Losses.Columns[0].MixedCount
	}
	for _, units := range []string{
		"years,months", "Weeks,Days", "kg,kg,Lbs", "mg/dL,mg/L", "mg/dL,mmol/L", "points,1,,C,F,F", "DAY,HOURS",
	} {
		require.Equal(t, 1, countMixed(units), units)
	}
	for _, units := range []string{
		"1,{score},points,#,{count},", "years,Yrs,a", "mo,months", "10*9/L,G/L,K/uL", "bpm,/min,{beats}/min", "ug/mL,mg/L",
		"U/L,IU/L", "mL/min,mL/min/{1.73_m2}", "{INR},ratio,1", "Kg,kg,KG",
	} {
		require.Zero(t, countMixed(units), units)
	}
	fixture{
		schema:  newValueSchema(""),
		mapping: mapping,
		content: "id,y,code,value,unit,status\n1,0,C,9,lb,P\n1,0,C,4,kg,F\n",
	}.
		requireOutcome(
			t,
			"1 _ 0 | mixed_units crp 1",
		)
}

func TestSpellingsOfDegrees(t *testing.T) {
	newColumnFixture(
		"type: integer, min: 30, max: 45, unit: Cel",
		"",
		"98.6 Deg. F",
		"37 Deg. C",
		"98.6 degrees Fahrenheit",
		"37 degree Celsius",
		"98.6℉",
		"37 ℃",
		"98.6 ?F",
		"98.6 oF",
	).requireResult(
		t,
		listRows("37 37 37 37 37 37 37 37"),
	)
}

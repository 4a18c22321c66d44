package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
)

func newAgeFixture(name, maximum, content, mapping string) fixture {
	return fixture{content: content, mapping: mapping, schema: schema.MustParse(
		`{name: t, kind: table, patient_id: id, max_rows_per_patient: 1, label: y, columns: [{name: ` + name +
			`, type: integer, min: 0, max: ` + maximum + `}, {name: y, type: category, values: [a, b]}]}`)}
}

// See journal/bugs/input/age-in-months-read-as-years.md.
func TestAgeInAnotherUnitIsReported(t *testing.T) {
	const content = "id,age,age_unit,y\n1,24,months,a\n2,2,years,a\n3,9,D,a\n4,9,Wks.,a\n"
	newAgeFixture("age", "110", content, "").
		requireResult(t, []string{"1 _ a", "2 2 a", "3 _ a", "4 _ a"}, "unexpected_unit age 3")
	newAgeFixture("age", "110", content, "columns: {age: {factors: {months: 0.08333, years: 1}}}").
		requireResult(t, []string{"1 2 a", "2 2 a", "3 _ a", "4 _ a"}, "unexpected_unit age 2")
	newAgeFixture("age", "110", "id,age,Unit,y\n1,24,Months,a\n", "").
		requireResult(t, []string{"1 24 a"}, "undeclared_unit age 1")
	for header, name := range map[string]string{
		"Age (months)": "age", "Patient age [in days]": "patient_age", "age_months (years)": "age_months",
	} {
		_, _, err := newAgeFixture(name, "110", "id,"+header+",y\n1,24,a\n", "").readInput(t)
		require.ErrorContains(t, err, "has no known conversion", header)
	}
}

func TestUnitlessColumnAcceptsAConsistentUnit(t *testing.T) {
	for _, input := range []fixture{
		newAgeFixture("age", "110", "id,Age (years),y (days)\n1,24,a\n", ""),
		newAgeFixture("age", "110", "id,Age (day of admission),y\n1,24,a\n", ""),
		newAgeFixture("age", "110", "id,age,Unit,y\n1,24,DAY,a\n", ""),
		newAgeFixture("age", "110", "id,age,Unit,y\n1,24,M,a\n", ""),
		newAgeFixture("age", "216", "id,Age (months),y\n1,24,a\n", ""),
		newAgeFixture("age", "28", "id,Age (days),y\n1,24,a\n", "columns: {age: {factors: {days: 1}}}"),
		newAgeFixture("age_months", "110", "id,age_months (mo),y\n1,24,a\n", ""),
		newAgeFixture("gestational_age", "45", "id,Gestational age (weeks),y\n1,24,a\n", ""),
		newAgeFixture("stay", "110", "id,Stay (days),y\n1,24,a\n", ""),
	} {
		input.requireResult(t, []string{"1 24 a"})
	}
}

// See journal/bugs/input/event-name-read-as-age-unit.md.
func TestAgeAtANamedDayAcceptsYears(t *testing.T) {
	_, _, err := newAgeFixture("age_at_index_day", "110", "id,age_at_index_day (years),y\n1,64,a\n", "").readInput(t)
	require.NoError(t, err)
}

// See journal/bugs/input/ward-read-as-age-unit.md.
func TestWardAfterAnAgeIsNoUndeclaredUnit(t *testing.T) {
	rows, report := readFormattedRows(t, newAgeFixture("age", "110", "id,Age,Unit,y\n1,64,MO,a\n", ""))
	require.Equal(t, []string{"1 64 a"}, rows)
	for _, issue := range report.Issues {
		require.NotEqual(t, IssueUndeclaredUnit, issue.Kind)
	}
}

func TestAmbiguousAgeUnitIsAccepted(t *testing.T) {
	const content = "id,age,Unit,y\n1,24,MO,a\n2,24,MONTHS,a\n"
	for _, mapping := range []string{"", "columns: {age: {factors: {days: 1}}}"} {
		newAgeFixture("age", "110", content, mapping).
			requireResult(t, []string{"1 24 a", "2 24 a"}, "ignored_unit age 1", "undeclared_unit age 1")
	}
	for name, unit := range map[string]string{"age_at_30_days": "years", "age_at_onset_month": "months"} {
		newAgeFixture(name, "110", "id,"+name+" ("+unit+"),y\n1,24,a\n", "").requireResult(t, []string{"1 24 a"})
	}
	for name, unit := range map[string]string{"age_at_onset_months": "years", "age_at_index_month": "days"} {
		_, _, err := newAgeFixture(name, "110", "id,"+name+" ("+unit+"),y\n1,24,a\n", "").readInput(t)
		require.ErrorContains(t, err, `has no known conversion to "months"`, name)
	}
}

// See journal/bugs/input/age-unit-field-read-as-ward.md.
func TestAgeUnitFieldHoldsNoWard(t *testing.T) {
	requireIssues := func(header, cells, settings string, expected ...string) {
		t.Helper()
		newAgeFixture("age", "110", "id,"+header+",y\n1,"+cells+",a\n", "columns: {age: {"+settings+"}}").
			requireResult(t, []string{"1 18 a"}, expected...)
	}
	for _, unit := range []string{"mos", "Mos", "MO", "M", "d", "DAY"} {
		requireIssues("pt_age,age_unit", "18,"+unit, "source: pt_age", "undeclared_unit age 1")
		requireIssues("age_unit,age_value,age_group", unit+",18,child", "source: age_value", "undeclared_unit age 1")
		requireIssues("age_value,age_unit,age_group", "18,"+unit+",child", "source: age_value", "undeclared_unit age 1")
	}
	for _, unit := range []string{"Yrs", "Y", "a", "other", ""} {
		requireIssues("pt_age,age_unit", "18,"+unit, "source: pt_age")
	}
	requireIssues("pt_age,age_unit", "18,Mos", "source: pt_age, unit: years", "ignored_unit age 1")
	requireIssues("age,age_unit,age_value", "216,Mos,18", "source: age_value", "ignored_unit age 1")
	requireIssues("pt_age,age_unit,age_years", "216,Mos,18", "source: age_years", "ignored_unit age 1")
	requireIssues("pt_age,age_unit,AgeYrs", "216,M,18", "source: AgeYrs")
}

// See journal/bugs/input/camel-case-age-refused.md.
func TestAgeWithAUnitInItsCamelCaseNameIsAccepted(t *testing.T) {
	listIssueKinds := func(name string) (kinds []IssueKind) {
		_, report := readFormattedRows(t, newAgeFixture("age", "110",
			"id,y,reported_age,age_unit,"+name+"\n1,a,24,M,2\n", "columns: {age: {source: "+name+"}}"))
		for _, issue := range report.Issues {
			kinds = append(kinds, issue.Kind)
		}
		return kinds
	}
	require.NotContains(t, listIssueKinds("age_in_years_at_visit"), IssueUndeclaredUnit)
	actual := listIssueKinds("AgeInYearsAtVisit")
	require.NotContains(t, actual, IssueUndeclaredUnit)
}

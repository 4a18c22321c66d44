package records

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireUnitIssues reads one patient with x = 2 for each of units. The last field of header holds the unit.
func requireUnitIssues(t *testing.T, header, mapping, units string, expected ...string) *Report {
	t.Helper()
	content := "id,y," + header + "\n"
	var rows []string
	for index, unit := range strings.Split(units, ",") {
		content += fmt.Sprintf("%d,a,%s%s\n", index+1, strings.Repeat("2,", strings.Count(header, ",")), unit)
		rows = append(rows, fmt.Sprintf("%d 2 a", index+1))
	}
	return newAgeFixture("x", "110", content, mapping).requireResult(t, rows, expected...)
}

// See journal/bugs/input/mixed-units-in-one-column.md.
func TestMixedUnitsAreReported(t *testing.T) {
	control := requireUnitIssues(t, "x,x_unit", "", "years,years")
	for _, units := range []string{"years,months", "Weeks,Days", "kg,lb", "mg/dL,mg/L", "mg/dL,mmol/L", "mEq/L,mg/dL"} {
		for header, mapping := range map[string]string{
			"x,x_unit": "", "x,Unit": "", "x,measure": "columns: {x: {unit_source: measure}}",
		} {
			report := requireUnitIssues(t, header, mapping, units, "mixed_units x 1")
			require.Equal(t, 3, report.Issues[0].FirstLine)
			require.Equal(t, control.Losses, report.Losses, "the input check must not compare patients")
		}
	}
	requireUnitIssues(t, "x,x_unit", "", "points,1,,C,F,F", "mixed_units x 2")
}

func TestEquivalentUnitsAreNotMixed(t *testing.T) {
	for _, units := range []string{
		"1,{score},points,#,{count},", "years,Yrs,a", "mo,M,months", "mmol/L,mEq/L", "10*9/L,G/L,K/uL",
		"bpm,/min,{beats}/min", "ug/mL,mg/L", "g/dL,%", "U/L,IU/L", "mL/min,mL/min/{1.73_m2}", "{INR},ratio,1",
	} {
		requireUnitIssues(t, "x,x_unit", "", units)
	}
	requireUnitIssues(t, "x,Unit", "", "C,F,DAY,MO,L/D,ICU,a,d")
	requireUnitIssues(t, "x,x_unit", "columns: {x: {factors: {kg: 1, lb: 1}}}", "kg,lb")
}

func TestMixedUnitsOfAnotherValueAreIgnored(t *testing.T) {
	for header, mapping := range map[string]string{
		"x,x_original,x_unit": "", "x (kg),x_unit": "", "x_si,x_raw,x_unit": "columns: {x: {source: x_si}}",
	} {
		requireUnitIssues(t, header, mapping, "kg,lb", "ignored_unit x 1")
	}
}

func TestMixedUnitsOfALongFileExcludeSkippedRecords(t *testing.T) {
	const mapping = "{long: {code: code, value: value, status: status}, columns: {x: {codes: C}}}"
	const content = "id,y,code,value,unit,status\n1,a,C,2,kg,F\n1,a,C,,g,F\n1,a,C,4,lb,X\n"
	newAgeFixture("x", "110", content, mapping).requireResult(t, []string{"1 2 a"})
	newAgeFixture("x", "110", content+"2,a,C,4,lb,F\n", mapping).
		requireResult(t, []string{"1 2 a", "2 4 a"}, "mixed_units x 1")
}

func TestMixedHeaderUnitsAreReported(t *testing.T) {
	var paths []string
	for _, unit := range []string{"years", "months"} {
		path := filepath.Join(t.TempDir(), unit+".csv")
		require.NoError(t, os.WriteFile(path, []byte("id,x ("+unit+"),y\n"+unit+",2,a\n"), 0o600))
		paths = append(paths, path)
	}
	_, report, err := ReadFiles(newAgeFixture("x", "110", "", "").schema, paths, Options{})
	require.NoError(t, err)
	require.Len(t, report.Issues, 1)
	require.EqualValues(t, "mixed_units", report.Issues[0].Kind)
	require.Equal(t, []string{"years and months"}, report.Issues[0].Examples)
	require.Equal(t, paths[1], report.Issues[0].FirstFile)
}

// See journal/bugs/input/withdrawn-unit-fails-check.md.
func TestUnitOfAWithdrawnResultIsNotMixed(t *testing.T) {
	listIssueKinds := func(unit string) (kinds []IssueKind) {
		const mapping = "{long: {code: code, value: value, status: status}, order_by: t, " +
			"columns: {x: {codes: C}}}"
		withdrawn := "1,a,C,2024-03-02 08:00,70," + unit
		_, report := readFormattedRows(t, newAgeFixture("x", "110", "id,y,code,t,value,unit,status\n"+
			withdrawn+",F\n"+withdrawn+",W\n1,a,C,2024-03-02 08:05,70,kg,F\n", mapping))
		for _, issue := range report.Issues {
			kinds = append(kinds, issue.Kind)
		}
		return kinds
	}
	require.NotContains(t, listIssueKinds("kg"), IssueMixedUnits)
	actual := listIssueKinds("lb")
	require.NotContains(t, actual, IssueMixedUnits)
}

// See journal/bugs/input/capitalized-units-mixed.md.
func TestCapitalizedMixedUnitsAreReported(t *testing.T) {
	listIssueKinds := func(first, second string) (kinds []IssueKind) {
		content := "id,y,x,Unit\n1,a,70," + first + "\n2,a,154," + second + "\n"
		_, report := readFormattedRows(t, newAgeFixture("x", "200", content, ""))
		for _, issue := range report.Issues {
			kinds = append(kinds, issue.Kind)
		}
		return kinds
	}
	require.NotEmpty(t, listIssueKinds("kg", "lbs"))
	actual := listIssueKinds("Kg", "Lbs")
	require.NotEmpty(t, actual)
}

func TestConflictWithAPossibleWardIsIgnoredUnit(t *testing.T) {
	for _, units := range []string{"Kg,Lbs", "KG,LBS", "kg,Lbs", "Kg,lbs", "Yrs,Mos"} {
		requireUnitIssues(t, "x,Unit", "", units, "ignored_unit x 1")
	}
	requireUnitIssues(t, "x,Unit", "", "Kg,kg,KG,ICU")
	for _, units := range []string{"Kg,lb,kg", "kg,Lbs,lb"} {
		requireUnitIssues(t, "x,Unit", "", units, "ignored_unit x 1", "mixed_units x 1")
	}
	requireUnitIssues(t, "x,Unit", "", "Kg,kg,lb", "mixed_units x 1")
}

func TestMixedUnitsCountOnlyRemainingResultsAcrossBlocks(t *testing.T) {
	const mapping = "{long: {code: code, value: value, status: status}, order_by: t, columns: {x: {codes: C}}}"
	const recordCount = 20_000
	content := strings.NewReplacer(" ", "\n", "@", ",a,C,2024-03-02 ").Replace(
		"id,y,code,t,value,unit,status 1@08:00,9,lb,F " + strings.Repeat("1@09:00,4,kg,F ", recordCount) +
			"2@08:00,9,lb,F 1@08:00,9,lb,W ")
	rows, report := readFormattedRows(t, newAgeFixture("x", "110", content, mapping))
	require.Equal(t, []string{"1 4 a", "2 9 a"}, rows)
	linesByKind := map[IssueKind]int{}
	for _, issue := range report.Issues {
		require.Equal(t, 1, issue.Count)
		linesByKind[issue.Kind] = issue.FirstLine
	}
	expected := map[IssueKind]int{IssueMixedUnits: recordCount + 3, IssueWithdrawnResult: recordCount + 4}
	require.Equal(t, expected, linesByKind)
}

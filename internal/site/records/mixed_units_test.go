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

// See journal/mixed-units-in-one-column.md.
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

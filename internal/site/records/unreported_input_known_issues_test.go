package records

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/xuri/excelize/v2"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/input/capitalized-units-mixed.md.
func TestMixedUnitsThatLookLikeWardsAreReported(t *testing.T) {
	for _, test := range []struct{ controlUnits, units [2]string }{
		{[2]string{"degC", "degF"}, [2]string{"C", "F"}},
		{[2]string{"day", "hours"}, [2]string{"DAY", "HOURS"}},
	} {
		t.Run(test.units[0], func(t *testing.T) {
			listIssues := func(units [2]string) []Issue {
				content := "id,y,x,Unit\n1,a,37," + units[0] + "\n2,a,99," + units[1] + "\n"
				_, report := readFormattedRows(t, newAgeFixture("x", "200", content, ""))
				return report.Issues
			}
			require.NotEmpty(t, listIssues(test.controlUnits))
			issues := listIssues(test.units)
			knownissue.ExpectFailure(t, func(t require.TestingT) { require.NotEmpty(t, issues) })
		})
	}
}

// Two sites can fill this column in different units. See journal/bugs/input/event-name-read-as-age-unit.md.
func TestAgeAtANamedDayHasOneUnit(t *testing.T) {
	listAcceptedUnits := func(name string) []string {
		return slices.DeleteFunc([]string{"years", "days"}, func(unit string) bool {
			_, report, err := newAgeFixture(name, "110", "id,"+name+" ("+unit+"),y\n1,30,a\n", "").readInput(t)
			return err != nil || len(report.Issues) > 0
		})
	}
	require.Equal(t, []string{"years"}, listAcceptedUnits("age_at_admission"))
	units := listAcceptedUnits("age_at_index_day")
	require.Contains(t, units, "years")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Len(t, units, 1) })
}

// readWithdrawalRows reads records of the form id,y@time,value,status, which spaces separate.
func readWithdrawalRows(t *testing.T, records string) ([]string, *Report) {
	const mapping = "{long: {code: code, value: value, status: status}, order_by: t, " +
		"columns: {x: {codes: C, out_of_range: missing}}}"
	content := strings.NewReplacer(" ", "\n", "@", ",C,2024-03-02 ").
		Replace("id,y,code,t,value,status " + records + " ")
	return readFormattedRows(t, newAgeFixture("x", "9", content, mapping))
}

// See journal/bugs/input/withdrawn-result-used.md.
func TestWithdrawalWithAnotherTimeOrValueIsAppliedOrReported(t *testing.T) {
	isAppliedOrReported := func(withdrawal string) bool {
		rows, report := readWithdrawalRows(t, "1,a@08:00,9,F "+withdrawal+" 1,a@09:00,2,F")
		return slices.Equal(rows, []string{"1 2 a"}) || len(report.Issues) > 0
	}
	require.True(t, isAppliedOrReported("1,a@08:00,9,W"))
	for _, withdrawal := range []string{"1,a@08:01,9,W", "1,a@08:00,8,W"} {
		actual := isAppliedOrReported(withdrawal)
		knownissue.ExpectFailure(t, func(t require.TestingT) { require.True(t, actual, withdrawal) })
	}
}

// See journal/bugs/screening/withdrawn-outlier-supplies-label.md.
func TestWithdrawalMatchesAnOutlierInAnotherNumberFormat(t *testing.T) {
	readRows := func(value string) []string {
		rows, _ := readWithdrawalRows(t, "1,b@08:00,"+value+",F 1,b@08:00,"+value+".0,W 1,a@09:00,2,F")
		return rows
	}
	expected := []string{"1 2 a"}
	require.Equal(t, expected, readRows("9"))
	actual := readRows("999")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, actual) })
}

// See journal/bugs/input/xlsx-stored-zero-results-dropped.md.
func TestStoredZeroOfAnyFormulaKeepsItsRow(t *testing.T) {
	readRows := func(formula string) []string {
		content := encodeEditedWorkbook(t, func(workbook *excelize.File) {
			require.NoError(t, workbook.SetCalcProps(&excelize.CalcPropsOptions{FullCalcOnLoad: new(true)}))
			workbook.Sheet.Delete("xl/worksheets/sheet2.xml")
			workbook.Pkg.Store("xl/worksheets/sheet2.xml", fmt.Appendf(nil,
				`<worksheet xmlns="http://schemas.openxmlformats.org/spreadsheetml/2006/main"><sheetData>`+
					`<row r="1"><c><v>id</v></c><c><v>crp</v></c><c><v>y</v></c></row>`+
					`<row r="2"><c r="A2"><v>1</v></c><c r="B2"><v>4</v></c><c r="C2"><f>%s</f><v>0</v></c></row>`+
					`<row r="3"><c r="A3"><v>2</v></c><c r="B3"><v>9</v></c><c r="C3"><v>1</v></c></row>`+
					`</sheetData></worksheet>`, formula))
		})
		rows, _ := readFormattedRows(t, fixture{schema: newValueSchema(""), name: "input.xlsx", content: content})
		return rows
	}
	expected := []string{"1 4 0", "2 9 1"}
	require.Equal(t, expected, readRows("B2-4"))
	actual := readRows("SQRT(B2)-2")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, actual) })
}

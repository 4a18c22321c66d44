package records

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/xuri/excelize/v2"

	"cirrus.example/cirrus/test/knownissue"
)

func formatRecordNumber(value int) string {
	return fmt.Sprintf(`"identifier":[{"type":{"coding":[{"code":"MR"}]},"system":"n","value":"%d"}]`, value)
}

func TestRecordNumberOfSeparatePatientResourcesIsChecked(t *testing.T) {
	results := formatResult("Patient/1", "", "final", `"valueInteger":5`) +
		formatResult("Patient/2", "", "final", `"valueInteger":5`)
	for number, issues := range map[int][]string{7: {"conflicting_identity 1"}, 8: nil} {
		const patient = `{"resourceType":"Patient","id":"%d","gender":"male",%s}` + "\n"
		patients := fmt.Sprintf(patient+patient, 1, formatRecordNumber(7), 2, formatRecordNumber(number))
		rows := []string{"1 5 0", "2 5 0"}
		newResultFixture(patients+results).requireResult(t, rows, append(issues, "ignored_resource 2")...)
		joined := newResultFixture(results)
		joined.otherFiles = map[string]string{"Patient.ndjson": patients}
		joined.mapping = "joins: [{file: Patient.ndjson, key: patient}]\n" +
			`columns: {crp: {codes: C}, y: {source: gender, values: {male: "0"}}}`
		joined.requireResult(t, rows, issues...)
	}
}

func TestOtherRecordNumberNeedsAnEqualDayOfBirth(t *testing.T) {
	for birthDate, issues := range map[string][]string{"1960": {"conflicting_identity 1"}, "1960-05-01": nil} {
		members := fmt.Sprintf(`"id":"1","birthDate":%q,`, birthDate)
		newResultFixture(formatPatientBundle("u1", members+formatRecordNumber(7))+
			formatPatientBundle("u2", members+formatRecordNumber(8)),
		).requireResult(t, []string{"1 5 0"}, append(issues, "ignored_resource 2")...)
	}
}

func TestSupersededResultOfAnotherVisitIsReported(t *testing.T) {
	first := formatResult("p", "a", "final", `"valueInteger":9,"effectiveDateTime":"2024-03-01"`)
	second := formatResult("p", "a", "corrected", `"valueInteger":5,"effectiveDateTime":"2024-04-01"`)
	newResultFixture(first+second).requireResult(t, []string{"p 5 0"})
	newResultFixture(strings.ReplaceAll(first+second, "Encounter/e", "")).
		requireResult(t, []string{"p 5 0"}, "ambiguous_revision 1", "blank_group_key encounter 1")
	input := newResultFixture(first + strings.Replace(second, "Encounter/e", "Encounter/f", 1))
	require.Equal(t, 1, input.requireResult(t, []string{"p 5 0"}, "ambiguous_revision 1").Losses.Replaced.PersonCount)
	input.mapping += "\npatient_id: mrn\njoins: [{file: people.csv, key: patient}]"
	input.otherFiles = map[string]string{"people.csv": "patient,mrn\np,7\n"}
	require.Equal(t, 1, input.requireResult(t, []string{"7 5 0"}, "ambiguous_revision 1").Losses.Replaced.PersonCount)
}

func TestOneInstantInTwoTimeZonesIsOneResult(t *testing.T) {
	content := formatResult("1", "a", "final", `"valueInteger":5,"effectiveDateTime":"2024-03-01T23:30:00-05:00"`) +
		formatResult("1", "a", "final", `"valueInteger":5,"effectiveDateTime":"2024-03-02T04:30:00Z"`)
	data, _, err := newResultFixture(strings.ReplaceAll(content, "Encounter/e", "")).readInput(t)
	require.NoError(t, err)
	require.Equal(t, []string{"1 5 0"}, formatRows(data))
}

func TestPlaceholderIsRecognizedInEverySpellingAndCondition(t *testing.T) {
	rows := formatFormulaRow(
		2,
		"2",
		"n",
		"B2*10",
		"<v>0.0</v>",
	) + formatFormulaRow(
		3,
		"0",
		"n",
		"B3*10",
		"<v>0.0</v>",
	) +
		formatFormulaRow(
			4,
			"2",
			"n",
			"IF(B4,12,0)",
			"<v>0</v>",
		) + formatFormulaRow(
		5,
		"0",
		"n",
		"IF(B5,12,0)",
		"<v>0</v>",
	) +
		formatFormulaRow(
			6,
			"",
			"n",
			"IF(B6,12,0)",
			"<v>0</v>",
		) +
		formatFormulaRow(
			7,
			"2",
			"n",
			`IF(B7=&quot;a,(&quot;,0,IF(MAX(B7,1)*2,12,0))`,
			"<v>0</v>",
		) +
		formatFormulaRow(
			8,
			"2",
			"n",
			`IF(B8=&quot;a,(&quot;,1,IF(AND(B8&gt;1,(B8-2)*3),12,0))`,
			"<v>0</v>",
		)
	fixture{schema: newValueSchema(""), name: "input.xlsx", content: encodeStoredSheet(t, rows, "")}.requireResult(t,
		[]string{"2 _ 0", "3 0 0", "4 _ 0", "5 0 0", "6 0 0", "7 _ 0", "8 0 0"},
		"uncalculated_formula 3", "unreadable_number crp 3")
}

// newStreamedFixture returns a workbook as Apache POI streams it: each formula has 0.0, and none is recalculated.
func newStreamedFixture(t *testing.T, formulas ...string) fixture {
	rows := `<row r="1"><c><v>id</v></c><c><v>raw</v></c><c><v>crp</v></c><c><v>y</v></c></row>`
	for index, formula := range formulas {
		rows += formatFormulaRow(index+2, "2", "n", formula, "<v>0.0</v>")
	}
	content := encodeEditedWorkbook(t, func(workbook *excelize.File) {
		workbook.Sheet.Delete("xl/worksheets/sheet2.xml")
		workbook.Pkg.Store("xl/worksheets/sheet2.xml", []byte(
			`<worksheet xmlns="http://schemas.openxmlformats.org/spreadsheetml/2006/main"><sheetData>`+
				rows+"</sheetData></worksheet>"))
	})
	return fixture{schema: newValueSchema(""), name: "input.xlsx", content: content}
}

func TestStreamedPlaceholderThatItsRowContradictsIsUnreadable(t *testing.T) {
	newStreamedFixture(t, "B2*10", "B3-2", "LOG10(1)").
		requireResult(t, []string{"2 _ 0", "3 0 0", "4 0 0"}, "uncalculated_formula 1", "unreadable_number crp 1")
}

// Apache POI also stores a calculated 0 as 0.0.
func TestStreamedPlaceholderOfAnyFormulaIsUnreadable(t *testing.T) {
	data, _, err := newStreamedFixture(t, "SQRT(B2)").readInput(t)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, []string{"2 _ 0"}, formatRows(data)) })
}

func TestGeneratedPartNameMayEndWithACodec(t *testing.T) {
	parts := []string{"t/000000_0.gz", "t/000000_0_copy_1.gz", "t/000001_0.snappy", "t/a.parquet"}
	files := map[string]string{}
	for _, path := range parts {
		files[path] = encodeParquet(t, partRow{1, 60, nil})
	}
	writeFiles(t, files)
	require.Equal(t, parts, ExpandPatterns([]string{"t"}))
}

func TestJoinedFileMayNameAnEntryByItsURN(t *testing.T) {
	input := newResultFixture(formatPatientBundle("u1", `"id":"1"`))
	input.mapping = "joins: [{file: labels.csv, key: patient}]\ncolumns: {crp: {codes: C}}"
	input.otherFiles = map[string]string{"labels.csv": "patient,y\nurn:uuid:u1,1\n"}
	data, _, err := input.readInput(t)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Len(t, formatRows(data), 1) })
}

// The same entries could be one person's, under new URNs and with a corrected birth date.
func TestPeopleWithOnlyAnEqualIdentifierStayApart(t *testing.T) {
	const members = `"identifier":[{"value":"7"}],"birthDate":`
	data, _, err := newResultFixture(
		formatPatientBundle("u1", members+`"1960"`) + formatPatientBundle("u2", members+`"1961"`)).readInput(t)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, 2, data.PatientCount) })
}

// A correction could change the same elements.
func TestTemplateIDWithoutURNsKeepsEveryVisit(t *testing.T) {
	second := formatResult("1", "a", "corrected", `"valueInteger":5,"effectiveDateTime":"2024-04-01"`)
	data, _, err := newResultFixture(
		formatResult("1", "a", "final", `"valueInteger":9,"effectiveDateTime":"2024-03-01"`) +
			strings.Replace(second, "Encounter/e", "Encounter/f", 1),
	).readInput(
		t,
	)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, 2, data.RowCount()) })
}

// Apache POI compares 15 digits, so it calculates 0 for this formula.
func TestStoredZeroOfAComparisonAtItsThresholdIsUsed(t *testing.T) {
	for _, formula := range []string{
		"IF(B2-1.7>0.3,1,0)", "IF(0.3>=B2-1.7,0,1)", "IF(B2-1.7=0.3,0,1)", "IF(B2-1.7<>0.3,1,0)", "B2-1.7>0.3",
		"ROUND(B2/40-0.000000000001,1)", "IF(INT((B2-1.8)*10)=2,0,1)",
		"IF(ROUND(B2-1.7,1)-0.3>0,1,0)", `IF(B2="",1,IF(AND(B2<>"a,>(",ABS(1.7-B2)>0.3),1,0))`,
	} {
		t.Run(formula, func(t *testing.T) {
			escaped := strings.NewReplacer("<", "&lt;", ">", "&gt;").Replace(formula)
			newStreamedFixture(t, escaped).requireResult(t, []string{"2 0 0"})
		})
	}
}

func TestPlaceholderNearAThresholdIsUnreadable(t *testing.T) {
	newStreamedFixture(t, "IF(B2-1.7&gt;0.29999999999999,1,0)", "IF(B3-1.7&gt;=0.3,1,0)", "IF(B4-1.7&gt;0.3,1,0)+B4").
		requireResult(t, []string{"2 _ 0", "3 _ 0", "4 _ 0"}, "uncalculated_formula 3", "unreadable_number crp 3")
}

// The workbook asks to be recalculated. Its second result was calculated with all bits.
func TestStoredZeroAtAThresholdIsUsedInEitherPrecision(t *testing.T) {
	rows := formatFormulaRow(2, "2", "n", "IF(B2-1.7&gt;0.3,1,0)", "<v>0</v>") +
		formatFormulaRow(3, "2", "n", "IF(B3-1.7&gt;0.3,0,1)", "<v>0</v>")
	fixture{schema: newValueSchema(""), name: "input.xlsx", content: encodeStoredSheet(t, rows, "")}.
		requireResult(t, []string{"2 0 0", "3 0 0"})
}

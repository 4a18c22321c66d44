package records

import (
	"fmt"
	"testing"
	"time"

	"cirrus.example/cirrus/internal/format/schema"
	"github.com/stretchr/testify/require"
	"github.com/xuri/excelize/v2"
)

func encodeWorkbook(t *testing.T, rows ...[]any) string {
	workbook := excelize.NewFile()
	for index, row := range rows {
		require.NoError(t, workbook.SetSheetRow("Sheet1", fmt.Sprint("A", index+1), &row))
	}
	content, err := workbook.WriteToBuffer()
	require.NoError(t, err)
	return content.String()
}

// encodeEditedWorkbook returns a workbook whose second sheet has rows, after edit has changed it.
func encodeEditedWorkbook(t *testing.T, edit func(*excelize.File), rows ...[]any) string {
	workbook := excelize.NewFile()
	_, err := workbook.NewSheet("Data")
	require.NoError(t, err)
	for index, row := range rows {
		require.NoError(t, workbook.SetSheetRow("Data", fmt.Sprint("A", index+1), &row))
	}
	if edit != nil {
		edit(workbook)
	}
	content, err := workbook.WriteToBuffer()
	require.NoError(t, err)
	return content.String()
}

func TestExcelUsesStoredValues(t *testing.T) {
	workbook := excelize.NewFile()
	_, err := workbook.NewSheet("Data")
	require.NoError(t, err)
	for index, row := range [][]any{{"Export"}, {}, {"ID", "Drawn", "CRP", "Sex", "Sepsis"},
		{1, time.Date(2023, 3, 1, 9, 0, 0, 0, time.UTC), 1.5, "F", true}, {nil, "2023-03-02", "<0.5", nil, false}} {
		require.NoError(t, workbook.SetSheetRow("Data", fmt.Sprint("B", index+1), &row))
	}
	roundedStyle, err := workbook.NewStyle(&excelize.Style{NumFmt: 1})
	require.NoError(t, err)
	require.NoError(t, workbook.SetCellStyle("Data", "D4", "D4", roundedStyle))
	content, err := workbook.WriteToBuffer()
	require.NoError(t, err)
	fixture{
		name:    "input.xlsx",
		content: content.String(),
		mapping: "{fill_down: id, columns: {heart_rate: {source: Drawn, days_since: 2023-01-01}}}",
	}.
		requireResult(
			t,
			[]string{"1 59 1.5 F 1", "1 60 0.4 _ 0"},
			"censored crp 1",
		)
}

func TestDecimalCommaAppliesToTextCellsOnly(t *testing.T) {
	input := newColumnFixture("type: integer, min: 0, max: 2540", `decimal: ","`)
	input.name = "input.xlsx"
	input.content = encodeWorkbook(
		t,
		[]any{"y", "x"},
		[]any{"a", "1.230"},
		[]any{"a", 120.004},
		[]any{"a", "<2.000"},
		[]any{"a", 29.9},
	)
	input.requireResult(t, listRows("1230 120 1990 30"), "censored x 1")
}

func TestDecimalCommaKeepsTheZerosOfWorkbookText(t *testing.T) {
	codes := schema.MustParse(`{name: codes, kind: table, patient_id: id, max_rows_per_patient: 1, label: y, columns: [
  {name: code, type: category, values: ["038.9", "250.1", "250.10"]}, {name: crp, type: float, min: 0, max: 25.4},
  {name: y, type: category, values: ["0", "1"]}]}`)
	content := encodeEditedWorkbook(t, func(workbook *excelize.File) {
		require.NoError(t, workbook.SetCellDefault("Data", "C4", "2.500"))
	}, []any{"id", "code", "crp"},
		[]any{"2024.1", "250.1", "1.5"}, []any{"2024.10", "250.10", "1.50"}, []any{"24.00010", "038.9", nil})
	fixture{
		schema: codes, name: "input.xlsx", content: content, mapping: "decimal: \",\"\njoins: [{file: y.csv, key: id}]",
		otherFiles: map[string]string{"y.csv": "id;y\n2024.1;0\n2024.10;1\n24.00010;1\n"},
	}.requireResult(t, []string{"2024.1 250.1 1.5 0", "2024.10 250.10 1.5 1", "24.00010 038.9 2.5 1"})
}

func TestWorkbookNumberWithSeventeenDigitsMatchesCategory(t *testing.T) {
	content := encodeEditedWorkbook(t, func(workbook *excelize.File) {
		require.NoError(t, workbook.SetCellDefault("Data", "B2", "4.0999999999999996"))
		require.NoError(t, workbook.SetCellDefault("Data", "B3", "7.0000000000000007E-2"))
	}, []any{"id", "code", "y"}, []any{1, nil, 0}, []any{2, nil, 0})
	codes := schema.MustParse(`{name: codes, kind: table, patient_id: id, max_rows_per_patient: 1, label: y, columns: [
  {name: code, type: category, values: ["4.1", "0.07"]}, {name: y, type: category, values: ["0", "1"]}]}`)
	fixture{schema: codes, name: "input.xlsx", content: content}.requireResult(t, []string{"1 4.1 0", "2 0.07 0"})
}

func TestWorkbookNumberIsSerialDateOnlyIfPlausible(t *testing.T) {
	content := encodeEditedWorkbook(t, nil, []any{"id", "start", "crp", "y"}, []any{1, 1052024, 2052024, 0},
		[]any{2, 202401, 202402, 0}, []any{3, 2023, 2024, 0}, []any{4, 45352, "2024-03-05T00:00:00", 0})
	fixture{
		schema: newValueSchema(""), name: "input.xlsx", content: content,
		mapping: "date_format: MMDDYYYY\ncolumns: {crp: {days_since: start}}",
	}.requireResult(t, []string{"1 31 0", "2 _ 0", "3 _ 0", "4 4 0"}, "unreadable_date crp 4")
}

func TestEachJoinedWorkbookHasItsOwnEpoch(t *testing.T) {
	header := []any{"id", "start"}
	setEpoch1904 := func(workbook *excelize.File) {
		require.NoError(t, workbook.SetWorkbookProps(&excelize.WorkbookPropsOptions{Date1904: new(true)}))
	}
	fixture{
		schema: newValueSchema(""), content: "id,crp,y\n1,2024-03-05,0\n2,2024-03-05,0\n3,2024-03-05,0\n",
		mapping: "joins: [{file: 'part-*', key: id}]\ncolumns: {crp: {days_since: start}}",
		otherFiles: map[string]string{
			"part-1.csv":  "id,start\n1,2024-03-01\n",
			"part-2.xlsx": encodeEditedWorkbook(t, nil, header, []any{2, 45352}),
			"part-3.xlsx": encodeEditedWorkbook(t, setEpoch1904, header, []any{3, 45352 - 1462}),
		},
	}.requireResult(t, []string{"1 4 0", "2 4 0", "3 4 0"})
}

func TestWorkbookBooleansDifferFromNumbersOnlyIfMapped(t *testing.T) {
	for mapping, expected := range map[string]string{
		`{}`: "1 0 1 0",
		`columns: {x: {values: {TRUE: 5, FALSE: 6}}}`: "5 6 1 0",
		`columns: {x: {values: {1: 5, 0: 6}}}`:        "5 6 5 6",
		`columns: {x: {values: {true: 5, 1: 7}}}`:     "5 0 7 0",
		`columns: {x: {missing: FALSE}}`:              "1 _ 1 0",
		`missing: FALSE`:                              "1 _ 1 0",
	} {
		input := newColumnFixture("type: integer, min: 0, max: 9", mapping)
		input.name = "input.xlsx"
		input.content = encodeWorkbook(t, []any{"Title"}, []any{"y", "other", "x"}, []any{"a", nil, true}, nil,
			[]any{"a", 1, false}, []any{"a", true, 1}, []any{"a", false, 0})
		input.requireResult(t, listRows(expected))
	}
}

// See journal/bugs/input/xlsx-booleans-ignore-values.md.
func TestWorkbookBooleansFollowTheMappedValues(t *testing.T) {
	input := fixture{
		content: "id,heart_rate,crp,sex,healthy\n1,80,1,F,TRUE\n2,80,1,F,FALSE\n",
		mapping: `columns: {sepsis: {source: healthy, values: {"TRUE": "0", "FALSE": "1"}}}`,
	}
	expected := []string{"1 80 1 F 0", "2 80 1 F 1"}
	input.requireResult(t, expected)

	input.name = "input.xlsx"
	input.content = encodeWorkbook(t, []any{"id", "heart_rate", "crp", "sex", "healthy"},
		[]any{1, 80, 1, "F", true}, []any{2, 80, 1, "F", false})
	input.requireResult(t, expected)
}

// newFormulaFixture returns a workbook with one patient for each result, which is the type and the XML of the stored
// result of the formula in the column crp.
func newFormulaFixture(t *testing.T, needsCalculation bool, results ...[2]string) fixture {
	sheet := `<worksheet><sheetData><row><c><v>id</v></c><c><v>crp</v></c><c><v>y</v></c></row>`
	for index, result := range results {
		sheet += fmt.Sprintf(`<row><c><v>%d</v></c><c t=%q><f>SQRT(A2)</f>%s</c><c><v>0</v></c><c><f>1</f></c></row>`,
			index+1, result[0], result[1])
	}
	sheet += `<row r="20"><c r="A20"><f t="shared" si="0"/><v/></c></row></sheetData>` +
		`<mergeCells count="1"><mergeCell ref="B2:B3"/></mergeCells></worksheet>`
	content := encodeEditedWorkbook(t, func(workbook *excelize.File) {
		require.NoError(t, workbook.SetCalcProps(&excelize.CalcPropsOptions{FullCalcOnLoad: &needsCalculation}))
		workbook.Sheet.Delete("xl/worksheets/sheet2.xml")
		workbook.Pkg.Store("xl/worksheets/sheet2.xml", []byte(sheet))
	})
	return fixture{schema: newValueSchema(""), name: "input.xlsx", content: content}
}

func TestStoredResultThatMayBeAPlaceholderNeedsTheMapping(t *testing.T) {
	results := [][2]string{
		{
			"n",
			"<v>12</v>",
		},
		{"n", "<v>0</v>"},
		{"n", "<v>0.0</v>"},
		{"n", "<v></v>"},
		{"n", ""},
		{"str", "<v/>"},
		{"b", "<v>0</v>"},
	}
	const issues = " | no_patient_id id 1, uncalculated_formula crp "
	newFormulaFixture(t, false, results...).runTable(t, map[string]tableCase{
		"calculated": {"", "", "1 12 0, 2 0 0, 3 _ 0, 4 _ 0, 5 _ 0, 6 _ 0, 7 0 0" + issues + "3"},
		"boolean": {
			"",
			formatSettings("values: {FALSE: 6}"),
			"1 12 0, 2 0 0, 3 _ 0, 4 _ 0, 5 _ 0, 6 _ 0, 7 6 0" + issues + "3",
		},
	})
	newFormulaFixture(t, true, results...).runTable(t, map[string]tableCase{
		"asks for a calculation": {
			"",
			formatSettings("default: 9"),
			"1 12 0, 2 _ 0, 3 _ 0, 4 _ 0, 5 _ 0, 6 9 0, 7 _ 0" + issues + "5",
		},
		"declared": {
			"",
			"formulas: stored",
			"1 12 0, 2 0 0, 3 0 0, 4 _ 0, 5 _ 0, 6 _ 0, 7 0 0" + issues + "2",
		},
	})
}

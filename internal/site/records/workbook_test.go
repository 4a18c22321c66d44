package records

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/xuri/excelize/v2"

	"cirrus.example/cirrus/internal/format/schema"
)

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

func TestUncalculatedFormulaIsNoValue(t *testing.T) {
	const sheet = `<worksheet><sheetData><row><c><v>id</v></c><c><v>crp</v></c><c><v>y</v></c></row>
<row><c><v>1</v></c><c><f>2*6</f><v>0</v></c><c><v>0</v></c><c><f>1</f></c></row>
<row r="4"><c r="A4"><v>2</v></c><c r="B4"><f t="shared" si="0"/><v/></c><c r="C4"><v>0</v></c></row>
<row><c><v>3</v></c><c><f>2*6</f><v>12</v></c><c><v>0</v></c></row>
<row><c><v>4</v></c><c t="str"><f>""</f><v></v></c><c><v>0</v></c></row>
<row><c><f>A6+1</f></c><c><v>5</v></c><c><v>0</v></c></row></sheetData></worksheet>`
	newFixture := func(needsCalculation bool) fixture {
		content := encodeEditedWorkbook(t, func(workbook *excelize.File) {
			require.NoError(t, workbook.SetCalcProps(&excelize.CalcPropsOptions{FullCalcOnLoad: &needsCalculation}))
			workbook.Sheet.Delete("xl/worksheets/sheet2.xml")
			workbook.Pkg.Store("xl/worksheets/sheet2.xml", []byte(sheet))
		})
		return fixture{schema: newValueSchema(""), name: "input.xlsx", content: content}
	}
	newFixture(false).requireResult(t, []string{"1 0 0", "2 _ 0", "3 12 0", "4 _ 0"},
		"uncalculated_formula 2", "unreadable_number crp 1", "no_patient_id id 1")
	newFixture(true).requireResult(t, []string{"1 _ 0", "2 _ 0", "3 12 0", "4 _ 0"},
		"uncalculated_formula 3", "unreadable_number crp 2", "no_patient_id id 1")
}

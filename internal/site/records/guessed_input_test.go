package records

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/xuri/excelize/v2"

	"cirrus.example/cirrus/internal/format/schema"
)

func TestUnitFieldOfAnotherNameIsNotApplied(t *testing.T) {
	newCase := func(header, settings, issue string) readCase {
		return readCase{
			content: "id," + header + ",y\n1,2,mg/dL,20,0\n2,30,mg/L,30,0\n",
			mapping: "columns: {crp: {" + settings + "}}",
			rows:    []string{"1 20 0", "2 30 0"},
			issues:  []string{issue + " crp 1"},
		}
	}
	runReadCases(t, map[string]readCase{
		"stem and header":      newCase("crp_original,crp_unit,crp_value (mg/L)", "source: crp_value", "ignored_unit"),
		"stem and setting":     newCase("crp,crp_unit,crp_numeric", "source: crp_numeric, unit: mg/L", "ignored_unit"),
		"stem":                 newCase("original_crp,crp_unit,crp_value", "source: crp_value", "undeclared_unit"),
		"column's name":        newCase("original_crp,crp_unit,crp_si", "source: crp_si", "undeclared_unit"),
		"unrelated first name": newCase("entered,crp_unit,converted", "source: converted", "undeclared_unit"),
		"original is last": {
			content: "id,crp_si,crp_unit,crp_entered,y\n1,20,mg/dL,2,0\n", mapping: "columns: {crp: {source: crp_si}}",
			rows: []string{"1 20 0"}, issues: []string{"undeclared_unit crp 1"},
		},
		"stem after the value, with a setting for blank cells": {
			content: "id,crp_value,crp_unit,crp_date,y\n1,2,mg/dL,,0\n2,30,,,0\n",
			mapping: "columns: {crp: {source: crp_value, unit: mg/L}}",
			rows:    []string{"1 2 0", "2 30 0"}, issues: []string{"undeclared_unit crp 1"},
		},
		"unit_source": {
			content: "id,crp_si,crp_unit,crp_entered,y\n1,20,mg/dL,2,0\n",
			mapping: "columns: {crp: {source: crp_entered, unit_source: crp_unit}}", rows: []string{"1 20 0"},
		},
	})
}

func TestImpliedUnitFieldDoesNotSilentlyOverrideDeclaredUnit(t *testing.T) {
	const (
		omop   = "id,y,code,value_as_number,unit_concept_id,unit_source_value\n1,0,C,20,8751,mg/dL\n2,0,C,30,8751,mg/L\n"
		paired = "id,y,code,value,unit,value_si,unit_si\n1,0,C,2,mg/dL,20,mg/L\n2,0,C,30,mg/L,30,mg/L\n"
	)
	formatLong := func(layout, settings string) string {
		return "long: {code: code, " + layout + "}\ncolumns: {crp: {codes: C, " + settings + "}}"
	}
	newAmbiguousCase := func(content, mapping string) readCase {
		return readCase{
			content: content,
			mapping: mapping,
			rows:    []string{"1 _ 0", "2 30 0"},
			issues:  []string{"ambiguous_unit crp 1"},
		}
	}
	converted := []string{"1 20 0", "2 30 0"}
	overridden := []string{"overridden_unit crp 1"}
	runReadCases(t, map[string]readCase{
		"OMOP":                    newAmbiguousCase(omop, formatLong("value: value_as_number", "unit: mg/L")),
		"two results":             newAmbiguousCase(paired, formatLong("value: value_si", "unit: mg/L")),
		"two results, undeclared": newAmbiguousCase(paired, formatLong("value: value_si", "")),
		"header":                  newAmbiguousCase("id,y,crp (mg/L),crp_unit\n1,0,20,mg/dL\n2,0,30,mg/L\n", ""),
		"setting and another field": newAmbiguousCase("id,y,crp,crp_original,crp_unit\n1,0,20,2,mg/dL\n2,0,30,30,\n",
			"columns: {crp: {unit: mg/L}}"),
		"named field": {content: paired, mapping: formatLong("value: value_si, unit: unit_si", ""), rows: converted},
		"OMOP, undeclared": {
			content: omop, mapping: formatLong("value: value_as_number", ""), rows: []string{"1 200 0", "2 30 0"},
		},
		"another field, undeclared": {
			content: "id,y,crp,crp_flag,crp_unit\n1,0,2,H,mg/dL\n2,0,30,,\n",
			rows:    converted,
		},
		"adjacent field": {
			content: paired, mapping: formatLong("value: value", "unit: mg/L"), rows: converted, issues: overridden,
		},
		"only result": {
			content: "id,y,code,unit,value\n1,0,C,mg/dL,2\n2,0,C,,30\n",
			mapping: formatLong("value: value", "unit: mg/L"),
			rows:    converted,
			issues:  overridden,
		},
	})
}

func TestUnitInDoubtCountsAsMisread(t *testing.T) {
	const content = "id,crp_si,crp_unit,y\n1,20,mg/dL,0\n1,20,mg/dL,0\n2,30,mg/L,0\n"
	for settings, expected := range map[string]int{"": 1, "unit: mg/L": 0} {
		mapping := "columns: {crp: {source: crp_si, " + settings + "}}"
		_, report, err := fixture{schema: newValueSchema("mg/L"), content: content, mapping: mapping}.readInput(t)
		require.NoError(t, err)
		require.Equal(t, expected, report.Losses.Columns[0].MisreadCount, settings)
	}
}

func TestWardDoesNotOverrideDeclaredUnit(t *testing.T) {
	const records = "1,30,DAY,0\n2,30,Day,0\n3,30,CC/ICU,0\n4,30,L/D,0\n5,30,ICU,0\n"
	rows := []string{"1 30 0", "2 30 0", "3 30 0", "4 30 0", "5 30 0"}
	ignored := []string{"ignored_unit crp 4"}
	runReadCases(t, map[string]readCase{
		"header": {unit: "h", content: "id,crp (h),Unit,y\n" + records, rows: rows, issues: ignored},
		"setting": {
			unit: "h", content: "id,crp,Unit,y\n" + records + "6,2,days,0\n", mapping: "columns: {crp: {unit: h}}",
			rows: append(rows, "6 48 0"), issues: append(ignored, "overridden_unit crp 1"),
		},
	})
}

func TestCellOfAPatientIsNoRowOfUnits(t *testing.T) {
	runReadCases(t, map[string]readCase{
		"beside a label": {
			unit: "h", content: "id,crp,y\n1,D,0\n2,s/d,0\n",
			rows: []string{"1 _ 0", "2 _ 0"}, issues: []string{"unreadable_number crp 2"},
		},
		"below other patients": {
			content: "id,crp,y\n1,5,0\n2,s/d,\n",
			rows:    []string{"1 5 0"}, issues: []string{"unreadable_number crp 1", "no_label y 1"},
		},
		"third header line": {
			content: "id,crp,y\nPatient,Protein,\ntext,mg/dL,\n1,5,0\n",
			rows:    []string{"1 5 0"}, issues: []string{"unreadable_number crp 1", "unit_row crp 1", "no_label y 2"},
		},
		"header of an appended export": {
			content: "id,crp,y\n1,5,0\n,mg/dL,\n",
			rows:    []string{"1 5 0"}, issues: []string{"unit_row crp 1", "no_patient_id id 1"},
		},
	})
}

func TestDirectoryNamesTheFilesThatMayBeCopies(t *testing.T) {
	files := map[string]string{}
	for _, path := range []string{
		"t/a.parquet", "t/a_copy", "t/a.parquet.bak", "t/saved/b", "t/000000_0", "u/a", "u/a2", "u/a_copy", "u/b",
	} {
		files[path] = encodeParquet(t, partRow{1, 60, nil})
	}
	writeFiles(t, files)
	require.Equal(t, []string{"t/000000_0", "t/a.parquet", "u/a", "u/a2", "u/b"}, ExpandPatterns([]string{"t", "u"}))
	var report Report
	report.AddUnreadFiles([]string{"t", "t/saved/b"}, []Join{{File: "u"}})
	require.Len(t, report.Issues, 1)
	require.Equal(t, IssueUnreadFile, report.Issues[0].Kind)
	require.Equal(t, []string{"t/a_copy", "u/a_copy"}, report.Issues[0].Examples)
}

// encodeStoredSheet returns a workbook that asks to be recalculated, with the header id, raw, crp, y and the XML of
// rows and of the elements that follow them.
func encodeStoredSheet(t *testing.T, rows, trailer string) string {
	return encodeEditedWorkbook(t, func(workbook *excelize.File) {
		require.NoError(t, workbook.SetCalcProps(&excelize.CalcPropsOptions{FullCalcOnLoad: new(true)}))
		workbook.Sheet.Delete("xl/worksheets/sheet2.xml")
		workbook.Pkg.Store("xl/worksheets/sheet2.xml", []byte(
			`<worksheet xmlns="http://schemas.openxmlformats.org/spreadsheetml/2006/main"><sheetData><row r="1">`+
				`<c><v>id</v></c><c><v>raw</v></c><c><v>crp</v></c><c><v>y</v></c></row>`+
				rows+"</sheetData>"+trailer+"</worksheet>"))
	})
}

// formatFormulaRow returns the row of the patient whose ID is line. result is the XML of the stored result.
func formatFormulaRow(line int, raw, resultType, formula, result string) string {
	return fmt.Sprintf(`<row r="%[1]d"><c r="A%[1]d"><v>%[1]d</v></c><c r="B%[1]d"><v>%s</v></c>`+
		`<c r="C%[1]d" t="%[3]s"><f>%s</f>%s</c><c r="D%[1]d"><v>0</v></c></row>`, line, raw, resultType, formula, result)
}

func TestStoredEmptyResultIsMissing(t *testing.T) {
	rows := formatFormulaRow(2, "", "str", `IF(B2="","",B2*10)`, "<v></v>") +
		formatFormulaRow(3, "", "n", `IF(B3="","",B3*10)`, "<v></v>") +
		formatFormulaRow(4, "", "str", `IFERROR(VLOOKUP(A4,Other!A:B,2,0),"")`, "<v/>") +
		formatFormulaRow(5, "2", "str", `IF(B5="","",B5*10)`, "<v></v>") +
		formatFormulaRow(6, "2", "n", `IF(B6="","",B6*10)`, "<v></v>") +
		formatFormulaRow(7, "", "str", `IFERROR(VLOOKUP(A7,Other!A:B,2,0),"")`, "") +
		formatFormulaRow(8, "", "n", `IF(B8&lt;&gt;"",B8*10,"")`, "<v>0</v>")
	fixture{schema: newValueSchema(""), name: "input.xlsx", content: encodeStoredSheet(t, rows, "")}.requireResult(t,
		[]string{"2 _ 0", "3 _ 0", "4 _ 0", "5 _ 0", "6 _ 0", "7 _ 0", "8 _ 0"},
		"uncalculated_formula 4", "unreadable_number crp 4")
}

// excelize searches every merged range for each cell that it reads, and returns the range's first cell.
func TestCalculationIgnoresMergedRanges(t *testing.T) {
	rows := formatFormulaRow(2, "5", "n", "B2", "<v>5</v>") + formatFormulaRow(3, "", "n", "B3*2", "<v>0</v>")
	content := encodeStoredSheet(t, rows, `<mergeCells count="1"><mergeCell ref="B2:B3"/></mergeCells>`)
	fixture{
		schema:  newValueSchema(""),
		name:    "input.xlsx",
		content: content,
	}.requireResult(
		t,
		[]string{"2 5 0", "3 0 0"},
	)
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

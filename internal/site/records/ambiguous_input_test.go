package records

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/xuri/excelize/v2"

	"cirrus.example/cirrus/test/knownissue"
)

func TestDeclaredUnitIsNotOverriddenByGuess(t *testing.T) {
	ignored := []string{"ignored_unit crp 1"}
	runReadCases(t, map[string]readCase{
		"unit field of the original result": {
			content: "id,crp_value,crp_unit,crp_si (mg/L),y\n1,2,mg/dL,20,0\n",
			mapping: "columns: {crp: {source: crp_si, unit: mg/L}}", rows: []string{"1 20 0"}, issues: ignored,
		},
		"qualifiers of another result without a declared unit": {
			content: "id,crp_day1,crp_operator,crp_unit,crp_day2,y\n1,2,<,mg/dL,20,0\n2,2,,mg/L,20,0\n",
			mapping: "columns: {crp: {source: crp_day2}}", rows: []string{"1 20 0", "2 20 0"},
			issues: []string{"undeclared_unit crp 1"},
		},
		"qualifiers that follow the source": {
			content: "id,crp_day1,crp_operator,crp_unit,crp_day2,y\n1,2,<,mg/dL,20,0\n",
			mapping: "columns: {crp: {source: crp_day1}}", rows: []string{"1 1 0"},
			issues: []string{"censored crp 1", "undeclared_unit crp 1"},
		},
		"unit field of the source's stem": {
			content: "id,crp,crp_unit,crp_value (mg/L),y\n1,2,mg/dL,20,0\n",
			mapping: "columns: {crp: {source: crp_value}}", rows: []string{"1 20 0"}, issues: ignored,
		},
		"own unit field with the unit setting": {
			content: "id,crp_value,flag,crp_unit,y\n1,2,H,mg/dL,0\n",
			mapping: "columns: {crp: {source: crp_value, unit: mg/L}}", rows: []string{"1 20 0"},
			issues: []string{"overridden_unit crp 1"},
		},
		"header without a known conversion": {
			content: "id,crp (mg/100mL),y\n1,2,0\n",
			mapping: "columns: {crp: {unit: mg/dL}}", rows: []string{"1 20 0"}, issues: ignored,
		},
		"wrong header": {
			content: "id,crp (mg/L),y\n1,2,0\n", mapping: "columns: {crp: {unit: mg/dL}}",
			rows: []string{"1 20 0"}, issues: []string{"conflicting_unit crp 1"},
		},
		"wrong header with a factor": {
			content: "id,crp (mg/L),y\n1,2,0\n",
			mapping: "columns: {crp: {factors: {mg/L: 10}}}",
			rows:    []string{"1 20 0"},
		},
		"wards": {
			unit: "Cel", content: "id,crp (°C),Unit,y\n1,37,F,0\n2,37,L/D,0\n3,37,B,0\n4,98.6,°F,0\n",
			rows:   []string{"1 37 0", "2 37 0", "3 37 0", "4 99 0"},
			issues: []string{"ignored_unit crp 2", "undeclared_unit crp 1"},
		},
	})
}

const initialsContent = "id,crp,crp_operator,y\n1,5,JS,0\n2,5,m.k.,0\n"

func TestStaffInitialsKeepTheValue(t *testing.T) {
	runReadCases(t, map[string]readCase{
		"initials": {
			content: initialsContent,
			rows:    []string{"1 5 0", "2 5 0"},
			issues:  []string{"staff_initials crp 2"},
		},
		"initials and a comparator": {
			content: initialsContent + "3,5,LT,0\n", rows: []string{"1 5 0", "2 5 0", "3 4 0"},
			issues: []string{"staff_initials crp 2", "ambiguous_comparator crp 1", "censored crp 1"},
		},
		"field named comparator": {
			content: "id,crp,crp_comparator,y\n1,5,JS,0\n",
			rows:    []string{"1 _ 0"},
			issues:  []string{"unknown_comparator crp 1"},
		},
	})
}

func TestDirectoryOmitsBackupsAndTemporaryPartitions(t *testing.T) {
	parts := []string{"t/x=1/0.parquet", "t/x=1/000000_0", "t/x=1/000000_0_copy_1", "t/x=1/1.parquet.snappy"}
	files := map[string]string{}
	for _, path := range append(strings.Fields("t/x=1/0.parquet.backup t/x=1/0.parquet.20240301 t/x=1/0.parquet.~1~ "+
		"t/x=1/2.parquet_old t/x=1/0.bak2 t/x=1/000000_0.backup t/x=1/000000_0~ t/x=1/000000_0_old "+
		"t/_tmp.x=1/0.parquet t/_old_x=1/0.parquet t/x=1/_tmp.z=1/0.parquet"), parts...) {
		files[path] = encodeParquet(t, partRow{1, 60, nil})
	}
	writeFiles(t, files)
	require.ElementsMatch(t, parts, ExpandPatterns([]string{"t"}))
}

func TestParquetPartWithListColumnIsSkipped(t *testing.T) {
	type row[Value any] struct {
		ID, Y int
		CRP   Value
	}
	writeFiles(t, map[string]string{
		"a.parquet": encodeParquet(
			t,
			row[int]{1, 0, 5},
		),
		"b.parquet": encodeParquet(t, row[[]int32]{2, 0, []int32{55}}),
	})
	data, report, err := ReadUsableFiles(newValueSchema(""), []string{"a.parquet", "b.parquet"}, Options{})
	require.NoError(t, err)
	require.Equal(t, []string{"1 5 0"}, formatRows(data))
	require.Equal(t, 1, report.Losses.SkippedPatientCount)
}

func TestJoinSuppliesThePatientsOfASkippedFile(t *testing.T) {
	writeFiles(t, map[string]string{
		"a.csv": "visit,crp\nv1,5\n", "b.csv": "visit\nv2\nv3\n", "visits.csv": "visit,id,y\nv1,1,0\nv2,2,0\nv3,2,0\n",
	})
	mapping := Mapping{Joins: []Join{{File: "visits.csv", Key: "visit"}}}
	data, report, err := ReadUsableFiles(newValueSchema(""), []string{"a.csv", "b.csv"}, Options{mapping})
	require.NoError(t, err)
	require.Equal(t, []string{"1 5 0"}, formatRows(data))
	require.Equal(t, 1, report.Losses.SkippedPatientCount)
}

func newStrayQuoteFixture(lineCount int, closingLine string) fixture {
	return fixture{content: noteHeader + "1,60,1,F,0,\"\n" + strings.Repeat("2,70,2,M,1,x\n", lineCount) + closingLine}
}

func TestRecordsInsideADroppedRecordAreCounted(t *testing.T) {
	newStrayQuoteFixture(100_000, `3,80,3,M,1,"`).requireResult(t, nil, "malformed_record 1", "quoted_records 100000")
	newStrayQuoteFixture(3, `3,80,3,M,",x`).requireResult(t, nil, "malformed_record 1", "quoted_records 3")
}

func TestCopyWithOtherSpellingSupersedes(t *testing.T) {
	addedCoding := strings.Replace(formatResult("1", "a", "final", `"valueInteger":5`),
		`{"code":"C"}`, `{"code":"1988-5"},{"code":"C"}`, 1)
	newResultFixture(formatResult("1", "a", "final", `"valueInteger":200`)+addedCoding+
		formatResult("Patient/007", "b", "final", `"valueInteger":200,"meta":{"versionId":"1"}`)+
		formatResult("Patient/7", "b", "final", `"valueInteger":5,"meta":{"versionId":"2"}`),
	).requireResult(t, []string{"1 5 0", "7 5 0"}, "unordered_revision 1", "unmapped_code code 1", "unknown_category y 1")
}

// formatPatientBundle returns a Bundle of a Patient with further JSON members, and of one of its results.
func formatPatientBundle(uuid, members string) string {
	observation := strings.TrimSpace(formatResult("urn:uuid:"+uuid, "", "final", `"valueInteger":5`))
	return fmt.Sprintf(`{"resourceType":"Bundle","entry":[{"fullUrl":"urn:uuid:%s","resource":`+
		`{"resourceType":"Patient",%s}},{"resource":%s}]}`+"\n", uuid, members, observation)
}

func TestBundlesNeitherMergeNorSplitPatientsSilently(t *testing.T) {
	formatPair := func(members string) string {
		return formatPatientBundle("u1", fmt.Sprintf(members, 1)) + formatPatientBundle("u2", fmt.Sprintf(members, 2))
	}
	const varying = `{"system":"s","value":"%d"}]`
	conflict := []string{"conflicting_identity 1"}
	laterResult := formatResult("urn:uuid:u1", "", "final", `"valueInteger":5`)
	for name, test := range map[string]readCase{
		"template id": {content: formatPair(`"id":"patient","identifier":[` + varying), rows: []string{"s|1 5 0", "s|2 5 0"}},
		"placeholder SSN": {
			content: formatPair(`"identifier":[{"system":"http://hl7.org/fhir/sid/us-ssn","value":"999-99-9999"},` + varying),
			rows:    []string{"s|1 5 0", "s|2 5 0"},
		},
		"shared id": {content: formatPair(`"id":"1","identifier":[` + varying), rows: []string{"1 5 0"}, issues: conflict},
		"shared first identifier": {
			content: formatPair(`"identifier":[{"system":"n","value":"0"},` + varying),
			rows:    []string{"u1 5 0", "u2 5 0"}, issues: []string{"shared_identifier 1"},
		},
		"id and one equal identifier": {
			content: formatPair(`"id":"1","identifier":[{"system":"n","value":"7"},` + varying), rows: []string{"1 5 0"},
		},
		"medical record number and visit number": {
			content: formatPair(`"identifier":[{"type":{"coding":[{"code":"MR"}]},"system":"n","value":"7"},` + varying),
			rows:    []string{"n|7 5 0"},
		},
		"URN outside its Bundle": {
			content: formatPatientBundle("u1", `"id":"1"`) + laterResult, rows: []string{"1 5 0", "u1 5 0"}, issues: conflict,
		},
		"URN that is the id": {content: formatPatientBundle("u1", `"id":"u1"`) + laterResult, rows: []string{"u1 5 0"}},
	} {
		t.Run(name, func(t *testing.T) {
			patientEntries := fmt.Sprint("ignored_resource ", strings.Count(test.content, `"Patient"`))
			newResultFixture(test.content).requireResult(t, test.rows, append(test.issues, patientEntries)...)
		})
	}
}

func TestPatientIDsThatDifferByAPeriodNeedTheDecimalMark(t *testing.T) {
	const content = "id,crp,y\n1.001,5,0\n1001,6,0\n1.002,7,0\n"
	runReadCases(t, map[string]readCase{
		"undeclared": {
			content: content,
			rows:    []string{"1001 5 0", "1001 6 0", "1002 7 0"},
			issues:  []string{"ambiguous_patient_id 1"},
		},
		"declared": {content: content, mapping: `decimal: "."`, rows: []string{"1.001 5 0", "1001 6 0", "1.002 7 0"}},
	})
}

func TestStoredZeroIsUsedIfItsRowConfirmsIt(t *testing.T) {
	content := encodeEditedWorkbook(t, func(workbook *excelize.File) {
		require.NoError(t, workbook.SetCalcProps(&excelize.CalcPropsOptions{FullCalcOnLoad: new(true)}))
		sheet := `<worksheet xmlns="http://schemas.openxmlformats.org/spreadsheetml/2006/main"><sheetData>` +
			`<row r="1"><c><v>id</v></c><c><v>crp</v></c><c><v>y</v></c></row>`
		for index, formula := range []string{"IF(B2&gt;9,1,0)", "IF(B3&gt;1,1,0)", "B2-5", "C5", "SUM(A6:B6)-10"} {
			sheet += fmt.Sprintf(`<row r="%[1]d"><c r="A%[1]d"><v>%[2]d</v></c><c r="B%[1]d"><v>5</v></c>`+
				`<c r="C%[1]d"><f>%[3]s</f><v>0</v></c></row>`, index+2, index+1, formula)
		}
		workbook.Sheet.Delete("xl/worksheets/sheet2.xml")
		workbook.Pkg.Store("xl/worksheets/sheet2.xml", []byte(sheet+"</sheetData></worksheet>"))
	})
	fixture{schema: newValueSchema(""), name: "input.xlsx", content: content}.
		requireResult(t, []string{"1 5 0", "5 5 0"}, "uncalculated_formula 3", "unknown_category y 3", "no_label y 3")
}

// Each export has a second valid reading, and only other patients' records could select between the two.
func TestAmbiguousExportKeepsEveryRow(t *testing.T) {
	for name, test := range map[string]struct {
		input       fixture
		expectedRow string
	}{
		"two stray quotes": {newStrayQuoteFixture(1, `3,80,3,M,1,"`), "2 70 2 M 1"},
		"initials LT":      {fixture{schema: newValueSchema(""), content: initialsContent + "3,5,LT,0\n"}, "3 5 0"},
		"period in an ID":  {fixture{schema: newValueSchema(""), content: "id,crp,y\n1.001,5,0\n1001,6,0\n"}, "1.001 5 0"},
		"unit field of either result": {fixture{
			schema: newValueSchema("mg/L"), content: "id,crp_day1,crp_unit,crp_day2,y\n1,2,mg/dL,3,0\n",
			mapping: "columns: {crp: {source: crp_day1}}",
		}, "1 20 0"},
		"unit setting meant for another file": {fixture{
			schema: newValueSchema("mg/L"), content: "id,crp (mg/dL),y\n1,2,0\n", mapping: "columns: {crp: {unit: mg/L}}",
		}, "1 20 0"},
		"URN outside its Bundle": {
			newResultFixture(formatResult("urn:uuid:u", "", "final", `"valueInteger":9`) + formatPatientBundle("u", `"id":"1"`)),
			"1 9 0",
		},
		"visit of two patients": {fixture{
			schema: newValueSchema(""), content: "visit,crp,y\nv1,5,0\n", mapping: "joins: [{file: visits.csv, key: visit}]",
			otherFiles: map[string]string{"visits.csv": "visit,id\nv1,1\nv1,9\n"},
		}, "1 5 0"},
	} {
		t.Run(name, func(t *testing.T) {
			data, _, err := test.input.readInput(t)
			require.NoError(t, err)
			knownissue.ExpectFailure(
				t,
				func(t require.TestingT) { require.Contains(t, formatRows(data), test.expectedRow) },
			)
		})
	}
}

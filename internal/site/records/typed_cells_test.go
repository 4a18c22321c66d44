package records

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/xuri/excelize/v2"

	"cirrus.example/cirrus/internal/format/schema"
)

func TestClassIndexesUnderAMapping(t *testing.T) {
	const ambiguousKey = "ambiguous_class_index label 1"
	unknownLabel := []string{"unknown_category label 1", "no_label label 1"}
	for _, test := range []struct {
		classes, mapping, expected string
		issues                     []string
	}{
		{"x, y", `columns: {label: {values: {2: y}}}`, "x y y", nil},
		{"x, y", `columns: {label: {values: {1: x, 2: y}}}`, "x y", unknownLabel},
		{"x, y", `columns: {label: {values: {0.0: y, 1.0: x, 2.0: x}}}`, "y x x", nil},
		{"x, y", `missing: [0, 2]`, "x y", []string{"no_label label 1"}},
		{"x, y", `columns: {label: {missing: 0, values: {2: x}}}`, "y x", []string{"no_label label 1"}},
		{"x, y", `columns: {label: {values: {x: y, y: x}}}`, "y x", unknownLabel},
		{"x, y", `columns: {label: {values: {"TRUE": x, "01": x}}}`, "x y", unknownLabel},
		{"'1', '2'", `{}`, "1 2", unknownLabel},
		{"'1', '2'", `columns: {label: {values: {2: 1}}}`, "1 1", unknownLabel},
		{"'1', '2'", `columns: {label: {values: {1: 2, 2: 1}}}`, "2 1", append([]string{ambiguousKey}, unknownLabel...)},
		{"'1', '0'", `columns: {label: {values: {0.0: 0, 1.0: 1}}}`, "0 1", unknownLabel},
		{"'0', '1'", `columns: {label: {values: {0: 1, 1: 0}}}`, "1 0", unknownLabel},
		{"'1', '2'", `columns: {label: {values: {1.0: 1, 2.0: 2}, default: 2}}`, "2 1 2", unknownLabel[:1]},
		{"'1', '2', '3'", `columns: {label: {values: {2: 1}, default: 1}}`, "1 1 3", []string{ambiguousKey}},
		{"'1', '2', '3'", `columns: {label: {missing: 1}}`, "2 3", []string{ambiguousKey, "no_label label 1"}},
		{"'1', '2', '3'", `columns: {label: {values: {0: 1, 1: 2, 2: 3}}}`, "1 2 3", nil},
		{"'1', '2', '3'", `columns: {label: {values: {0: 3, 1: 2, 2: 1}}}`, "3 2 1", nil},
	} {
		t.Run(test.classes+" "+test.mapping, func(t *testing.T) {
			input := newNumPyFixture(t, imagesArray, encodeArray("|u1", "3,", "\x00\x01\x02"), idsArray)
			input.mapping = test.mapping
			input.schema = schema.MustParse(`{name: scans, kind: scan, one_row_per_patient: true, label: label,
				columns: [{name: image, type: image, height: 28, width: 28},
				{name: label, type: category, values: [` + test.classes + `]}]}`)
			var expected []string
			for label := range strings.FieldsSeq(test.expected) {
				expected = append(expected, "65 "+label)
			}
			input.requireResult(t, expected, test.issues...)
		})
	}
}

func TestNumPyBooleansFollowTheMappedValues(t *testing.T) {
	input := newNumPyFixture(t, imagesArray, encodeArray("|b1", "3,", "\x00\x01\x01"), idsArray)
	input.requireResult(t, []string{"a 65 normal", "b 65 pneumonia", "a 65 pneumonia"})
	for _, values := range []string{"{False: pneumonia, True: normal}", "{0: pneumonia, 1: normal}"} {
		input.mapping = "columns: {label: {values: " + values + "}}"
		input.requireResult(t, []string{"a 65 pneumonia", "b 65 normal", "a 65 normal"})
	}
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

func TestParquetAndFHIRBooleansFollowTheMappedValues(t *testing.T) {
	type row struct {
		X bool
		Y string
	}
	input := newColumnFixture(`type: category, values: ["0", "1"]`, `columns: {x: {values: {TRUE: 0, FALSE: 1}}}`)
	input.content = encodeParquet(t, row{true, "a"}, row{false, "a"})
	input.requireResult(t, listRows("0 1"))

	input = newResultFixture(formatResult("1", "a", "final", `"valueBoolean":true`))
	input.mapping = `columns: {crp: {codes: C, values: {TRUE: 5}}, y: {codes: C, values: {TRUE: 0}}}`
	input.requireResult(t, []string{"1 5 0"})
}

func TestSourceSelectsADefaultArrayOnlyIfUnambiguous(t *testing.T) {
	const join = "joins: [{file: other.csv, key: id}]\n"
	for _, test := range []struct{ mapping, joinedField, expectedLabel string }{
		{"columns: {image: {source: path}, label: {source: finding}}", "", "normal"},
		{join, "label", "normal"},
		{join, "image", "normal"},
		{join + "columns: {label: {source: label}}", "ward", "normal"},
		{join + "patient_id: mrn\ncolumns: {label: {source: finding}}", "mrn", "normal"},
		{join + "columns: {label: {source: label}}", "label", "pneumonia"},
		{join + "columns: {label: {source: finding}}", "final_finding", ""},
		{join + "columns: {image: {source: path}}", "cropped_path", ""},
	} {
		input := newNumPyFixture(t, imagesArray, encodeArray("|u1", "3,", "\x00\x00\x00"), idsArray)
		input.mapping = test.mapping
		input.otherFiles = map[string]string{"other.csv": "id," + test.joinedField + "\na,pneumonia\nb,normal\n"}
		data, _, err := input.readInput(t)
		if test.expectedLabel == "" {
			require.ErrorContains(t, err, "and its joins", test)
		} else {
			require.NoError(t, err, test)
			require.Contains(t, formatRows(data)[0], "65 "+test.expectedLabel, test)
		}
	}
}

func TestNumPyFileWithoutTheSourceArrayIsSkipped(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "ward=1")
	require.NoError(t, os.Mkdir(directory, 0o700))
	var paths []string
	for _, name := range []string{"y_test", "labels", "others"} {
		content := newNumPyFixture(t, imagesArray, labelsArray, idsArray).content
		path := filepath.Join(directory, name+".npz")
		require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(content, "labels", name)), 0o600))
		paths = append(paths, path)
	}
	options := Options{Mapping: Mapping{Columns: map[string]ColumnMapping{"label": {Source: "y_test"}}}}
	_, _, err := ReadFiles(scanSchema, paths[:2], options)
	require.ErrorContains(t, err, "y_test")
	data, report, err := ReadUsableFiles(scanSchema, paths, options)
	require.NoError(t, err)
	require.Len(t, formatRows(data), 2)
	require.Equal(t, 2, report.Losses.SkippedPatientCount)

	options.Mapping.Columns["label"] = ColumnMapping{Source: "ward", Values: map[string]string{"1": "normal"}}
	data, _, err = Read(scanSchema, paths[1], options)
	require.NoError(t, err)
	require.Equal(t, []string{"a 65 normal", "b 65 normal", "a 65 normal"}, formatRows(data))
}

func TestMappedBooleanWordsIgnoreCase(t *testing.T) {
	const definition = `type: category, values: ["0", "1"]`
	newColumnFixture(definition, `columns: {x: {values: {Yes: 0, No: 1}}}`, "Yes", "yes", "YES", "no").
		requireResult(t, listRows("0 0 0 1"))
	newColumnFixture(definition, `columns: {x: {values: {TRUE: 0, true: 1}}}`, "TRUE", "true").
		requireResult(t, listRows("0 1"))
	newColumnFixture(`type: category, values: ["no", "yes"]`, `columns: {x: {values: {NO: yes}}}`, "NO", "no").
		requireResult(t, listRows("yes no"))
}

func TestConfirmedFalseFormulaFollowsTheMappedValues(t *testing.T) {
	workbook, err := excelize.OpenReader(strings.NewReader(encodeWorkbook(t, []any{"y", "x"}, []any{"a", 0})))
	require.NoError(t, err)
	require.NoError(t, workbook.SetCellFormula("Sheet1", "B2", "1>2"))
	require.NoError(t, workbook.SetCalcProps(&excelize.CalcPropsOptions{FullCalcOnLoad: new(true)}))
	content, err := workbook.WriteToBuffer()
	require.NoError(t, err)
	input := newColumnFixture("type: integer, min: 0, max: 9", `columns: {x: {values: {FALSE: 6}}}`)
	input.name, input.content = "input.xlsx", content.String()
	input.requireResult(t, listRows("6"))
}

// See journal/bugs/input/npz-labels-ignore-values.md.
func TestNumPyLabelsFollowTheMappedValues(t *testing.T) {
	input := newNumPyFixture(t, imagesArray, encodeArray("|S1", "3,", "011"), idsArray)
	input.mapping = `columns: {label: {values: {"0": pneumonia, "1": normal}}}`
	expected := []string{"a 65 pneumonia", "b 65 normal", "a 65 normal"}
	input.requireResult(t, expected)

	input.content = newNumPyFixture(t, imagesArray, encodeArray("|u1", "3,", "\x00\x01\x01"), idsArray).content
	input.requireResult(t, expected)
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

// See journal/bugs/input/npz-source-falls-back-to-labels.md.
func TestJoinedFileSuppliesTheLabelOfANumPyFile(t *testing.T) {
	input := fixture{
		schema: scanSchema, mapping: "{joins: [{file: final.csv, key: id}], columns: {label: {source: diagnosis}}}",
		otherFiles: map[string]string{"final.csv": "id,diagnosis\na,pneumonia\nb,normal\n"},
	}
	type row struct{ ID, Image, Labels string }
	pixels := strings.Repeat("A", 784)
	input.content = encodeParquet(t, row{"a", pixels, "0"}, row{"b", pixels, "0"}, row{"a", pixels, "0"})
	expected := []string{"a 65 pneumonia", "b 65 normal", "a 65 pneumonia"}
	input.requireResult(t, expected)

	input.name = "input.npz"
	input.content = newNumPyFixture(t, imagesArray, encodeArray("|u1", "3,", "\x00\x00\x00"), idsArray).content
	input.requireResult(t, expected)
}

// See journal/bugs/input/postgresql-booleans-ignore-values.md.
func TestPostgreSQLBooleansFollowTheMappedValues(t *testing.T) {
	const definition, mapping = `type: category, values: ["0", "1"]`, `columns: {x: {values: {TRUE: 0, FALSE: 1}}}`
	newColumnFixture(definition, mapping, "true", "false").requireResult(t, listRows("0 1"))

	rows, _ := readFormattedRows(t, newColumnFixture(definition, mapping, "t", "f"))
	require.Equal(t, listRows("0 1"), rows)
}

// See journal/bugs/input/npz-identity-values-shift-labels.md.
func TestIdentityValuesKeepClassIndexesOrAreRefused(t *testing.T) {
	input := newNumPyFixture(t, imagesArray, encodeArray("|u1", "3,", "\x01\x01\x02"), idsArray)
	input.schema = schema.MustParse(`{name: scans, kind: scan, one_row_per_patient: true, label: label,
		columns: [{name: image, type: image, height: 28, width: 28},
		{name: label, type: category, values: ["1", "2", "3"]}]}`)
	expected := []string{"65 2", "65 2", "65 3"}
	input.requireResult(t, expected)

	input.mapping = `columns: {label: {values: {"1": "1", "2": "2", "3": "3", "3a": "3"}}}`
	input.requireResult(t, expected, "ambiguous_class_index label 1")
}

// See journal/bugs/input/npz-refused-by-one-joined-file.md.
func TestUnusedFieldOfOnePatientDoesNotRefuseANumPyFile(t *testing.T) {
	readInput := func(latePatientFile string) error {
		input := newNumPyFixture(t, imagesArray, labelsArray, idsArray)
		input.mapping = "{patient_id: mrn, joins: [{file: 'ids_*.csv', key: id}], columns: {image: {source: path}}}"
		input.otherFiles = map[string]string{"ids_1.csv": "id,mrn\na,1\n", latePatientFile: "id,mrn,comment\nb,2,x\n"}
		_, _, err := input.readInput(t)
		return err
	}
	require.NoError(t, readInput("ids_2.csv"))

	err := readInput("ids_0.csv")
	require.NoError(t, err)
}

// See journal/bugs/input/npz-source-case-refused.md.
func TestSourceMatchesTheColumnNameInAnyCase(t *testing.T) {
	readInput := func(sourceName string) error {
		input := newNumPyFixture(t, imagesArray, labelsArray, idsArray)
		input.mapping = "{joins: [{file: other.csv, key: id}], columns: {label: {source: " + sourceName + "}}}"
		input.otherFiles = map[string]string{"other.csv": "id,ward\na,1\nb,2\n"}
		_, _, err := input.readInput(t)
		return err
	}
	require.NoError(t, readInput("label"))

	err := readInput("Label")
	require.NoError(t, err)
}

// See journal/bugs/input/npz-booleans-merge-classes.md.
func TestMappedBooleanOverridesTheClassOrder(t *testing.T) {
	input := newNumPyFixture(t, imagesArray, encodeArray("|b1", "3,", "\x00\x01\x01"), idsArray)
	input.mapping = "columns: {label: {values: {1: normal}, default: pneumonia}}"
	expected := []string{"a 65 pneumonia", "b 65 normal", "a 65 normal"}
	input.requireResult(t, expected, "unknown_category label 1")

	input.mapping = "columns: {label: {values: {TRUE: normal}, default: pneumonia}}"
	rows, _ := readFormattedRows(t, input)
	require.Equal(t, expected, rows)
}

func TestAmbiguousKeyIsRefusedOnlyForClassIndexes(t *testing.T) {
	for classes, values := range map[string]string{
		"'1', '0'":      "{0: 0, 1: 1}",
		"'1', '2', '3'": "{0: 1, 1: 1, 2: 2, 3: 3}",
	} {
		input := newNumPyFixture(t, imagesArray, encodeArray("|S1", "3,", "111"), idsArray)
		input.mapping = "columns: {label: {values: " + values + "}}"
		input.schema = schema.MustParse(`{name: scans, kind: scan, one_row_per_patient: true, label: label,
			columns: [{name: image, type: image, height: 28, width: 28},
			{name: label, type: category, values: [` + classes + `]}]}`)
		input.requireResult(t, []string{"65 1", "65 1", "65 1"})

		input.content = newNumPyFixture(t, imagesArray, encodeArray("|u1", "3,", "\x00\x00\x00"), idsArray).content
		_, _, err := input.readInput(t)
		require.ErrorContains(t, err, "is both a class and the index of class")
	}
}

func TestMappedLettersTakePrecedenceOverPostgreSQLBooleans(t *testing.T) {
	for _, test := range []struct{ classes, rule, expected string }{
		{"'0', '1'", "values: {T: 0, F: 1}", "0 1"},
		{"'0', '1'", "values: {TRUE: 0, FALSE: 1, t: 1}", "1 1"},
		{"'0', '1'", "missing: FALSE", "1 _"},
		{"alive, dead", "values: {TRUE: alive, FALSE: dead}", "alive dead"},
		{"F, M", "values: {TRUE: M, FALSE: M}", "M F"},
	} {
		newColumnFixture("type: category, values: ["+test.classes+"]", "columns: {x: {"+test.rule+"}}", "t", "f").
			requireResult(t, listRows(test.expected))
	}
}

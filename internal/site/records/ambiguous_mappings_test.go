package records

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
)

// See journal/bugs/input/npz-stored-grades-shift.md.
func TestStoredGradesAreRefusedUntilTheKeysAreUnambiguous(t *testing.T) {
	newInput := func(dataType, labels, values string) fixture {
		input := newNumPyFixture(t, imagesArray, encodeArray(dataType, "3,", labels), idsArray)
		input.schema = schema.MustParse(`{name: scans, kind: scan, one_row_per_patient: true, label: label,
			columns: [{name: image, type: image, height: 28, width: 28},
			{name: label, type: category, values: ["1", "2", "3"]}]}`)
		input.mapping = "{missing: [-1], columns: {label: {values: {" + values + "}}}}"
		return input
	}
	const grades, indexes = "\x01\x02\x04", "\x00\x01\x02"
	expected := []string{"65 1", "65 2", "65 3"}
	newInput("|S1", "124", "1: 1, 2: 2, 3: 3, 4: 3").requireResult(t, expected)
	newInput("|u1", grades, "1.0: 1, 2.0: 2, 3.0: 3, 4.0: 3").requireResult(t, expected)
	newInput("|u1", indexes, "0.0: 1, 1.0: 2, 2.0: 3").requireResult(t, expected)
	newInput("|u1", indexes, "").requireResult(t, expected)
	for _, labels := range []string{grades, indexes} {
		_, _, err := newInput("|u1", labels, "1: 1, 2: 2, 3: 3, 4: 3").readInput(t)
		require.ErrorContains(t, err, "{0.0: 1, 1.0: 2} for indexes or {1.0: 1, 2.0: 2} for class names")
	}
	for _, values := range []string{"1: 1, 2: 2, 3: 3", "4: 3"} {
		newInput("|u1", indexes, values).requireResult(t, expected, "ambiguous_class_index label 1")
	}
}

// See journal/bugs/input/missing-letter-hides-booleans.md.
func TestGlobalMissingLetterIsAmbiguousInABooleanColumn(t *testing.T) {
	const definition = `type: category, values: ["0", "1"]`
	for _, token := range []string{"T", "t"} {
		newInput := func(rule string) fixture {
			return newColumnFixture(definition, "{missing: ["+token+"], columns: {x: {"+rule+"}}}", "t", "f", "true")
		}
		newInput("").requireResult(t, listRows("_ 0 1"), "ambiguous_boolean x 2")
		newInput("values: {t: 1}").requireResult(t, listRows("1 0 1"))
		newInput("missing: T").requireResult(t, listRows("_ 0 1"))

		_, expected := readFormattedRows(t, newColumnFixture(definition, "{}", "unknown word", "f", "true"))
		_, actual := readFormattedRows(t, newInput("default: 0"))
		require.Equal(t, expected.Losses, actual.Losses, "default must not hide the cell from the input check")
	}
	newColumnFixture("type: integer, min: 0, max: 9", "missing: [T]", "t", "1").requireResult(t, listRows("_ 1"))
}

// See journal/bugs/input/camel-case-event-name-hides-age-unit.md.
func TestYearOfAnEventInAnAgeNameIsNoUnit(t *testing.T) {
	listIssueKinds := func(name, settings string) (kinds []IssueKind) {
		_, report := readFormattedRows(t, newAgeFixture("age", "110",
			"id,y,"+name+",AgeUnit\n1,a,18,M\n", "columns: {age: {source: "+name+settings+"}}"))
		for _, issue := range report.Issues {
			kinds = append(kinds, issue.Kind)
		}
		return kinds
	}
	for name := range strings.FieldsSeq(`AgeAtIndex AgeAtYearEnd age_at_year_end AgeAtYrEnd AgeAtYearsEnd AgeYearEnd
		AgeAtIndexYear MidYearAge age_at_30_days AgeAt5Years AgeAtSixMonths`) {
		require.Contains(t, listIssueKinds(name, ""), IssueUndeclaredUnit, name)
		require.NotContains(t, listIssueKinds(name, ", unit: years"), IssueUndeclaredUnit, name)
	}
	for name := range strings.FieldsSeq(`AgeYear age.y AGEYR AGEYRS AgeYrAtVisit age_at_visit_years YearsOld
		AgeAtYearEndInYears AgeInYearsAt30Days`) {
		require.NotContains(t, listIssueKinds(name, ""), IssueUndeclaredUnit, name)
	}
}

// See journal/bugs/input/npz-refused-by-redundant-join.md.
func TestRedundantJoinDoesNotRefuseANumPyFile(t *testing.T) {
	for _, content := range []string{"mrn,id\na,a\nb,b\n", "mrn,id,comment\na,a,x\n"} {
		for _, sourceName := range []string{"image", "path"} {
			input := newNumPyFixture(t, imagesArray, labelsArray, idsArray)
			input.mapping = "joins: [{file: ids.csv, key: id, file_key: mrn}]\ncolumns: {image: {source: " + sourceName + "}}"
			input.otherFiles = map[string]string{"ids.csv": content}
			_, _, err := input.readInput(t)
			require.NoError(t, err)
		}
	}
}

// See journal/bugs/keys/npz-misspelled-source-beside-id-join.md.
func TestMisspelledSourceBesideAnIDJoinIsReported(t *testing.T) {
	newInput := func(sourceName, firstFile, secondFile string) fixture {
		input := newNumPyFixture(t, imagesArray, encodeArray("|u1", "3,", "\x00\x00\x00"), idsArray)
		input.mapping = "patient_id: mrn\njoins: [{file: 'ids_*.csv', key: id}]\ncolumns: {label: {source: " + sourceName + "}}"
		input.otherFiles = map[string]string{"ids_1.csv": firstFile, "ids_2.csv": secondFile}
		return input
	}
	const firstFile, secondFile = "id,mrn,finding\na,1,normal\n", "id,mrn,finding\nb,2,pneumonia\n"
	const issue = "ambiguous_source result 1"
	arrayRows := []string{"1 65 normal", "2 65 normal", "1 65 normal"}
	newInput("result", firstFile, secondFile).requireResult(t, arrayRows, issue)
	newInput("labels", firstFile, secondFile).requireResult(t, arrayRows)
	newInput("finding", firstFile, secondFile).
		requireResult(t, []string{"1 65 normal", "2 65 pneumonia", "1 65 normal"})

	// One patient's extra field adds the issue, but changes neither rows nor Losses.
	control := newInput("result", "id,mrn\na,1\n", "id,mrn\nb,2\n")
	control.requireResult(t, arrayRows)
	input := newInput("result", "id,mrn\na,1\n", secondFile)
	input.requireResult(t, arrayRows, issue)
	_, expected := readFormattedRows(t, control)
	_, actual := readFormattedRows(t, input)
	require.Equal(t, expected.Losses, actual.Losses)
}

// See journal/bugs/input/corrected-unit-fails-check.md.
func TestUnitOfAReplacedResultIsNotMixed(t *testing.T) {
	const mapping = "{long: {code: code, value: value, status: status}, order_by: t, columns: {x: {codes: C}}}"
	for _, test := range []struct {
		records, expected string
		isMixed           bool
	}{
		{"08:00,1,9,kg,F 08:00,1,4,kg,C", "1 4 a", false},
		{"08:00,1,9,lb,F 08:00,1,4,kg,C", "1 4 a", false},
		{"08:00,1,4,kg,C 08:00,1,9,lb,F", "1 4 a", false},
		{"08:00,1,4,kg,F 08:00,1,9,lb,P", "1 4 a", false},
		{"07:00,1,3,kg,F 08:00,1,9,lb,F 08:00,1,4,kg,C", "1 3 a", false},
		{"08:00,1,9,lb,F 09:00,1,4,kg,C", "1 9 a", true},
		{"08:00,1,9,lb,F 08:00,2,4,kg,C", "1 9 a,2 4 a", true},
		{"08:00,1,9,lb,F 08:00,1,,kg,C 08:00,2,4,kg,F", "1 9 a,2 4 a", true},
		{"08:00,1,9,lb,F 08:00,1,4,kg,C 08:00,1,4,kg,W 08:00,2,4,kg,F", "1 9 a,2 4 a", true},
	} {
		content := "y,code,t,id,value,unit,status" +
			strings.ReplaceAll(" "+test.records, " ", "\na,C,2024-03-02 ") + "\n"
		rows, report := readFormattedRows(t, newAgeFixture("x", "9", content, mapping))
		require.Equal(t, test.expected, strings.Join(rows, ","), test.records)
		isMixed := false
		for _, issue := range report.Issues {
			isMixed = isMixed || issue.Kind == IssueMixedUnits
		}
		require.Equal(t, test.isMixed, isMixed, test.records)
	}
}

// See journal/bugs/input/npz-stored-grades-shift.md.
func TestBooleanThatIndexesTheOppositeClassIsReported(t *testing.T) {
	newInput := func(classes, values string) fixture {
		input := newNumPyFixture(t, imagesArray, encodeArray("|b1", "3,", "\x00\x01\x01"), idsArray)
		input.schema = schema.MustParse(`{name: scans, kind: scan, one_row_per_patient: true, label: label,
			columns: [{name: image, type: image, height: 28, width: 28},
			{name: label, type: category, values: [` + classes + `]}]}`)
		input.mapping = "columns: {label: {values: {" + values + "}}}"
		return input
	}
	wordRows, indexRows := []string{"65 no", "65 yes", "65 yes"}, []string{"65 yes", "65 no", "65 no"}
	newInput("yes, no", "").requireResult(t, indexRows, "ambiguous_class_index label 1")
	newInput("yes, no", "0.0: yes, 1.0: no").requireResult(t, indexRows)
	newInput("yes, no", "0.0: no, 1.0: yes").requireResult(t, wordRows)
	newInput("yes, no", "FALSE: no, TRUE: yes").requireResult(t, wordRows)
	newInput("no, yes", "").requireResult(t, wordRows)
}

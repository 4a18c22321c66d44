package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/test/knownissue"
)

var doseSchema = schema.MustParse(`{name: t, kind: table, patient_id: id, max_rows_per_patient: 1, label: y, columns: [
	{name: dose, type: float, min: 0, max: 2000}, {name: count, type: integer, min: 0, max: 2000},
	{name: y, type: category, values: ["0", "1"]}]}`)

func TestRecordThatFitsWithAnUnquotedSeparatorIsMalformed(t *testing.T) {
	for name, test := range map[string]struct {
		content     string
		isMalformed bool
	}{
		"thousands":           {"id,y,count,dose,note\n1,0,1,250,33,\n", true},
		"a decimal comma":     {"id,y,dose,count,note\n1,0,36,5,33,\n", true},
		"a blank last column": {"id,y,count,dose\n1,0,1,250,\n", true},
		"an unread field":     {"id;y;address;count;dose;note\n1;0;Main St; 12;40;33;\n", true},
		"a faulty later cell": {"id,y,count,dose,note\n1,0,1,250,high,\n", true},
		"a sum out of range":  {"id,y,count,dose,note\n1,0,40,250,high,\n", false},
		"no half of a number": {"id,y,count,dose,note\n1,0,40,33,x,\n", false},
		"a pipe":              {"id|y|count|dose\n1|0|1|250|\n", false},
		"text after columns":  {"id;y;count;dose;note;author\n1;0;40;33;a;b;\n", false},
		"no fit if shifted":   {"id,ward,y,count,dose\n1,a,0,40,33,\n", false},
	} {
		t.Run(name, func(t *testing.T) {
			_, report := readFormattedRows(t, fixture{schema: doseSchema, content: test.content})
			if isMalformed := report.UnattributedRecordCount == 1; isMalformed != test.isMalformed ||
				isMalformed == (report.RowCount == 1) {
				t.Fatalf("row count %d, issues %v", report.RowCount, report.Issues)
			}
		})
	}
}

// Each record has an unquoted separator, a blank note, and "high" for a number.
func TestSplitCellWithAFaultyLaterCellIsMalformed(t *testing.T) {
	for _, content := range []string{
		"id;y;address;count;dose;note\n1;0;Main St; 12;40;high;\n",
		"id,y,dose,count,note\n1,0,36,5,high,\n",
	} {
		_, report := readFormattedRows(t, fixture{schema: doseSchema, content: content})
		knownissue.ExpectFailure(t, func(t require.TestingT) { require.Zero(t, report.RowCount, content) })
	}
}

func TestLongRecordMayEndWithASeparator(t *testing.T) {
	fixture{
		schema: hourlySchema, content: "id,hour,age,test,value\na,0,50,R,10,\na,1,50,D,yes,\n",
		mapping: longLayoutSetting + "columns: {" + longCourseColumns + "}",
	}.requireOutcome(t, "a 1 0 50 10 no, a 0 1 50 _ yes | trailing_separator 2")
}

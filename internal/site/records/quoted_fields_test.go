package records

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const noteHeader = "id,heart_rate,crp,sex,sepsis,note\n"

func TestLinesOfAQuotedFieldAreNotRecords(t *testing.T) {
	const pasted = "8,99,9,M,1,x\n"
	longLine := strings.Repeat("x", 2<<20)
	for name, test := range map[string]struct {
		record    string
		isDropped bool
	}{
		"pasted rows":        {record: `9,70,2,M,1,"see` + "\n" + strings.Repeat(pasted, 250) + `end"`},
		"5,000 lines":        {record: `9,70,2,M,1,"` + strings.Repeat(pasted, 5000) + `"`},
		"two quoted fields":  {record: "9,70,2,\"M\n\",1,\"\n" + pasted + `"`},
		"doubled quotes":     {record: `9,70,2,M,1,"C:\""` + "\n" + `8,99,9,M,1,""` + "\n" + pasted + `"`},
		"backslash escapes":  {record: `9,70,2,M,1,"said \"ok\", then` + "\n" + pasted + `\"left\""`},
		"long first line":    {`9,70,2,M,1,"` + longLine + "\n" + pasted + `"`, true},
		"long inner line":    {"9,70,2,M,1,\"\n" + longLine + "\n" + pasted + `"`, true},
		"one field too many": {"9,70,2,5,M,1,\"\n" + pasted + `"`, true},
	} {
		data, report, err := fixture{
			content: noteHeader + "1,60,1,F,0,\n" + test.record + "\n2,80,3,M,1,\"a,b\"\n",
		}.readInput(t)
		require.NoError(t, err, name)
		expected := []string{"1 60 1 F 0", "9 70 2 M 1", "2 80 3 M 1"}
		if test.isDropped {
			expected = []string{"1 60 1 F 0", "2 80 3 M 1"}
		}
		require.Equal(t, expected, formatRows(data), name)
		require.Equal(t, 3-len(expected), report.DroppedRowCount, name)
	}
}

// Two stray quotes form a valid field, so only the operator can tell that the lines between are records.
func TestRecordsInsideAQuotedFieldAreReported(t *testing.T) {
	fixture{content: noteHeader + "1,60,1,F,0,\"tall\n2,70,2,M,1,\n3,80,3,M,1,5'9\"\n"}.
		requireResult(t, []string{"1 60 1 F 0"}, "quoted_records 1")
}

func TestUnclosedQuoteDropsOnlyItsOwnLine(t *testing.T) {
	for _, following := range []string{"", `""`, `"a"`, `",a"`, "\"a\nb\"", `"""a"""`} {
		fixture{content: noteHeader + "9,70,2,M,1,\"open\n1,60,1,F,0,\n2,80,3,M,1," + following}.
			requireResult(t, []string{"1 60 1 F 0", "2 80 3 M 1"}, "malformed_record 1")
	}
}

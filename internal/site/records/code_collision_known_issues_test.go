package records

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/input/test-codes-ignore-system-and-case.md.
func TestResultOfAnotherTestIsSkippedOrReported(t *testing.T) {
	newSystemFixture := func(otherCode string) fixture {
		formatLine := func(system, code string, value int) string {
			return fmt.Sprintf(`{"resourceType":"Observation","subject":{"reference":"Patient/1"},"valueInteger":%d,`+
				`"encounter":{"reference":"Encounter/e"},"code":{"coding":[{"system":%q,"code":%q}]}}`+"\n",
				value, system, code)
		}
		return newResultFixture(formatLine("urn:central", otherCode, 9) + formatLine("urn:icu", "C", 2))
	}
	newCaseFixture := func(otherCode string) fixture {
		return fixture{
			schema: newValueSchema("mg/L"), content: "id,y,code,value\n1,0," + otherCode + ",9\n1,0,C,2\n",
			mapping: "{patient_id: id, long: {code: code, value: value}, columns: {crp: {codes: C}}}",
		}
	}
	for otherCode, newFixture := range map[string]func(string) fixture{"C": newSystemFixture, "c": newCaseFixture} {
		controlRows, _ := readFormattedRows(t, newFixture("D"))
		require.Equal(t, []string{"1 2 0"}, controlRows)
		rows, report := readFormattedRows(t, newFixture(otherCode))
		require.NotEmpty(t, report.Issues)
		knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, []string{"1 2 0"}, rows) })
	}
}

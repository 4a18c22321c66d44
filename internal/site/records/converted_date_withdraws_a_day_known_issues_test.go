package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/converted-date-withdraws-a-day.md.
func TestWithdrawalWithAConvertedDateKeepsTheDayBesideTimedResults(t *testing.T) {
	readRows := func(clock string) []string {
		const mapping = "{long: {code: code, value: value, status: status}, order_by: t, " +
			"columns: {x: {codes: [C, E]}}}"
		rows, _ := readFormattedRows(t, newAgeFixture("x", "9", "id,y,code,t,value,status\n"+
			"1,a,C,2024-03-02"+clock+",2,F\n1,a,C,2024-03-02"+clock+",5,F\n"+
			"1,a,C,2024-03-02"+clock+",,D\n1,a,E,2024-03-05T09:15+01:00,9,F\n", mapping))
		return rows
	}
	expected := []string{"1 2 a"}
	require.Equal(t, expected, readRows("T00:00Z"))
	actual := readRows("T01:00+01:00")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, actual) })
}

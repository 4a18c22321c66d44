package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/withdrawn-outlier-supplies-label.md.
func TestWithdrawnRecordOutsideTheRangeSuppliesNoLabel(t *testing.T) {
	readRows := func(value string) []string {
		const mapping = "{long: {code: code, value: value, status: status}, order_by: t, " +
			"columns: {x: {codes: C, out_of_range: missing}}}"
		withdrawn := "1,b,C,2024-03-02 08:00," + value
		rows, _ := readFormattedRows(t, newAgeFixture("x", "9", "id,y,code,t,value,status\n"+
			withdrawn+",F\n"+withdrawn+",W\n1,a,C,2024-03-02 09:00,2,F\n", mapping))
		return rows
	}
	expected := []string{"1 2 a"}
	require.Equal(t, expected, readRows("9"))
	actual := readRows("999")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, actual) })
}

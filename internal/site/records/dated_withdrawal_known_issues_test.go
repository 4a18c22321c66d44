package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/withdrawal-removes-a-day.md.
func TestBlankWithdrawalWithoutATimeOfDayKeepsResults(t *testing.T) {
	input := newColumnFixture("type: integer, max: 9",
		"{patient_id: id, long: {code: code, value: value, status: status}, order_by: day, columns: {x: {codes: C}}}")
	input.content = "id,y,code,day,value,status\n1,a,C,2024-03-02,9,F\n1,a,C,2024-03-02,7,F\n1,a,C,2024-03-02,,D\n"
	rows, _ := readFormattedRows(t, input)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, []string{"1 9 a"}, rows) })
}

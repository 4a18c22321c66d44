package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/input/withdrawal-at-midnight-utc.md.
func TestBlankWithdrawalAtMidnightUTCRemovesItsResult(t *testing.T) {
	readRows := func(instant string) []string {
		input := newColumnFixture("type: integer, max: 9",
			"{patient_id: id, long: {code: code, value: value, status: status}, order_by: t, columns: {x: {codes: C}}}")
		input.content = "id,y,code,t,value,status\n1,a,C," + instant + ",2,F\n1,a,C," + instant + ",,D\n" +
			"1,a,C,2024-03-02T15:00:00+08:00,9,F\n"
		rows, _ := readFormattedRows(t, input)
		return rows
	}
	require.Equal(t, []string{"1 9 a"}, readRows("2024-03-02T08:01:00+08:00"))
	rows := readRows("2024-03-02T08:00:00+08:00")
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, []string{"1 9 a"}, rows) })
}

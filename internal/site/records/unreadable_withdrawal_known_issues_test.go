package records

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/unreadable-withdrawal-removes-result.md.
func TestWithdrawalOfAnUnreadableValueKeepsOtherResults(t *testing.T) {
	for name, value := range map[string]string{"wrong unit": "5,mg/dL", "out of range": "90,mmol/L"} {
		t.Run(name, func(t *testing.T) {
			input := newColumnFixture("type: integer, max: 9, unit: mmol/L",
				"{patient_id: id, long: {code: code, value: value, unit: unit, status: status}, order_by: time, "+
					"columns: {x: {codes: C, out_of_range: missing}}}")
			input.content = "id,y,code,time,value,unit,status\n" +
				"1,a,C,2024-03-02 08:00,9,mmol/L,F\n1,a,C,2024-03-02 08:00," + value + ",W\n"
			rows, _ := readFormattedRows(t, input)
			knownissue.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, []string{"1 9 a"}, rows) })
		})
	}
}

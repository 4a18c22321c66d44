package records

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

type numericVisitRow[Key any] struct {
	ID        int `parquet:"id"`
	Visit     Key `parquet:"visit"`
	HeartRate int `parquet:"heart_rate"`
}

type numericLabelRow[Key any] struct {
	Visit  Key `parquet:"visit"`
	Sepsis int `parquet:"sepsis"`
}

func TestRoundedKeysMatchNothing(t *testing.T) {
	t.Run("float32", func(t *testing.T) { checkRoundedKeys[float32](t, 1<<24) })
	t.Run("float64", func(t *testing.T) { checkRoundedKeys[float64](t, 1<<53) })
}

// checkRoundedKeys takes the limit to which Key rounds limit+1.
func checkRoundedKeys[Key float32 | float64](t *testing.T, limit int64) {
	t.Run("in the records", func(t *testing.T) {
		input := newVisitFixture(fmt.Sprintf("visit,sepsis\n%d,1\n%d,1\n", limit-1, limit), "key: visit")
		input.name = "input.parquet"
		input.content = encodeParquetWith(t, []numericVisitRow[Key]{{1, Key(limit - 1), 60}, {2, Key(limit + 1), 70}})
		input.requireResult(t, []string{"1 60 _ _ 1"}, "rounded_key visit 1")
	})
	t.Run("in the joined file", func(t *testing.T) {
		labels := encodeParquetWith(t, []numericLabelRow[Key]{{Key(limit - 1), 1}, {Key(limit + 1), 1}})
		fixture{
			content:    fmt.Sprintf("id,visit,heart_rate,crp,sex\n1,%d,60,1,F\n2,%d,70,2,M\n", limit-1, limit),
			otherFiles: map[string]string{"labels.parquet": labels},
			mapping:    "{joins: [{file: labels.parquet, key: visit}], columns: {sepsis: {default: 0}}}",
		}.requireResult(t, []string{"1 60 1 F 1", "2 70 2 M 0"},
			"rounded_key labels.parquet 1", "unmatched_key labels.parquet 1")
	})
	t.Run("in group_by", func(t *testing.T) {
		fixture{
			name:       "input.parquet",
			content:    encodeParquetWith(t, []numericVisitRow[Key]{{1, Key(limit), 60}, {1, Key(limit + 1), 70}}),
			otherFiles: map[string]string{"labels.csv": "id,crp,sex,sepsis\n1,1,F,1\n"},
			mapping:    "{joins: [{file: labels.csv, key: id}], group_by: [visit]}",
		}.requireResult(t, []string{"1 60 1 F 1", "1 70 1 F 1"}, "blank_group_key visit 2")
	})
}

func TestLargeIntegerKeysMatchExactly(t *testing.T) {
	input := newVisitFixture("visit,sepsis\n9007199254740992,0\n9007199254740993,1\n", "key: visit")
	input.name = "input.parquet"
	input.content = encodeParquetWith(t, []numericVisitRow[int64]{{1, 1 << 53, 60}, {2, 1<<53 + 1, 70}})
	input.requireResult(t, []string{"1 60 _ _ 0", "2 70 _ _ 1"})
}

// See journal/bugs/input/rounded-keys-escape-the-input-check.md.
func TestPatientWithOnlyRoundedKeysCountsAsUnusable(t *testing.T) {
	input := newVisitFixture("visit,sepsis\n1,1\n", "key: visit")
	input.name = "input.parquet"
	input.content = encodeParquetWith(t, []numericVisitRow[float32]{{1, 1, 60}, {2, 1 << 25, 70}})
	rows, report := readFormattedRows(t, input)
	require.Len(t, rows, 1)
	require.Equal(t, 1, report.Losses.UnusablePatientCount)
}

func TestRoundedKeysCountEachPatientOnce(t *testing.T) {
	input := newVisitFixture("visit,sepsis\n1,1\n", "key: visit")
	input.name = "input.parquet"
	input.content = encodeParquetWith(t, []numericVisitRow[float32]{
		{1, 1 << 25, 60}, {1, 1, 60}, {2, 1 << 26, 70}, {2, 1 << 27, 70},
	})
	_, report := readFormattedRows(t, input)
	require.Equal(t, 2, report.Losses.PatientCount)
	require.Equal(t, 1, report.Losses.UnusablePatientCount)
}

func TestRoundedKeyWithoutAPatientIDAddsNoPatient(t *testing.T) {
	_, report := readFormattedRows(t, fixture{
		name:       "input.parquet",
		content:    encodeParquetWith(t, []numericLabelRow[float32]{{1, 1}, {1 << 25, 1}}),
		otherFiles: map[string]string{"visits.csv": "visit,id,heart_rate,crp,sex\n1,1,60,1,F\n33554432,1,60,1,F\n"},
		mapping:    "{joins: [{file: visits.csv, key: visit}]}",
	})
	require.Equal(t, 1, report.Losses.PatientCount)
}

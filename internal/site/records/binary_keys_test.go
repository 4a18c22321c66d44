package records

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// encodeBinaryKeys returns a Parquet file with unannotated binary columns. A nil visitIDs leaves that field empty.
func encodeBinaryKeys(t *testing.T, patientIDs, visitIDs []string) string {
	type row struct {
		ID, Visit []byte
		CRP, Y    int
	}
	rows := make([]row, len(patientIDs))
	for index, id := range patientIDs {
		rows[index] = row{ID: []byte(id), CRP: 1}
	}
	for index, id := range visitIDs {
		rows[index].Visit = []byte(id)
	}
	return encodeParquetWith(t, rows)
}

func newBinaryIDFixture(t *testing.T, patientIDs ...string) fixture {
	return fixture{schema: newValueSchema("mg/L"), content: encodeBinaryKeys(t, patientIDs, nil)}
}

func TestUUIDWhoseBytesAreValidUTF8(t *testing.T) {
	const id = "61620164-6566-47c3-a96a-6b6c6d6e6f70"
	newBinaryIDFixture(t, "ab\x01defGéjklmnop", id).requireResult(t, []string{id + " 1 0", id + " 1 0"})

	const printableID = "61626364-6566-47c3-a96a-6b6c6d6e6f70"
	newBinaryIDFixture(t, "abcdefGéjklmnop", printableID).
		requireResult(t, []string{"abcdefgéjklmnop 1 0", printableID + " 1 0"}, "ambiguous_binary_id id 1")
}

func TestTextInABinaryColumnIsNormalized(t *testing.T) {
	for _, ids := range [][]string{
		{"AB1\x00", "ab1\x00", "\x00AB1", "ab1\x1a", "AB1", "\x02AB1\x03"},
		{"PATIENTÉ1234567", "patienté1234567", "PATIENTÉ1234567 "},
		{"PATIENTÉ123456\x00", "PATIENTÉ123456"},
		{"0000000000000007", "7"},
	} {
		_, report := readFormattedRows(t, newBinaryIDFixture(t, ids...))
		require.Equal(t, 1, report.PatientCount, ids)
		require.Empty(t, report.Issues, ids)
	}
	const sequentialUUID = "00000000-0000-0000-0000-000000000031"
	newBinaryIDFixture(t, "M\xdc1", "AB1", "ab1", "1", sequentialUUID).
		requireResult(t, []string{"M\xdc1 1 0", "ab1 1 0", "ab1 1 0", "1 1 0", sequentialUUID + " 1 0"})
}

func TestMergedBinaryKeysAreReported(t *testing.T) {
	for _, order := range []binary.AppendByteOrder{binary.BigEndian, binary.LittleEndian} {
		var counters, textIDs []string
		for index := range uint64(600) {
			counters = append(counters, string(order.AppendUint64(nil, index)))
			textIDs = append(textIDs, fmt.Sprint(index))
		}
		oneID := slices.Repeat([]string{"1"}, len(counters))
		newJoinFixture := func(patientIDs, visitIDs []string) fixture {
			return fixture{
				content: "id,visit,crp\n1,a,1\n", mapping: "joins: [{file: visits.parquet, key: visit}]",
				otherFiles: map[string]string{"visits.parquet": encodeBinaryKeys(t, patientIDs, visitIDs)},
			}
		}
		newGroupFixture := func(patientIDs []string) fixture {
			return fixture{content: encodeBinaryKeys(t, patientIDs, counters), mapping: "group_by: visit"}
		}
		isReported := func(input fixture) bool {
			input.schema = newValueSchema("mg/L")
			_, report := readFormattedRows(t, input)
			isExpected := func(issue Issue) bool { return issue.Kind == "ambiguous_binary_id" }
			return slices.ContainsFunc(report.Issues, isExpected)
		}
		require.True(t, isReported(newBinaryIDFixture(t, counters...)))
		require.True(t, isReported(newGroupFixture(oneID)))
		require.True(t, isReported(newJoinFixture(oneID, counters)))
		require.True(t, isReported(newJoinFixture(counters, textIDs)))
		// The visits of different patients never merge.
		require.False(t, isReported(newGroupFixture(textIDs)))
		require.False(t, isReported(newJoinFixture(textIDs, counters)))
		require.False(t, isReported(newBinaryIDFixture(t, "\x01\xff", "\x01A", "\x01A", "\x01B")))
	}
}

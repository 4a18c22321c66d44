package source

import (
	"bufio"
	"encoding/csv"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func newTestReader(text string) *csvReader {
	lines := &lineReader{reader: bufio.NewReaderSize(strings.NewReader(text), len(text)+1), terminator: '\n'}
	return &csvReader{lines: lines, separator: ',', minFieldCount: 3, maxFieldCount: 3}
}

func readRows(text string) (rows [][3]string) {
	reader := newTestReader(text)
	for record, exists := reader.readRecord(); exists; record, exists = reader.readRecord() {
		if block := reader.decodeBlock([]line{record}, []int{0, 1, 2}); len(block.Lines) == 1 {
			rows = append(rows, [3]string{block.Columns[0][0].Text, block.Columns[1][0].Text, block.Columns[2][0].Text})
		}
	}
	return rows
}

func FuzzCSVReadsWhatEncodingCSVWrites(f *testing.F) {
	f.Add("a", "\n1,2,3\n", "b")
	f.Add("a,b", "line\n\"quoted\"\n", " 1")
	f.Fuzz(func(t *testing.T, first, second, third string) {
		expected := [3]string{first, second, third}
		var encoded strings.Builder
		require.NoError(t, csv.NewWriter(&encoded).WriteAll([][]string{expected[:]}))
		if isBlankRow(expected[:]) || strings.Contains(encoded.String(), "\r") {
			t.Skip()
		}
		require.Equal(t, [][3]string{expected}, readRows(encoded.String()))
	})
}

// A record without quotes may be the text of a quoted field, but one with a quoted field may not.
func FuzzWholeRecordSeparatesItsNeighbors(f *testing.F) {
	f.Add(`1,"open`, `closed",3`)
	f.Add("1,\"a\nb\",3", "\"\n\"")
	f.Fuzz(func(t *testing.T, before, after string) {
		for record, prefix := range map[string]string{
			`"a","b,""",c`: before,
			`a,b,c`:        strings.ReplaceAll(before, `"`, ""),
		} {
			expected := slices.Concat(readRows(prefix), readRows(record), readRows(after))
			require.Equal(t, expected, readRows(prefix+"\n"+record+"\n"+after))
		}
	})
}

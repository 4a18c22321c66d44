package source

import (
	"bufio"
	"encoding/csv"
	"os"
	"path/filepath"
	"runtime"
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

func TestOversizedLineIsNotHeldInMemory(t *testing.T) {
	filler := strings.Repeat("x", 8*maxLineSize)
	text := "1," + filler + `,"` + filler + "\n4,5,6\n" + filler + "\"\n7,8,9\n"
	lines, err := newLineReader(strings.NewReader(text), "")
	require.NoError(t, err)
	first, _ := lines.peekLine(0)
	require.Less(t, len(first.text), 4*maxLineSize)
	reader := &csvReader{lines: lines, separator: ',', minFieldCount: 3, maxFieldCount: 3}
	oversized, _ := reader.readRecord()
	require.True(t, oversized.isOversized)
	next, _ := reader.readRecord()
	require.Equal(t, "7,8,9", next.text)
}

func TestLongSearchForAClosingQuoteIsNotHeldInMemory(t *testing.T) {
	const lineCount = 3 * maxBufferedSize >> 10
	filler := strings.Repeat("4,5,"+strings.Repeat("x", 1<<10)+"\n", lineCount)
	for ending, expectedRowCount := range map[string]int{"7,8,9\n": lineCount + 1, "end\"\n7,8,9\n": 1} {
		path := filepath.Join(t.TempDir(), "input.csv")
		require.NoError(t, os.WriteFile(path, []byte("a,b,c\n"+strings.Repeat("1,2,\"x\n"+filler+ending, 2)), 0o600))
		table, err := Open(path, Options{Required: []string{"a", "b"}})
		require.NoError(t, err)
		var before, during runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		rowCount, malformedCount := 0, 0
		require.NoError(t, table.ReadBlocks([]int{0}, func(decode func() *Block) error {
			if during.HeapAlloc == 0 {
				runtime.GC()
				runtime.ReadMemStats(&during)
			}
			block := decode()
			rowCount, malformedCount = rowCount+len(block.Lines), malformedCount+len(block.Malformed)
			return nil
		}))
		table.Close()
		require.Equal(t, []int{2 * expectedRowCount, 2}, []int{rowCount, malformedCount})
		require.Less(t, during.HeapAlloc, before.HeapAlloc+2*maxBufferedSize)
	}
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

package codesum

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func drawTable(columnCount, width, rowCount int, magnitude float64) (*Table, [][]byte) {
	random := rand.New(rand.NewPCG(1, 1))
	table := NewTable(columnCount, width)
	columns := make([][]byte, columnCount)
	for column := range columns {
		for range rowCount {
			columns[column] = append(columns[column], byte(128+20*random.NormFloat64()))
		}
		// Column 1 has no values.
		for lane := 0; lane < width && column != 1; lane++ {
			values := make([]float64, 256)
			for code := range values {
				values[code] = magnitude * (2*random.Float64() - 1)
			}
			table.AddValues(column, lane, values)
		}
	}
	return table, columns
}

func collectSums(table *Table, columns [][]byte) (results []int32) {
	table.VisitSums(columns, func(start, end int, sums Sums) {
		for row := range end - start {
			for lane := range table.Width {
				results = append(results, sums[lane/BlockWidth].GetSum(row, lane))
			}
		}
	})
	return results
}

func TestSumsEqualScalarSums(t *testing.T) {
	for _, columnCount := range []int{1, 2, 9} {
		const width, rowCount = 37, 601
		table, columns := drawTable(columnCount, width, rowCount, 4000)
		expected := make([]int32, width*rowCount)
		for column, values := range table.Values {
			for index := 0; index < len(expected) && len(values) > 0; index++ {
				expected[index] += int32(values[int(columns[column][index/width])*width+index%width])
			}
		}
		require.Equal(t, expected, collectSums(table, columns))
	}
}

func TestKernelsAgreeOnOverflow(t *testing.T) {
	table, columns := drawTable(9, BlockWidth, 601, 30_000)
	expected := collectSums(table, columns)
	selected := sumEntries
	defer func() { sumEntries = selected }()
	sumEntries = sumEntriesPortable
	require.Equal(t, expected, collectSums(table, columns))
}

func BenchmarkVisitSums(b *testing.B) {
	table, columns := drawTable(36, BlockWidth, 20_000, 100)
	selected := sumEntries
	defer func() { sumEntries = selected }()
	for _, name := range []string{"selected", "portable"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				table.VisitSums(columns, func(int, int, Sums) {})
			}
		})
		sumEntries = sumEntriesPortable
	}
}

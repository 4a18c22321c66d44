package records

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/site/records/source"
)

func TestBlockOfLargeParquetImagesIsBounded(t *testing.T) {
	const imageSize, imageCount, maxBlockSize = 4 << 20, 24, 64 << 20
	type row struct{ Image string }
	measureLargestBlock := func(codec compress.Codec) (largestSize int) {
		rows := slices.Repeat([]row{{strings.Repeat("\x00", imageSize)}}, imageCount)
		content := encodeParquetWith(t, rows, parquet.Compression(codec), parquet.MaxRowsPerRowGroup(1),
			parquet.SkipPageBounds("Image"), parquet.SkipPageStatistics("Image"))
		writeFiles(t, map[string]string{"input.parquet": content})
		table, err := source.Open("input.parquet", source.Options{ImageField: "Image"})
		require.NoError(t, err)
		defer table.Close()
		require.NoError(t, table.ReadBlocks([]int{0}, func(decode func() *source.Block) error {
			size := 0
			for _, cell := range decode().Columns[0] {
				size += len(cell.Text)
			}
			largestSize = max(largestSize, size)
			return nil
		}))
		return largestSize
	}
	require.LessOrEqual(t, measureLargestBlock(&parquet.Uncompressed), maxBlockSize)

	size := measureLargestBlock(&parquet.Snappy)
	require.LessOrEqual(t, size, maxBlockSize)
}

func TestFinishedRowGroupsHoldNoMemory(t *testing.T) {
	const imageSize, imageCount = 4 << 20, 24
	type row struct{ Image string }
	rows := slices.Repeat([]row{{strings.Repeat("\x00", imageSize)}}, imageCount)
	writeFiles(t, map[string]string{"input.parquet": encodeParquetWith(t, rows, parquet.Compression(&parquet.Snappy),
		parquet.MaxRowsPerRowGroup(1), parquet.SkipPageBounds("Image"), parquet.DataPageStatistics(false))})
	measureLiveHeap := func() int {
		runtime.GC()
		runtime.GC() // The second cycle empties each sync.Pool.
		var statistics runtime.MemStats
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	table, err := source.Open("input.parquet", source.Options{ImageField: "Image"})
	require.NoError(t, err)
	defer table.Close()
	initialSize := measureLiveHeap()
	require.NoError(t, table.ReadBlocks([]int{0}, func(func() *source.Block) error { return nil }))
	require.Less(t, measureLiveHeap()-initialSize, imageSize*imageCount/2)
}

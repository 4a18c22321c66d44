package records

import (
	"bytes"
	"math/big"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records/source"
	"cirrus.example/cirrus/test/slowtest"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/stretchr/testify/require"
)

func encodeParquet[Row any](t testing.TB, rows ...Row) string {
	var file bytes.Buffer
	require.NoError(t, parquet.Write(&file, rows, parquet.MaxRowsPerRowGroup(2)))
	return file.String()
}

func encodeParquetWith[Row any](t *testing.T, rows []Row, options ...parquet.WriterOption) string {
	var file bytes.Buffer
	require.NoError(t, parquet.Write(&file, rows, options...))
	return file.String()
}

type typedRow struct {
	ID        int64    `parquet:"id"`
	HeartRate *float32 `parquet:"heart_rate"`
	CRP       int32    `parquet:"crp,decimal(2:9)"`
	Sex       string   `parquet:"sex,dict"`
	Sepsis    bool     `parquet:"sepsis"`
	Notes     []string `parquet:"notes,list"`
}

var typedRows = []typedRow{
	{1 << 60, new(float32(80)), 150, "F", true, nil},
	{1<<60 + 1, nil, 0, "", false, []string{"a"}},
	{3, nil, 2540, "M", false, nil},
}

type partRow struct {
	ID        int      `parquet:"id"`
	HeartRate int      `parquet:"heart_rate"`
	CRP       *float64 `parquet:"crp"`
}

func TestParquetTypes(t *testing.T) {
	fixture{content: encodeParquet(t, typedRows...)}.
		requireResult(t, []string{"1152921504606846976 80 1.5 F 1", "1152921504606846977 _ 0 _ 0", "3 _ 25.4 M 0"})
	fixture{content: encodeParquet[typedRow](t)}.requireResult(t, nil)
}

func TestParquetListIsOnlyAnImage(t *testing.T) {
	type row struct {
		ID  int     `parquet:"id"`
		CRP []int32 `parquet:"crp,list"`
		Y   int     `parquet:"y"`
	}
	content := encodeParquet(t, row{1, []int32{55}, 0})
	_, _, err := fixture{schema: newValueSchema(""), name: "input.parquet", content: content}.readInput(t)
	require.ErrorContains(t, err, `column "crp": has a nested type`)
}

func TestWideParquetDecimalIsRoundedOnce(t *testing.T) {
	type row struct {
		ID   [16]byte `parquet:"id,decimal(18:38)"`
		Code [16]byte `parquet:"code,decimal(18:38)"`
		Y    int      `parquet:"y"`
	}
	encode := func(unscaled string) (encoded [16]byte) {
		number, _ := new(big.Int).SetString(unscaled, 10)
		number.FillBytes(encoded[:])
		return encoded
	}
	codes := schema.MustParse(`{name: codes, kind: table, patient_id: id, max_rows_per_patient: 1, label: y, columns: [
  {name: code, type: category, values: ["590.31", "0.1"]}, {name: y, type: category, values: ["0", "1"]}]}`)
	content := encodeParquet(t, row{encode("123456789012345678000000000000000000"), encode("590310000000000000000"), 0})
	fixture{
		schema:  codes,
		name:    "input.parquet",
		content: content,
	}.requireResult(
		t,
		[]string{"123456789012345678 590.31 0"},
	)
}

func TestPartitionDirectoriesSupplyFields(t *testing.T) {
	writeFiles(t, map[string]string{
		"t/_SUCCESS": "", "t/_temporary/0.parquet": "",
		"t/sepsis=0/sex=F/0.parquet":                            encodeParquet(t, partRow{1, 60, new(1.0)}),
		"t/sepsis=%31/sex=__HIVE_DEFAULT_PARTITION__/0.parquet": encodeParquet(t, partRow{2, 70, nil}),
	})
	for _, pattern := range []string{"t", "t/*", "t/*/*/*.parquet"} {
		data, _, err := readPatterns(t, labSchema, "", pattern)
		require.NoError(t, err)
		require.Equal(t, []string{"2 70 _ _ 1", "1 60 1 F 0"}, formatRows(data))
	}
}

// chicagoSchema is pyarrow's serialization of the fields came and left, as timestamps in America/Chicago.
const chicagoSchema = "/////9gAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAIAAABcAAAABAAAALz///8AAAEKEAAA" +
	"ABgAAAAEAAAAAAAAAAQAAABsZWZ0AAAAAKz///8AAAEABAAAAA8AAABBbWVyaWNhL0NoaWNhZ28AEAAUAAgABgAHAAwAAAAQABAA" +
	"AAAAAAEKEAAAACAAAAAEAAAAAAAAAAQAAABjYW1lAAAAAAgADAAGAAgACAAAAAAAAQAEAAAADwAAAEFtZXJpY2EvQ2hpY2FnbwA="

func TestDaysAreCountedInTheTimestampsZone(t *testing.T) {
	type row struct {
		Came time.Time `parquet:"came,timestamp"`
		Left time.Time `parquet:"left,timestamp"`
		Y    string
	}
	// These are 09:00 and 21:00 on one day in Chicago.
	rows := []row{{time.Date(2022, 7, 1, 14, 0, 0, 0, time.UTC), time.Date(2022, 7, 2, 2, 0, 0, 0, time.UTC), "a"}}
	input := newColumnFixture("type: integer, min: 0, max: 9", "columns: {x: {source: left, days_since: came}}")
	input.content = encodeParquetWith(t, rows, parquet.KeyValueMetadata("ARROW:schema", chicagoSchema))
	input.requireResult(t, listRows("0"))
	input.content = encodeParquetWith(t, rows)
	input.requireOutcome(t, "error: add to the mapping: time_zone: UTC")
	input.mapping += "\ntime_zone: America/Chicago"
	input.requireResult(t, listRows("0"))
	input.content = "came,left,y\n2022-07-01 09:00,2022-07-02 02:00:00 UTC,a\n2022-07-01,2022-07-02 02:00,a\n"
	input.requireResult(t, listRows("0 1"))
}

// sparkCodec leaves an empty values section empty.
type sparkCodec struct{ compress.Codec }

func (c sparkCodec) Encode(destination, content []byte) ([]byte, error) {
	if len(content) == 0 {
		return destination[:0], nil
	}
	return c.Codec.Encode(destination, content)
}

func TestVersion2PageOfNulls(t *testing.T) {
	type row struct {
		X *float64
		Y string
	}
	for _, codec := range []compress.Codec{&parquet.Snappy, &parquet.Gzip, &parquet.Zstd, &parquet.Brotli, &parquet.Lz4Raw} {
		input := newColumnFixture(crpColumn, "")
		input.content = encodeParquetWith(t, []row{{nil, "a"}, {new(2.0), "a"}},
			parquet.DataPageVersion(2), parquet.MaxRowsPerRowGroup(1), parquet.Compression(sparkCodec{codec}))
		input.requireResult(t, listRows("_ 2"))
	}
}

func TestPandasRangeIndexIsAField(t *testing.T) {
	type row struct{ X, Y string }
	const metadata = `{"index_columns": [{"kind": "range", "name": "mrn", "start": 30, "stop": 19, "step": -10}]}`
	input := newColumnFixture(crpColumn, "patient_id: mrn")
	input.content = encodeParquetWith(t, []row{{"1", "a"}, {"2", "b"}}, parquet.KeyValueMetadata("pandas", metadata))
	input.requireResult(t, []string{"30 1 a", "20 2 b"})
	input.content = encodeParquetWith(t, []row{{"2", "b"}}, parquet.KeyValueMetadata("pandas", metadata))
	_, _, err := input.readInput(t)
	require.ErrorContains(t, err, `"mrn" is the patient ID`)
}

func TestPaddedPageOfINT96TimestampsIsRead(t *testing.T) {
	newFixture := func(timeType string) fixture {
		// Written by fastparquet.write(path, frame, times=timeType) with fastparquet 2026.11.0.
		content, err := os.ReadFile("testdata/fastparquet_" + timeType + ".parquet")
		require.NoError(t, err)
		return fixture{
			content: string(content),
			// Noon in UTC is on the next day there.
			mapping: "{time_zone: Pacific/Auckland, columns: {heart_rate: {source: drawn, days_since: 2023-01-01}}}",
		}
	}
	newFixture("int64").requireResult(t, []string{"1 59 1 F 0"})
	newFixture("int96").requireResult(t, []string{"1 59 1 F 0"})
}

// The read runs in a child process, because println writes to file descriptor 2 and ignores os.Stderr.
func TestPaddedParquetPagesWriteNothingToStderr(t *testing.T) {
	if os.Getenv("CIRRUS_TEST_PADDED_PARQUET") != "" {
		// Written by DataFrame.to_parquet(engine="fastparquet", index=False) with fastparquet 2026.11.0.
		// The sex column holds "F", a null and an empty string, which has the same bytes as padding.
		content, err := os.ReadFile("testdata/fastparquet.parquet")
		require.NoError(t, err)
		fixture{name: "input.parquet", content: string(content)}.
			requireResult(t, []string{"a 60 1 F 0", "b 70 2 _ 1", "c 80 3 _ 0"})
		return
	}
	var stderr strings.Builder
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	child.Env = append(os.Environ(), "CIRRUS_TEST_PADDED_PARQUET=1")
	child.Stderr = &stderr
	stdout, err := child.Output()
	require.NoError(t, err, "%s%s", stdout, &stderr)
	require.Contains(t, string(stdout), "--- PASS: "+t.Name())
	require.Empty(t, stderr.String())
}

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
	slowtest.SkipIfShort(t)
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

func TestNarrowParquetTypes(t *testing.T) {
	type row struct {
		ID        uint32 `parquet:"id"`
		HeartRate int32  `parquet:"heart_rate"`
		Admitted  int32  `parquet:"admitted,date"`
		Sex       string `parquet:"sex"`
		Sepsis    bool   `parquet:"sepsis"`
	}
	fixture{
		content: encodeParquet(t, row{1 << 31, 80, 12, "F", true}),
		mapping: "{time_zone: '+08:00', columns: {crp: {source: admitted, days_since: 1970-01-03}}}",
	}.requireResult(t, []string{"2147483648 80 10 F 1"})
}

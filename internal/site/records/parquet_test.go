package records

import (
	"bytes"
	"image"
	"image/color"
	"image/png"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/stretchr/testify/require"
)

type partRow struct {
	ID        int      `parquet:"id"`
	HeartRate int      `parquet:"heart_rate"`
	CRP       *float64 `parquet:"crp"`
}

func TestPartitionDirectoriesSupplyFields(t *testing.T) {
	writeFiles(t, map[string]string{
		"t/_SUCCESS": "", "t/_temporary/0.parquet": "",
		"t/sepsis=0/sex=F/0.parquet":                            encodeParquet(t, partRow{1, 60, new(1.0)}),
		"t/sepsis=%31/sex=__HIVE_DEFAULT_PARTITION__/0.parquet": encodeParquet(t, partRow{2, 70, nil}),
	})
	for _, pattern := range []string{"t", "t/*", "t/*/*/*.parquet"} {
		data, _, err := ReadFiles(labSchema, ExpandPatterns([]string{pattern}), Options{})
		require.NoError(t, err)
		require.Equal(t, []string{"2 70 _ _ 1", "1 60 1 F 0"}, formatRows(data))
	}
}

func TestFilesOfVersionedTablesAreRefused(t *testing.T) {
	for expected, logPath := range map[string]string{
		"Delta": "t/_delta_log/0.json", "Iceberg": "t/metadata/v1.metadata.json", "Hudi": "t/.hoodie/hoodie.properties",
	} {
		writeFiles(t, map[string]string{"t/data/year=2020/0.parquet": encodeParquet(t, typedRows...), logPath: ""})
		require.NoError(t, os.Symlink(filepath.Join("t", "data"), "link"))
		for _, pattern := range []string{"t", "link/*/*.parquet"} {
			_, _, err := ReadFiles(labSchema, ExpandPatterns([]string{pattern}), Options{})
			require.ErrorContains(t, err, "belongs to the "+expected+" table")
		}
	}
}

func encodeParquetWith[Row any](t *testing.T, rows []Row, options ...parquet.WriterOption) string {
	var file bytes.Buffer
	require.NoError(t, parquet.Write(&file, rows, options...))
	return file.String()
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
	input.requireResult(t, listRows("1"), "unknown_time_zone x 2")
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

func encodePNG(t *testing.T, fill color.Color) string {
	picture := image.NewPaletted(image.Rect(0, 0, 40, 40), color.Palette{fill})
	var encoded strings.Builder
	require.NoError(t, png.Encode(&encoded, picture))
	return encoded.String()
}

func TestParquetImagesMayBeFilesOrPaths(t *testing.T) {
	type row[Image any] struct {
		ID    int
		Image Image
		Label string
	}
	type imageStruct struct {
		Bytes []byte `parquet:"bytes,optional"`
		Path  string `parquet:"path,optional"`
	}
	gray := encodePNG(t, color.Gray{Y: 50})
	for _, content := range []string{
		encodeParquet(t, row[string]{1, gray, "normal"}, row[string]{2, "red.png", "normal"}, row[string]{3, "lost.png", "normal"}),
		encodeParquet(t, row[imageStruct]{1, imageStruct{[]byte(gray), "stale.png"}, "normal"},
			row[imageStruct]{2, imageStruct{Path: "red.png"}, "normal"}, row[imageStruct]{3, imageStruct{Path: "lost.png"}, "normal"}),
	} {
		input := fixture{
			schema:     scanSchema,
			content:    content,
			otherFiles: map[string]string{"red.png": encodePNG(t, color.RGBA{R: 255, A: 255})},
		}
		report := input.requireResult(
			t,
			[]string{"1 50 normal", "2 76 normal"},
			"converted_image image 1",
			"unreadable_image image 1",
		)
		require.Equal(t, []string{"red.png: color converted to gray"}, report.Issues[0].Examples)
		require.Contains(t, report.Issues[1].Examples[0], "lost.png: ")
	}
}

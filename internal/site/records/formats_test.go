package records

import (
	"archive/zip"
	"bytes"
	"fmt"
	"image"
	"image/png"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
	"github.com/xuri/excelize/v2"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/schema"
)

var scanSchema = schema.MustParse(`{name: scans, kind: scan, patient_id: id, max_rows_per_patient: 2, label: label,
	columns: [{name: image, type: image, height: 28, width: 28}, {name: label, type: category, values: [normal, pneumonia]}]}`)

func writeExtract(t testing.TB, extract simulator.Extract, extension string) string {
	write, err := extract.SelectWriter(extension)
	require.NoError(t, err)
	file, err := os.Create(filepath.Join(t.TempDir(), "input"+extension))
	require.NoError(t, err)
	require.NoError(t, write(file))
	require.NoError(t, file.Close())
	return file.Name()
}

// Exact equality also shows that a mostly blank column, troponin, stays blank and never becomes zero.
func TestSimulatedFilesAreReadBackExactly(t *testing.T) {
	for tableSchema, extensions := range map[*schema.Schema][]string{
		simulator.LabSchema(): {".csv", ".parquet"}, simulator.ScanSchema(): {".npz", ".parquet"},
	} {
		expected := simulator.Simulate(tableSchema, 1, 13, 5000)
		for _, extension := range extensions {
			path := writeExtract(
				t,
				simulator.Extract{Schema: tableSchema, Seed: 1, SiteIndex: 13, PatientCount: 5000},
				extension,
			)
			data, report, err := Read(tableSchema, path, Options{})
			require.NoError(t, err)
			require.Empty(t, report.Issues)
			require.True(t, slices.EqualFunc(expected.Columns, data.Columns, bytes.Equal), extension)
			require.Equal(t, expected.Patients, data.Patients)
		}
	}
}

func encodeParquet[Row any](t testing.TB, rows ...Row) string {
	var file bytes.Buffer
	require.NoError(t, parquet.Write(&file, rows, parquet.MaxRowsPerRowGroup(2)))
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

func TestParquetTypes(t *testing.T) {
	fixture{content: encodeParquet(t, typedRows...)}.
		requireResult(t, []string{"1152921504606846976 80 1.5 F 1", "1152921504606846977 _ 0 _ 0", "3 _ 25.4 M 0"})
	fixture{content: encodeParquet[typedRow](t)}.requireResult(t, nil)
}

func TestParquetPixelLists(t *testing.T) {
	type row struct {
		ID    int
		Image []int32 `parquet:",list"`
		Label string
	}
	content := encodeParquet(t, row{1, slices.Repeat([]int32{200}, 784), "normal"}, row{2, nil, "normal"},
		row{3, slices.Repeat([]int32{256}, 784), "normal"}, row{4, slices.Repeat([]int32{7}, 784), "pneumonia"})
	fixture{
		schema:  scanSchema,
		content: content,
	}.requireResult(
		t,
		[]string{"1 200 normal", "4 7 pneumonia"},
		"unreadable_image image 2",
	)
}

func TestExcelUsesStoredValues(t *testing.T) {
	workbook := excelize.NewFile()
	_, err := workbook.NewSheet("Data")
	require.NoError(t, err)
	for index, row := range [][]any{{"Export"}, {}, {"ID", "Drawn", "CRP", "Sex", "Sepsis"},
		{1, time.Date(2023, 3, 1, 9, 0, 0, 0, time.UTC), 1.5, "F", true}, {nil, "2023-03-02", "<0.5", nil, false}} {
		require.NoError(t, workbook.SetSheetRow("Data", fmt.Sprint("B", index+1), &row))
	}
	roundedStyle, err := workbook.NewStyle(&excelize.Style{NumFmt: 1})
	require.NoError(t, err)
	require.NoError(t, workbook.SetCellStyle("Data", "D4", "D4", roundedStyle))
	content, err := workbook.WriteToBuffer()
	require.NoError(t, err)
	fixture{
		name:    "input.xlsx",
		content: content.String(),
		mapping: "{fill_down: id, columns: {heart_rate: {source: Drawn, days_since: 2023-01-01}}}",
	}.
		requireResult(
			t,
			[]string{"1 59 1.5 F 1", "1 60 0.4 _ 0"},
			"censored crp 1",
		)
}

func encodeArray(dataType, shape, content string) string {
	header := fmt.Sprintf("{'descr': '%s', 'fortran_order': False, 'shape': (%s), }\n", dataType, shape)
	return "\x93NUMPY\x01\x00" + string([]byte{byte(len(header)), 0}) + header + content
}

func newNumPyFixture(t testing.TB, images, labels, ids string) fixture {
	var file bytes.Buffer
	archive := zip.NewWriter(&file)
	for name, content := range map[string]string{"images.npy": images, "labels.npy": labels, "id.npy": ids} {
		entry, err := archive.CreateHeader(&zip.FileHeader{Name: name})
		require.NoError(t, err)
		_, err = entry.Write([]byte(content))
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	return fixture{schema: scanSchema, name: "input.npz", content: file.String()}
}

var (
	imagesArray = encodeArray("|u1", "3, 28, 28", strings.Repeat("A", 3*784))
	labelsArray = encodeArray(">i2", "3, 1", "\x00\x01\xff\xff\x00\x00")
	idsArray    = encodeArray("<U1", "3,", "a\x00\x00\x00b\x00\x00\x00a\x00\x00\x00")
)

func TestNumPyArrays(t *testing.T) {
	input := newNumPyFixture(t, imagesArray, labelsArray, idsArray)
	input.requireResult(t, []string{"a 65 pneumonia", "a 65 normal"}, "unknown_category label 1", "no_label label 1")
	input.content = strings.Replace(input.content, "AAAAAAAA", "AAAAAAAB", 1)
	for expected, input := range map[string]fixture{
		"checksum error":     input,
		"expected uint8":     newNumPyFixture(t, encodeArray("<f4", "3, 28, 28", ""), labelsArray, idsArray),
		"expected (N,28,28)": newNumPyFixture(t, encodeArray("|u1", "3, 64, 64", ""), labelsArray, idsArray),
		"the limit of":       newNumPyFixture(t, encodeArray("|u1", "999999999999, 784", ""), labelsArray, idsArray),
		"length differs":     newNumPyFixture(t, imagesArray, encodeArray("|u1", "1,", "\x00"), idsArray),
		"astype(str)":        newNumPyFixture(t, imagesArray, labelsArray, encodeArray("|O", "3,", "")),
	} {
		_, _, err := input.readInput(t)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzNumPyArrays(f *testing.F) {
	f.Add(labelsArray, idsArray)
	f.Fuzz(func(t *testing.T, labels, ids string) {
		if data, _, err := newNumPyFixture(t, imagesArray, labels, ids).readInput(t); err != nil {
			require.NotContains(t, err.Error(), "runtime error")
		} else {
			require.LessOrEqual(t, len(formatRows(data)), 3)
		}
	})
}

func TestManifestSkipsUnreadableImages(t *testing.T) {
	var encoded bytes.Buffer
	require.NoError(
		t,
		png.Encode(
			&encoded,
			&image.Gray{Pix: bytes.Repeat([]byte{90}, 64*50), Stride: 64, Rect: image.Rect(0, 0, 64, 50)},
		),
	)
	fixture{
		schema:     scanSchema,
		content:    "id,image,label\n1,absent.png,normal\n2,.\\a.png,pneumonia\n3,cut.png,normal\n4,.,normal\n",
		otherFiles: map[string]string{"a.png": encoded.String(), "cut.png": encoded.String()[:50]},
	}.requireResult(t, []string{"2 90 pneumonia"}, "unreadable_image image 3")
}

func BenchmarkRead(b *testing.B) {
	for _, extension := range []string{".csv", ".parquet"} {
		b.Run(extension[1:], func(b *testing.B) {
			path := writeExtract(b, simulator.Extract{Schema: simulator.LabSchema(), PatientCount: 200_000}, extension)
			for b.Loop() {
				_, _, err := Read(simulator.LabSchema(), path, Options{})
				require.NoError(b, err)
			}
		})
	}
}

func encodeWorkbook(t *testing.T, rows ...[]any) string {
	workbook := excelize.NewFile()
	for index, row := range rows {
		require.NoError(t, workbook.SetSheetRow("Sheet1", fmt.Sprint("A", index+1), &row))
	}
	content, err := workbook.WriteToBuffer()
	require.NoError(t, err)
	return content.String()
}

func TestDecimalCommaAppliesToTextCellsOnly(t *testing.T) {
	input := newColumnFixture("type: integer, min: 0, max: 2540", `decimal: ","`)
	input.name = "input.xlsx"
	input.content = encodeWorkbook(
		t,
		[]any{"y", "x"},
		[]any{"a", "1.230"},
		[]any{"a", 120.004},
		[]any{"a", "<2.000"},
		[]any{"a", 29.9},
	)
	input.requireResult(t, listRows("1230 120 1990 30"), "censored x 1")
}

func TestSourceNamesNumPyArrays(t *testing.T) {
	input := newNumPyFixture(t, imagesArray, labelsArray, idsArray)
	input.content = strings.NewReplacer("images.npy", "x_test.npy", "labels.npy", "y_test.npy").Replace(input.content)
	_, _, err := input.readInput(t)
	require.ErrorContains(t, err, "the mapping's source")
	input.mapping = "columns: {image: {source: x_test}, label: {source: y_test}}"
	input.requireResult(t, []string{"a 65 pneumonia", "a 65 normal"}, "unknown_category label 1", "no_label label 1")
}

package batchfile

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batchfile/batchfiletest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
)

// newWidthSchema returns a schema with a column of every bit width.
func newWidthSchema() *schema.Schema {
	document := `{name: widths, kind: table, one_row_per_patient: true, label: label, columns: [
		{name: label, type: category, values: ["no", "yes", "ünknown"]},
		{name: constant, type: category, values: [only]},
		{name: lactate, type: float, min: 0.1, max: 30, scale: log}`
	for bitWidth := 1; bitWidth <= 8; bitWidth++ {
		document += fmt.Sprintf(", {name: width_%d, type: integer, min: -1, max: %d}", bitWidth, 1<<bitWidth-2)
	}
	return schema.MustParse(document + "]}")
}

// newRandomBatch fills a batch with codes that are missing with probability missingFraction.
func newRandomBatch(tableSchema *schema.Schema, rowCount int, missingFraction float64) (*batch.Batch, []float32) {
	random := rand.New(rand.NewPCG(1, uint64(rowCount)))
	result := batch.New(tableSchema, rowCount)
	for index, cells := range result.Columns {
		column := &tableSchema.Columns[index]
		for cellIndex := range cells {
			switch {
			case column.Type == schema.TypeImage:
				cells[cellIndex] = byte(random.Uint32())
			case index != tableSchema.LabelIndex() && random.Float64() < missingFraction:
				cells[cellIndex] = column.MissingCode()
			default:
				cells[cellIndex] = byte(random.IntN(column.LevelCount()))
			}
		}
	}
	probabilities := make([]float32, rowCount*tableSchema.ClassCount())
	for index := range probabilities {
		probabilities[index] = random.Float32()
	}
	return result, probabilities
}

func TestFilesHoldTheBatch(t *testing.T) {
	for _, tableSchema := range []*schema.Schema{newWidthSchema(), simulator.ScanSchema()} {
		for _, rowCount := range []int{1, 7, 8, 63, 64, 65, 1003} {
			for _, missingFraction := range []float64{0, 0.3, 1} {
				original, probabilities := newRandomBatch(tableSchema, rowCount, missingFraction)
				require.LessOrEqual(t, len(Encode(original)), computeMaxSize(tableSchema, rowCount))
				view := EncodeView(original, probabilities)
				for _, file := range [][]byte{Encode(original), view} {
					decoded, err := Decode(tableSchema, file)
					require.NoError(t, err)
					require.Equal(t, original.Bytes(), decoded.Bytes())
				}
				compareWithLibraryReader(t, original, probabilities, view)
				padded := Pad(bytes.Clone(view), ComputeMaxViewSize(tableSchema, rowCount))
				require.Len(t, padded, ComputeMaxViewSize(tableSchema, rowCount))
				compareWithLibraryReader(t, original, probabilities, padded)
				decodedProbabilities, err := DecodeProbabilities(tableSchema, view)
				require.NoError(t, err)
				require.Equal(t, probabilities, decodedProbabilities)
				batchfiletest.RequireTrueNullCounts(t, view)
			}
		}
	}
}

func compareWithLibraryReader(t *testing.T, original *batch.Batch, probabilities []float32, file []byte) {
	reader := parquet.NewReader(bytes.NewReader(file))
	rows := make([]parquet.Row, 1)
	classCount := original.Schema.ClassCount()
	for row := range original.RowCount {
		readCount, err := reader.ReadRows(rows)
		require.Equal(t, 1, readCount, err)
		var expected []any
		for index := range original.Columns {
			expected = append(expected, getCellValue(original, index, row))
		}
		for _, probability := range probabilities[row*classCount:][:classCount] {
			expected = append(expected, probability)
		}
		require.Len(t, rows[0], len(expected))
		for index, value := range rows[0] {
			require.True(t, parquet.Equal(parquet.ValueOf(expected[index]), value), "row %d, value %d", row, index)
		}
	}
}

func getCellValue(b *batch.Batch, columnIndex, row int) any {
	column := &b.Schema.Columns[columnIndex]
	code := b.Columns[columnIndex][row]
	switch {
	case column.Type == schema.TypeImage:
		return [schema.ImageSize]byte(b.Pixels()[row*schema.ImageSize:])
	case code == column.MissingCode():
		return nil
	case column.Type == schema.TypeCategory:
		return column.Values[code]
	case column.Type == schema.TypeInteger:
		return int64(column.Levels()[code])
	}
	return column.Levels()[code]
}

// The view of a pinned version is rendered on demand, so a library upgrade must not change it.
func TestEncodingIsStable(t *testing.T) {
	file := EncodeView(newRandomBatch(newWidthSchema(), 100, 0.3))
	require.Equal(t, "c1370cb2a9326bf8b5f358aff2ca0e1f2cb720db2a37295ea465d86ae7877833", digest.Sum(file).String())
	require.Equal(t, "56ec818e6d615c44a499ac8e149172cc7202ced6a50f67fd021cc0a98a81dd01",
		digest.Sum(batchfiletest.DeclareNoNulls(t, file)).String(), "only the null counts differ from release 0.3.0")
}

func TestExportCorrectsStoredNullCountsAndKeepsRowsAndSize(t *testing.T) {
	for _, rowCount := range []int{1, 65, batch.MaxRowCount} {
		for _, missingFraction := range []float64{0, 0.3, 1} {
			original, _ := newRandomBatch(newWidthSchema(), rowCount, missingFraction)
			current := Encode(original)
			for _, stored := range [][]byte{current, batchfiletest.DeclareNoNulls(t, current)} {
				exported, err := Export(original.Schema, stored)
				require.NoError(t, err)
				batchfiletest.RequireTrueNullCounts(t, exported)
				require.Len(t, exported, ComputeExportSize(original.Schema, rowCount, len(stored)))
				decoded, err := Decode(original.Schema, exported)
				require.NoError(t, err)
				require.Equal(t, original.Bytes(), decoded.Bytes())
				if missingFraction == 0 || bytes.Equal(stored, current) {
					require.Equal(t, stored, exported, "a file with true metadata keeps its digest")
				}
			}
		}
	}
}

func TestDecodeRefusesForeignAndTruncatedFiles(t *testing.T) {
	original, _ := newRandomBatch(newWidthSchema(), 20, 0.3)
	file := Encode(original)
	_, err := Decode(simulator.LabSchema(), file)
	require.ErrorContains(t, err, "another schema")
	for size := range len(file) {
		_, err := Decode(original.Schema, file[:size])
		require.Error(t, err)
	}
	var foreign bytes.Buffer
	require.NoError(t, parquet.Write(&foreign, []struct{ Label string }{{"no"}}))
	_, err = Decode(original.Schema, foreign.Bytes())
	require.ErrorContains(t, err, "was written by")
}

func FuzzDecode(f *testing.F) {
	schemas := []*schema.Schema{newWidthSchema(), simulator.ScanSchema()}
	for _, tableSchema := range schemas {
		f.Add(EncodeView(newRandomBatch(tableSchema, 3, 0.3)))
	}
	f.Add(EncodeView(newRandomBatch(schemas[0], 130, 0.3)))
	f.Fuzz(func(t *testing.T, file []byte) {
		for _, tableSchema := range schemas {
			if decoded, err := Decode(tableSchema, file); err == nil {
				repeated, err := Decode(tableSchema, Encode(decoded))
				require.NoError(t, err)
				require.Equal(t, decoded.Bytes(), repeated.Bytes())
			}
		}
	})
}

func BenchmarkFile(b *testing.B) {
	for _, tableSchema := range []*schema.Schema{simulator.LabSchema(), simulator.ScanSchema()} {
		original, _ := newRandomBatch(tableSchema, batch.DefaultRowCount, 0.3)
		file := Encode(original)
		b.Run("encode/"+tableSchema.Name, func(b *testing.B) {
			for b.Loop() {
				Encode(original)
			}
			b.ReportMetric(float64(len(file)), "file_bytes")
		})
		b.Run("decode/"+tableSchema.Name, func(b *testing.B) {
			for b.Loop() {
				_, err := Decode(tableSchema, file)
				require.NoError(b, err)
			}
		})
	}
}

package batchfile

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batchfile/batchfiletest"
	"cirrus.example/cirrus/internal/format/schema"
)

func newSkewedFile(rowCount int) []byte { return Encode(newSkewedBatch(rowCount)) }

// newSkewedBatch has a column of each bit width, with frequent low codes, and one that is constant.
// Every other column has missing cells, mostly in the same rows.
func newSkewedBatch(rowCount int) *batch.Batch {
	var columns []string
	for _, maxValue := range []int{1, 3, 7, 15, 31, 63, 127, 200, 100} {
		columns = append(columns, fmt.Sprintf("{name: c%d, type: integer, min: 0, max: %d}", maxValue, maxValue))
	}
	tableSchema := schema.MustParse(`{name: t, kind: table, one_row_per_patient: true, label: label, columns: [` +
		strings.Join(columns, ",") + `, {name: label, type: category, values: ["0", "1"]}]}`)
	rows := batch.New(tableSchema, rowCount)
	random := rand.New(rand.NewPCG(1, 2))
	for index, codes := range rows.Columns[:8] {
		column := &tableSchema.Columns[index]
		for row := range codes {
			codes[row] = byte(random.IntN(1 + random.IntN(1+random.IntN(column.LevelCount()))))
			isMissing := random.IntN(10) == 0
			if index > 0 && random.IntN(50) > 0 {
				isMissing = rows.Columns[0][row] == tableSchema.Columns[0].MissingCode()
			}
			if index%2 == 0 && isMissing {
				codes[row] = column.MissingCode()
			}
		}
	}
	return rows
}

func requireRoundTrip(t *testing.T, compressor *Compressor, file []byte) (compressed []byte) {
	t.Helper()
	compressed = compressor.Compress(file)
	require.NotNil(t, compressed)
	restored, err := Decompress(compressed, len(file))
	require.NoError(t, err)
	require.True(t, bytes.Equal(file, restored))
	return compressed
}

func TestCompressionIsLossless(t *testing.T) {
	var shared Compressor
	for _, rowCount := range []int{5000, 20_001, batch.MaxRowCount, 3 * maxRunGroupCount * groupSize / 2} {
		requireRoundTrip(t, new(Compressor), newSkewedFile(rowCount))
		requireRoundTrip(t, &shared, newSkewedFile(rowCount))
	}
}

func TestFileOfRelease030IsCompressed(t *testing.T) {
	requireRoundTrip(t, new(Compressor), batchfiletest.DeclareNoNulls(t, newSkewedFile(5000)))
}

func TestCompressorCodesValuesThatItsFirstFileLacked(t *testing.T) {
	var compressor Compressor
	rows := newSkewedBatch(20_000)
	requireRoundTrip(t, &compressor, Encode(rows))
	for index, codes := range rows.Columns[:9] {
		for code := range int(rows.Schema.Columns[index].MissingCode()) + 1 {
			codes[code] = byte(code)
		}
	}
	// This column is larger when it is coded than as it is.
	for row := range rows.Columns[6] {
		rows.Columns[6][row] = 127
	}
	requireRoundTrip(t, &compressor, Encode(rows))
}

func TestSimilarBitmapsAreCodedAsDifferences(t *testing.T) {
	file := newSkewedFile(20_000)
	compressed := requireRoundTrip(t, new(Compressor), file)
	runs, _, err := parseRuns(compressed[headerSize:], compressionVersion, len(file))
	require.NoError(t, err)
	differenceCount := 0
	for _, run := range runs {
		if run.baseDistance > 0 {
			differenceCount++
			require.Less(t, len(run.content), run.getSize()/4)
		}
	}
	require.Equal(t, 3, differenceCount)
}

func TestRemainderIsTheSameInAllFilesOfATable(t *testing.T) {
	var frames [][]byte
	for _, rowCount := range []int{5000, 7001} {
		file := newSkewedFile(rowCount)
		_, frame, err := parseRuns(new(Compressor).Compress(file)[headerSize:], compressionVersion, len(file))
		require.NoError(t, err)
		frames = append(frames, frame)
	}
	require.Equal(t, frames[0], frames[1])
}

func TestOtherFilesAreNotCompressed(t *testing.T) {
	for _, file := range [][]byte{nil, make([]byte, 1<<20), newSkewedFile(1)} {
		require.Nil(t, new(Compressor).Compress(file))
	}
}

func TestDamagedCompressionIsNeverDecodedToOtherBytes(t *testing.T) {
	file := newSkewedFile(5000)
	compressed := new(Compressor).Compress(file)
	for offset := 0; offset < len(compressed); offset += 1 + offset/100 {
		_, err := Decompress(compressed[:offset:offset], len(file))
		require.Error(t, err)
		damaged := bytes.Clone(compressed)
		damaged[offset] ^= 1 << (offset % 8)
		restored, err := Decompress(damaged, len(file))
		require.True(t, err != nil || bytes.Equal(file, restored), offset)
	}
}

// The stored file must open in every later release, whatever Encode and Compress write by then.
func TestStoredCompressionVersionsOpen(t *testing.T) {
	for name, fileSize := range map[string]int{"compressed.v1": 34521, "compressed.v2": 34522} {
		compressed, err := os.ReadFile("testdata/" + name)
		require.NoError(t, err)
		_, err = Decompress(compressed, fileSize)
		require.NoError(t, err, "Decompress verifies the checksum of the original")
	}
}

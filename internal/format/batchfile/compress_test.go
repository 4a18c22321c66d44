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
	"cirrus.example/cirrus/internal/format/schema"
)

// newSkewedFile has a column of each bit width, with frequent low codes and missing cells, and
// one that is constant.
func newSkewedFile(rowCount int) []byte {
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
			if index%2 == 0 && random.IntN(10) == 0 {
				codes[row] = column.MissingCode()
			}
		}
	}
	return Encode(rows)
}

func TestCompressionIsLossless(t *testing.T) {
	for _, rowCount := range []int{5000, 20_001, batch.MaxRowCount, 3 * maxRunGroupCount * groupSize / 2} {
		file := newSkewedFile(rowCount)
		compressed := Compress(file)
		require.NotNil(t, compressed, rowCount)
		restored, err := Decompress(compressed, len(file))
		require.NoError(t, err)
		require.True(t, bytes.Equal(file, restored), rowCount)
	}
}

func TestOtherFilesAreNotCompressed(t *testing.T) {
	for _, file := range [][]byte{nil, make([]byte, 1<<20), newSkewedFile(1)} {
		require.Nil(t, Compress(file))
	}
}

func TestDamagedCompressionIsNeverDecodedToOtherBytes(t *testing.T) {
	file := newSkewedFile(5000)
	compressed := Compress(file)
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
func TestStoredCompressionVersion1Opens(t *testing.T) {
	compressed, err := os.ReadFile("testdata/compressed.v1")
	require.NoError(t, err)
	_, err = Decompress(compressed, 34521)
	require.NoError(t, err, "Decompress verifies the checksum of the original")
}

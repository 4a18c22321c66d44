package batchfile

import (
	"bytes"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
)

func TestCompactScansAreStoredAsRecordsAndExportedAsPixels(t *testing.T) {
	compact := simulator.ScanSchema().ResolveEncoding(schema.EncodingCompact)
	for _, rowCount := range []int{1, 19, 200, 1400, batch.DefaultRowCount} {
		original, _ := newRandomBatch(compact, rowCount, 0)
		uploaded, err := batch.ParseUpload(compact, original.EncodeUpload().Content)
		require.NoError(t, err)
		stored := Encode(uploaded)
		require.Less(t, len(stored), 1000+113*rowCount)
		exported, err := Export(compact, stored)
		require.NoError(t, err)
		require.Len(t, exported, ComputeExportSize(compact, rowCount, len(stored)))

		original.ApplyEncoding()
		for _, file := range [][]byte{stored, exported} {
			decoded, err := Decode(compact, file)
			require.NoError(t, err)
			require.True(t, bytes.Equal(original.Bytes(), decoded.Bytes()))
		}
		type row struct {
			Image [schema.ImageSize]byte `parquet:"image"`
		}
		rows, err := parquet.Read[row](bytes.NewReader(exported), int64(len(exported)))
		require.NoError(t, err)
		require.Equal(t, original.Pixels()[(rowCount-1)*schema.ImageSize:], rows[rowCount-1].Image[:])
	}
}

func TestCompactUploadsAreValidated(t *testing.T) {
	compact := simulator.ScanSchema().ResolveEncoding(schema.EncodingCompact)
	original, _ := newRandomBatch(compact, 10, 0)
	valid := original.EncodeUpload().Content
	original.Labels()[9] = byte(compact.ClassCount())
	raw, _ := newRandomBatch(simulator.ScanSchema(), 10, 0)
	for expected, content := range map[string][]byte{
		"has 7890 bytes": original.Bytes(), "has 1169 bytes": valid[:len(valid)-1],
		"unknown code": original.EncodeUpload().Content, "schema other than": raw.Bytes(),
	} {
		_, err := batch.ParseUpload(compact, content)
		require.ErrorContains(t, err, expected)
	}
}

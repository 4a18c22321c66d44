// Package batchfiletest checks Parquet files with a library reader, and rebuilds those of earlier releases.
package batchfiletest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
	"github.com/stretchr/testify/require"
)

const magic = "PAR1"

func openFile(t testing.TB, file []byte) *parquet.File {
	opened, err := parquet.OpenFile(bytes.NewReader(file), int64(len(file)))
	require.NoError(t, err)
	return opened
}

// RequireTrueNullCounts compares each column's declared null count with a scan of its pages.
func RequireTrueNullCounts(t testing.TB, file []byte) {
	opened := openFile(t, file)
	for index, chunk := range opened.RowGroups()[0].ColumnChunks() {
		pages := chunk.Pages()
		var nullCount int64
		for {
			page, err := pages.ReadPage()
			if errors.Is(err, io.EOF) {
				break
			}
			require.NoError(t, err)
			nullCount += page.NumNulls()
		}
		require.NoError(t, pages.Close())
		metadata := opened.Metadata().RowGroups[0].Columns[index].MetaData
		require.Equal(t, nullCount, metadata.Statistics.NullCount, "null count of %v", metadata.PathInSchema)
	}
}

// DeclareNoNulls returns file as releases 0.1.0 to 0.3.0 wrote it: with the same page bodies, and with
// a null count of zero in every data page header and column chunk.
func DeclareNoNulls(t testing.TB, file []byte) []byte {
	protocol := new(thrift.CompactProtocol)
	marshal := func(value any) []byte {
		encoded, err := thrift.Marshal(protocol, value)
		require.NoError(t, err)
		return encoded
	}
	result := []byte(magic)
	copyPage := func(offset int64) (newOffset int64) {
		reader := protocol.NewReaderFromBytes(file[offset:])
		// This type writes the page statistics even if they are zero.
		var header format.PageHeader
		require.NoError(t, thrift.NewDecoder(reader).Decode(&header))
		newOffset = int64(len(result))
		result = append(result, marshal(&header)...)
		result = append(result, file[int(offset)+reader.BytesRead():][:header.CompressedPageSize]...)
		return newOffset
	}
	footer := openFile(t, file).Metadata()
	rowGroup := &footer.RowGroups[0]
	for index := range rowGroup.Columns {
		chunk := &rowGroup.Columns[index].MetaData
		start := len(result)
		if chunk.DictionaryPageOffset != 0 {
			chunk.DictionaryPageOffset = copyPage(chunk.DictionaryPageOffset)
		}
		chunk.DataPageOffset = copyPage(chunk.DataPageOffset)
		chunk.TotalCompressedSize = int64(len(result) - start)
		chunk.TotalUncompressedSize = chunk.TotalCompressedSize
		chunk.Statistics.NullCount = 0
	}
	rowGroup.TotalByteSize = int64(len(result) - len(magic))
	encodedFooter := marshal(footer)
	result = binary.LittleEndian.AppendUint32(append(result, encodedFooter...), uint32(len(encodedFooter)))
	return append(result, magic...)
}

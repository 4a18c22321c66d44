package batchfile

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// pageHeader is the part of format.PageHeader that this package writes. It is coded here, in Thrift's
// compact protocol, because a file has two for each column and package thrift works by reflection.
type pageHeader struct {
	pageType         format.PageType
	size, valueCount int
	encoding         format.Encoding
}

// A field starts with the increment of its number in four bits, and its type in four.
const (
	nextIntegerField      = 1<<4 | 5
	dataHeaderField       = 2<<4 | 12
	dictionaryHeaderField = 4<<4 | 12
	structEnd             = 0
)

func appendIntegerFields(output []byte, values ...int) []byte {
	for _, value := range values {
		output = binary.AppendVarint(append(output, nextIntegerField), int64(value))
	}
	return output
}

func (h pageHeader) appendTo(output []byte) []byte {
	// The uncompressed and the compressed size are equal.
	output = appendIntegerFields(output, int(h.pageType), h.size, h.size)
	if h.pageType == format.DictionaryPage {
		output = appendIntegerFields(append(output, dictionaryHeaderField), h.valueCount, int(h.encoding))
	} else {
		// The last two are the encodings of the definition and repetition levels.
		output = append(output, dataHeaderField)
		output = appendIntegerFields(output, h.valueCount, int(h.encoding), int(format.RLE), int(format.RLE))
	}
	return append(output, structEnd, structEnd)
}

// cutPage splits input into its first page and the rest.
func cutPage(input []byte) (header pageHeader, body, rest []byte, err error) {
	header, rest, isOwn := cutOwnHeader(input)
	if !isOwn {
		if header, rest, err = cutAnyHeader(input); err != nil {
			return header, nil, nil, fmt.Errorf("parse page header: %w", err)
		}
	}
	if header.size < 0 || header.size > len(rest) {
		return header, nil, nil, fmt.Errorf("page size %d exceeds the file", header.size)
	}
	return header, rest[:header.size], rest[header.size:], nil
}

// cutOwnHeader reverses appendTo.
func cutOwnHeader(input []byte) (header pageHeader, rest []byte, isOwn bool) {
	fields := input
	// readInteger skips fieldCount field headers. The comparison below finds any other input.
	readInteger := func(fieldCount int) int {
		fields = fields[min(fieldCount, len(fields)):]
		value, size := binary.Varint(fields)
		fields = fields[max(size, 0):]
		return int(value)
	}
	header.pageType = format.PageType(readInteger(1))
	header.size = readInteger(1)
	readInteger(1)
	header.valueCount = readInteger(2)
	header.encoding = format.Encoding(readInteger(1))

	var encoded [64]byte
	rest, isOwn = bytes.CutPrefix(input, header.appendTo(encoded[:0]))
	return header, rest, isOwn
}

// cutAnyHeader also reads the headers of release 0.3.0, which have statistics.
func cutAnyHeader(input []byte) (header pageHeader, rest []byte, err error) {
	reader := compactProtocol.NewReaderFromBytes(input)
	var decoded format.PageHeader
	if err := thrift.NewDecoder(reader).Decode(&decoded); err != nil {
		return header, nil, err
	}
	header.pageType = decoded.Type
	header.size = int(decoded.CompressedPageSize)
	header.valueCount = int(decoded.DataPageHeader.V.NumValues)
	return header, input[reader.BytesRead():], nil
}

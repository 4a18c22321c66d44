package batchfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/imaging"
)

// trailerSize covers the footer's length and the closing magic.
const trailerSize = 4 + len(magic)

// Decode returns the batch in a file written by Encode or EncodeView. It refuses other Parquet
// files. The batch does not alias file, and its Bytes may be passed to bufferpool.Put.
func Decode(tableSchema *schema.Schema, file []byte) (*batch.Batch, error) {
	return decodeRows(tableSchema, file, (*batch.Batch).ValidateCodes)
}

// DecodeView is Decode for a file of EncodeView, whose outcomes may be missing.
func DecodeView(tableSchema *schema.Schema, file []byte) (*batch.Batch, error) {
	return decodeRows(tableSchema, file, (*batch.Batch).ValidateViewCodes)
}

func decodeRows(tableSchema *schema.Schema, file []byte, validate func(*batch.Batch) error) (*batch.Batch, error) {
	rowGroup, err := readRowGroup(tableSchema, file)
	if err != nil {
		return nil, fmt.Errorf("decode a batch file of table %q: %w", tableSchema.Name, err)
	}
	rowCount := int(rowGroup.NumRows)
	decoded := batch.NewPooled(tableSchema, rowCount)
	presentCodes := make([]byte, decoded.RowCount+codePadding)
	for index, cells := range decoded.Columns {
		column := &tableSchema.Columns[index]
		page, err := readDataPage(file, rowGroup.Columns[index].MetaData.DataPageOffset)
		if err == nil && column.Encoding == schema.EncodingCompact && len(page) == rowCount*imaging.RecordSize {
			imaging.DecodeRecords(cells, page)
		} else if err == nil {
			err = decodeCells(cells, presentCodes, page, column)
		}
		if err != nil {
			return nil, fmt.Errorf("decode column %q of a batch file: %w", column.Name, err)
		}
	}
	if err := validate(decoded); err != nil {
		return nil, err
	}
	return decoded, nil
}

func readFooter(file []byte) (*format.FileMetaData, error) {
	footerEnd := len(file) - trailerSize
	if footerEnd < len(magic) || !bytes.HasSuffix(file, []byte(magic)) {
		return nil, errors.New("the file has no Parquet trailer")
	}
	footerStart := int64(footerEnd) - int64(binary.LittleEndian.Uint32(file[footerEnd:]))
	if footerStart < 0 {
		return nil, errors.New("the footer is longer than the file")
	}
	footer := new(format.FileMetaData)
	if err := thrift.Unmarshal(compactProtocol, file[footerStart:footerEnd], footer); err != nil {
		return nil, fmt.Errorf("parse footer: %w", err)
	}
	return footer, nil
}

func readRowGroup(tableSchema *schema.Schema, file []byte) (*format.RowGroup, error) {
	footer, err := readFooter(file)
	if err != nil {
		return nil, err
	}
	switch {
	case footer.CreatedBy != writerName:
		return nil, fmt.Errorf("the file was written by %.80q; expected %q", footer.CreatedBy, writerName)
	case !slices.Equal(footer.KeyValueMetadata, describeOrigin(tableSchema)):
		return nil, errors.New("the file was written for another schema")
	case len(footer.RowGroups) != 1 || len(footer.RowGroups[0].Columns) < len(tableSchema.Columns):
		return nil, fmt.Errorf("expected one row group of %d columns", len(tableSchema.Columns))
	}
	rowGroup := &footer.RowGroups[0]
	if rowGroup.NumRows < 1 || rowGroup.NumRows > maxRowsPerByte*int64(len(file)) ||
		(tableSchema.HasImages() && rowGroup.NumRows*int64(imaging.RecordSize) > int64(len(file))) {
		return nil, fmt.Errorf("a file of %d bytes cannot hold %d rows", len(file), rowGroup.NumRows)
	}
	return rowGroup, nil
}

// maxRowsPerByte holds because every cell has a code or a definition level of at least one bit.
const maxRowsPerByte = 8

// readDataPage returns the body of the page at offset. The capacity of the result extends over at
// least trailerSize further bytes.
func readDataPage(file []byte, offset int64) ([]byte, error) {
	pages := file[:len(file)-trailerSize]
	if offset < 0 || offset > int64(len(pages)) {
		return nil, fmt.Errorf("page offset %d is outside the file", offset)
	}
	_, body, _, err := cutPage(pages[offset:])
	return body, err
}

func decodeCells(cells, presentCodes, page []byte, column *schema.Column) error {
	if column.Type == schema.TypeCourseID {
		return decodeCourseIDs(cells, page)
	}
	if column.Type == schema.TypeImage {
		if len(page) != len(cells) {
			return fmt.Errorf("the page has %d pixels; expected %d", len(page), len(cells))
		}
		copy(cells, page)
		return nil
	}
	bitmap, presentCount, page, err := readDefinitionLevels(page, len(cells))
	if err != nil {
		return err
	}
	groupCount := countGroups(presentCount)
	bitWidth := getBitWidth(column)
	packed, hasHeader := bytes.CutPrefix(page, appendIndexHeader(nil, groupCount, bitWidth))
	if !hasHeader || len(packed) != groupCount*bitWidth {
		return fmt.Errorf("expected one run of %d %d-bit dictionary indexes", presentCount, bitWidth)
	}
	unpackCodes(presentCodes[:groupCount*groupSize], packed[:len(packed)+trailerSize], bitWidth)
	if bitmap == nil {
		copy(cells, presentCodes)
	} else {
		insertMissing(cells, bitmap, presentCodes, column.MissingCode())
	}
	return nil
}

// readDefinitionLevels returns a nil bitmap if every cell is present.
func readDefinitionLevels(page []byte, rowCount int) (bitmap []byte, presentCount int, remainder []byte, err error) {
	if remainder, isRun := bytes.CutPrefix(page, appendLevelRun(nil, rowCount)); isRun {
		return nil, rowCount, remainder, nil
	}
	bitmapSize := countGroups(rowCount)
	remainder, isBitmap := bytes.CutPrefix(page, appendLevelBitmapHeader(nil, bitmapSize))
	if isBitmap && len(remainder) >= bitmapSize {
		presentCount = countSetBits(remainder[:bitmapSize])
		if presentCount <= rowCount {
			return remainder[:bitmapSize], presentCount, remainder[bitmapSize:], nil
		}
	}
	return nil, 0, nil, fmt.Errorf("expected one run of %d definition levels", rowCount)
}

func countSetBits(bitmap []byte) (bitCount int) {
	for ; len(bitmap) >= 8; bitmap = bitmap[8:] {
		bitCount += bits.OnesCount64(binary.LittleEndian.Uint64(bitmap))
	}
	for _, group := range bitmap {
		bitCount += bits.OnesCount8(group)
	}
	return bitCount
}

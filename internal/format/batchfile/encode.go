// Package batchfile writes and reads the Parquet files that the exchange serves.
//
// A file has one uncompressed row group. Each column's dictionary is the schema's grid, so a
// batch's codes are its dictionary indexes and no value is ever converted. The bytes depend only
// on the batch, which keeps the digest of a rendered view constant.
//
// Query engines skip a file on the evidence of its statistics, so every statistic must be true.
// The only one is each column chunk's null count.
package batchfile

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/imaging"
)

// recordColumnSuffix keeps a reader that does not know compact records from taking them for pixels.
const recordColumnSuffix = "_compact_record"

// metadataSize bounds the headers and metadata of one column, without its name.
const metadataSize = 256

// Encode returns the Parquet file of b, in a buffer from package bufferpool. If b has ImageRecords, the file
// holds those and not the pixels, and only Decode and Export can read its images.
func Encode(b *batch.Batch) []byte {
	capacity := computeMaxSize(b.Schema, b.RowCount)
	if b.ImageRecords != nil {
		capacity -= len(b.Pixels()) - len(b.ImageRecords)
	}
	return writeColumns(b, capacity).writeFooter(b)
}

// EncodeView returns the Parquet file of b with an additional column for each outcome. predictions is
// row-major, with Schema.PredictionWidth values for each row.
func EncodeView(b *batch.Batch, predictions []float32) []byte {
	width := b.Schema.PredictionWidth()
	if len(predictions) != b.RowCount*width {
		panic(fmt.Sprintf("got %d predictions for %d rows of %d", len(predictions), b.RowCount, width))
	}
	writer := writeColumns(b, ComputeMaxViewSize(b.Schema, b.RowCount))
	for _, outcome := range b.Schema.Outcomes() {
		if outcome.IsEvent {
			writer.writeEventProbabilities(outcome.PredictionName, predictions)
		} else {
			writer.writePredictions(outcome, predictions, b.RowCount)
		}
	}
	return writer.writeFooter(b)
}

// ComputeMaxViewSize returns an upper bound on the size of EncodeView's result.
func ComputeMaxViewSize(tableSchema *schema.Schema, rowCount int) int {
	size := computeMaxSize(tableSchema, rowCount)
	for _, outcome := range tableSchema.Outcomes() {
		valueCount := rowCount * outcome.PredictionWidth()
		size += 4*valueCount + countGroups(valueCount)
		// computeMaxSize has room for the metadata of a label's prediction.
		if tableSchema.Label == "" {
			size += metadataSize + 2*len(outcome.PredictionName)
		}
	}
	return size
}

// computeMaxSize returns an upper bound on the size of Encode's result.
func computeMaxSize(tableSchema *schema.Schema, rowCount int) int {
	size := 3 * metadataSize
	if tableSchema.Course() != nil {
		size += courseIDSize * rowCount
	}
	for index := range tableSchema.Columns {
		column := &tableSchema.Columns[index]
		size += metadataSize + 2*len(column.Name) + 8*column.LevelCount() + rowCount/8 + rowCount*column.CellSize()
		for _, value := range column.Values {
			size += 4 + len(value)
		}
	}
	return size
}

func getStoredCells(b *batch.Batch, columnIndex int) []byte {
	if b.ImageRecords != nil && b.Schema.Columns[columnIndex].Type == schema.TypeImage {
		return b.ImageRecords
	}
	return b.Columns[columnIndex]
}

type fileWriter struct {
	file     []byte
	elements []format.SchemaElement
	chunks   []format.ColumnChunk

	// Buffers reused across columns. presentCodes is valid only in writeColumns.
	dictionary, bitmap, presentCodes, prefix []byte
}

func writeColumns(b *batch.Batch, capacity int) *fileWriter {
	writer := &fileWriter{
		file:         append(bufferpool.Get(capacity)[:0], magic...),
		elements:     make([]format.SchemaElement, 1, len(b.Columns)+1),
		chunks:       make([]format.ColumnChunk, 0, len(b.Columns)+1),
		bitmap:       make([]byte, countGroups(b.RowCount)),
		presentCodes: bufferpool.Get(b.RowCount + codePadding),
	}
	defer bufferpool.Put(writer.presentCodes)
	for index := range b.Columns {
		column := &b.Schema.Columns[index]
		cells := getStoredCells(b, index)
		element := describeColumn(column)
		switch column.Type {
		case schema.TypeImage:
			if b.ImageRecords != nil {
				element.Name += recordColumnSuffix
				element.TypeLength = thrift.New(int32(imaging.RecordSize))
			}
			writer.writeImages(element, cells)
		case schema.TypeCourseID:
			writer.writeCourseIDs(element, b)
		default:
			writer.writeCodes(element, column, cells)
		}
		writer.elements = append(writer.elements, element)
	}
	return writer
}

func (w *fileWriter) writeCodes(element format.SchemaElement, column *schema.Column, codes []byte) {
	chunkOffset := len(w.file)
	w.dictionary = appendDictionary(w.dictionary[:0], column)
	w.file = pageHeader{format.DictionaryPage, len(w.dictionary), column.LevelCount(), format.Plain}.appendTo(w.file)
	w.file = append(w.file, w.dictionary...)

	presentCount := removeMissing(w.presentCodes, w.bitmap, codes, column.MissingCode())
	groupCount := countGroups(presentCount)
	bitWidth := getBitWidth(column)
	clear(w.presentCodes[presentCount : groupCount*groupSize])
	if presentCount == len(codes) {
		w.prefix = appendLevelRun(w.prefix[:0], presentCount)
	} else {
		w.prefix = appendLevelBitmap(w.prefix[:0], w.bitmap)
	}
	w.prefix = appendIndexHeader(w.prefix, groupCount, bitWidth)

	dataOffset := w.writeDataHeader(len(w.prefix)+groupCount*bitWidth, len(codes), format.RLEDictionary)
	w.file = appendPacked(append(w.file, w.prefix...), w.presentCodes[:groupCount*groupSize], bitWidth)
	w.finishChunk(chunkOffset, format.ColumnMetaData{
		Type:                 element.Type.V,
		Encoding:             []format.Encoding{format.Plain, format.RLE, format.RLEDictionary},
		PathInSchema:         []string{element.Name},
		NumValues:            int64(len(codes)),
		DataPageOffset:       int64(dataOffset),
		DictionaryPageOffset: int64(chunkOffset),
		Statistics:           format.Statistics{NullCount: int64(len(codes) - presentCount)},
	})
}

func (w *fileWriter) writeImages(element format.SchemaElement, pixels []byte) {
	imageCount := len(pixels) / int(element.TypeLength.V)
	dataOffset := w.writeDataHeader(len(pixels), imageCount, format.Plain)
	w.file = append(w.file, pixels...)
	w.finishPlainChunk(dataOffset, element.Type.V, imageCount, element.Name)
}

// writePredictions writes a number's means as floats, and a category's probabilities as lists of floats.
func (w *fileWriter) writePredictions(outcome schema.Outcome, predictions []float32, rowCount int) {
	width := outcome.PredictionWidth()
	valueCount := rowCount * width
	elements := describePrediction(outcome)
	var levels []byte
	if !outcome.Column.IsNumeric() {
		// A repetition level of 0 starts a row, and 1 continues it.
		period := make([]byte, width)
		for index := range groupSize * width {
			if index%width != 0 {
				period[index/groupSize] |= 1 << (index % groupSize)
			}
		}
		repetitions := bytes.Repeat(period, countGroups(rowCount))[:countGroups(valueCount)]
		if usedCount := valueCount % groupSize; usedCount > 0 {
			repetitions[len(repetitions)-1] &= 1<<usedCount - 1
		}
		levels = appendLevelRun(appendLevelBitmap(nil, repetitions), valueCount)
	}
	dataOffset := w.writeDataHeader(len(levels)+4*valueCount, valueCount, format.Plain)
	file := append(w.file, levels...)
	rowWidth := len(predictions) / max(rowCount, 1)
	for row := range rowCount {
		for _, value := range predictions[row*rowWidth+outcome.PredictionOffset:][:width] {
			file = binary.LittleEndian.AppendUint32(file, math.Float32bits(value))
		}
	}
	w.file = file
	w.elements = append(w.elements, elements...)
	var path []string
	for _, element := range elements {
		path = append(path, element.Name)
	}
	w.finishPlainChunk(dataOffset, format.Float, valueCount, path...)
}

func (w *fileWriter) writeDataHeader(pageSize, valueCount int, encoding format.Encoding) (offset int) {
	offset = len(w.file)
	w.file = pageHeader{format.DataPage, pageSize, valueCount, encoding}.appendTo(w.file)
	return offset
}

func (w *fileWriter) finishPlainChunk(offset int, valueType format.Type, valueCount int, path ...string) {
	w.finishChunk(offset, format.ColumnMetaData{
		Type: valueType, Encoding: []format.Encoding{format.Plain, format.RLE},
		PathInSchema: path, NumValues: int64(valueCount), DataPageOffset: int64(offset),
	})
}

func (w *fileWriter) finishChunk(offset int, metadata format.ColumnMetaData) {
	size := int64(len(w.file) - offset)
	metadata.TotalUncompressedSize = size
	metadata.TotalCompressedSize = size
	w.chunks = append(w.chunks, format.ColumnChunk{MetaData: metadata})
}

func (w *fileWriter) writeFooter(b *batch.Batch) []byte {
	w.elements[0] = format.SchemaElement{Name: b.Schema.Name, NumChildren: thrift.New(int32(len(w.chunks)))}
	rowGroup := format.RowGroup{
		Columns:       w.chunks,
		TotalByteSize: int64(len(w.file) - len(magic)),
		NumRows:       int64(b.RowCount),
	}
	footer := marshalThrift(&format.FileMetaData{
		Version:          1,
		Schema:           w.elements,
		NumRows:          rowGroup.NumRows,
		RowGroups:        []format.RowGroup{rowGroup},
		KeyValueMetadata: describeOrigin(b.Schema),
		CreatedBy:        writerName,
	})
	file := binary.LittleEndian.AppendUint32(append(w.file, footer...), uint32(len(footer)))
	return append(file, magic...)
}

package batchfile

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
)

const (
	courseIDSize = 8
	// CourseIDRowCount is the number of a batch's first rows that determine its IDs.
	CourseIDRowCount = 256
)

// ListCourseIDs returns the synthetic ID of each row of a course table. The IDs count up from a 62-bit hash of the
// first rows. So those of different files differ, and a draw of at least CourseIDRowCount rows has the IDs of a longer one.
func ListCourseIDs(b *batch.Batch) []int64 {
	if b.CourseIDs != nil {
		return b.CourseIDs
	}
	var cells []byte
	for _, codes := range b.Columns {
		cells = append(cells, codes[:min(len(codes), CourseIDRowCount)]...)
	}
	hash := digest.Sum(cells)
	id := int64(binary.LittleEndian.Uint64(hash[:]) >> 2)
	ids := make([]int64, b.RowCount)
	for row, marker := range b.Columns[schema.CourseIDIndex] {
		id += int64(marker)
		ids[row] = id
	}
	return ids
}

func (w *fileWriter) writeCourseIDs(element format.SchemaElement, b *batch.Batch) {
	dataOffset := w.writeDataHeader(courseIDSize*b.RowCount, b.RowCount, format.Plain)
	for _, id := range ListCourseIDs(b) {
		w.file = binary.LittleEndian.AppendUint64(w.file, uint64(id))
	}
	w.finishPlainChunk(dataOffset, element.Type.V, b.RowCount, element.Name)
}

func decodeCourseIDs(markers, page []byte) error {
	if len(page) != courseIDSize*len(markers) {
		return fmt.Errorf("the page has %d bytes; expected %d IDs", len(page), len(markers))
	}
	previous := uint64(math.MaxUint64)
	for row := range markers {
		id := binary.LittleEndian.Uint64(page[courseIDSize*row:])
		if markers[row] = 0; id != previous {
			markers[row] = schema.FirstStepCode
		}
		previous = id
	}
	return nil
}

// writeEventProbabilities writes a null for each NaN, which is the probability of a step after the event.
func (w *fileWriter) writeEventProbabilities(name string, probabilities []float32) {
	clear(w.bitmap)
	values := make([]byte, 0, 4*len(probabilities))
	for row, probability := range probabilities {
		if !math.IsNaN(float64(probability)) {
			w.bitmap[row/groupSize] |= 1 << (row % groupSize)
			values = binary.LittleEndian.AppendUint32(values, math.Float32bits(probability))
		}
	}
	levels := appendLevelBitmap(nil, w.bitmap)
	dataOffset := w.writeDataHeader(len(levels)+len(values), len(probabilities), format.Plain)
	w.file = append(append(w.file, levels...), values...)
	w.elements = append(w.elements, format.SchemaElement{
		Name: name, RepetitionType: thrift.New(format.Optional), Type: thrift.New(format.Float),
	})
	w.finishPlainChunk(dataOffset, format.Float, len(probabilities), name)
	w.chunks[len(w.chunks)-1].MetaData.Statistics.NullCount = int64(len(probabilities) - len(values)/4)
}

func decodeEventProbabilities(page []byte, rowCount int) ([]float32, error) {
	bitmap, presentCount, values, err := readDefinitionLevels(page, rowCount)
	if err != nil || bitmap == nil || len(values) != 4*presentCount {
		return nil, fmt.Errorf("a page of %d bytes does not hold the probabilities of %d steps", len(page), rowCount)
	}
	probabilities := make([]float32, rowCount)
	for row := range probabilities {
		probabilities[row] = float32(math.NaN())
		if bitmap[row/groupSize]&(1<<(row%groupSize)) != 0 {
			probabilities[row], values = math.Float32frombits(binary.LittleEndian.Uint32(values)), values[4:]
		}
	}
	return probabilities, nil
}

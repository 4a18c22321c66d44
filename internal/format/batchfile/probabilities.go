package batchfile

import (
	"encoding/binary"
	"fmt"
	"math"

	"cirrus.example/cirrus/internal/format/schema"
)

// DecodeProbabilities returns the predictions that EncodeView wrote to file.
func DecodeProbabilities(tableSchema *schema.Schema, file []byte) ([]float32, error) {
	rowGroup, err := readRowGroup(tableSchema, file)
	if err != nil {
		return nil, err
	}
	var predictions []float32
	rowCount, rowWidth := int(rowGroup.NumRows), tableSchema.PredictionWidth()
	for index, outcome := range tableSchema.Outcomes() {
		if len(rowGroup.Columns) <= len(tableSchema.Columns)+index {
			return nil, fmt.Errorf("the file has no column %s", outcome.PredictionName)
		}
		page, err := readDataPage(file, rowGroup.Columns[len(tableSchema.Columns)+index].MetaData.DataPageOffset)
		if err != nil {
			return nil, err
		}
		if outcome.IsEvent {
			return decodeEventProbabilities(page, rowCount)
		}
		// The values follow the repetition and definition levels.
		width := outcome.PredictionWidth()
		if len(page) < 4*rowCount*width {
			return nil, fmt.Errorf("a page of %d bytes cannot hold %d probabilities", len(page), rowCount*width)
		}
		if predictions == nil {
			predictions = make([]float32, rowCount*rowWidth)
		}
		values := page[len(page)-4*rowCount*width:]
		for row := range rowCount {
			for offset := range width {
				bits := binary.LittleEndian.Uint32(values[4*(row*width+offset):])
				predictions[row*rowWidth+outcome.PredictionOffset+offset] = math.Float32frombits(bits)
			}
		}
	}
	return predictions, nil
}

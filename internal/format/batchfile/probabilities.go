package batchfile

import (
	"encoding/binary"
	"fmt"

	"cirrus.example/cirrus/internal/format/schema"
)

// DecodeProbabilities returns the probabilities that EncodeView wrote to file.
func DecodeProbabilities(tableSchema *schema.Schema, file []byte) ([]float32, error) {
	rowGroup, err := readRowGroup(tableSchema, file)
	if err != nil {
		return nil, err
	}
	if len(rowGroup.Columns) == len(tableSchema.Columns) {
		return nil, fmt.Errorf("the file has no column %s", schema.ProbabilitiesColumn)
	}
	page, err := readDataPage(file, rowGroup.Columns[len(tableSchema.Columns)].MetaData.DataPageOffset)
	if err != nil {
		return nil, err
	}
	// The values follow the repetition and definition levels.
	valueCount := int(rowGroup.NumRows) * tableSchema.ClassCount()
	if len(page) < 4*valueCount {
		return nil, fmt.Errorf("a page of %d bytes cannot hold %d probabilities", len(page), valueCount)
	}
	probabilities := make([]float32, valueCount)
	_, err = binary.Decode(page[len(page)-4*valueCount:], binary.LittleEndian, probabilities)
	return probabilities, err
}

package bridge

import (
	"context"
	"encoding/binary"
	"math"
	"slices"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	float32Size = 4
	// blockRowCount keeps the rows that are being transposed in the first-level cache.
	blockRowCount = 128
)

// readArrays returns little-endian, row-major arrays: each outcome's values and predictions, and then the features.
// Those are uint8 pixels, or float32 cells with categories as indexes and NaN for a missing one.
func (h *handler) readArrays(ctx context.Context, view *client.View, batch client.Batch, r *request) ([][]byte, error) {
	var rows *client.Rows
	var err error
	if r.IsShared {
		rows, err = h.readSharedRows(ctx, view, batch)
	} else {
		rows, err = view.ReadRows(ctx, batch)
	}
	if err != nil {
		return nil, err
	}
	h.buffer = h.buffer[:0]
	for _, outcome := range view.Schema.Outcomes() {
		h.buffer = appendOutcome(h.buffer, view.Schema, rows, outcome)
	}
	if view.Schema.HasImages() {
		return [][]byte{h.buffer, rows.Columns[view.Schema.ImageIndex()]}, nil
	}
	columnIndexes := make([]int, len(r.Features))
	for position, name := range r.Features {
		columnIndexes[position] = view.Schema.FindColumn(name)
		if columnIndexes[position] < 0 {
			return nil, protocol.NewError(protocol.CodeInvalid, "table %q has no column %.80q", view.Table, name)
		}
	}
	h.buffer = appendFeatures(h.buffer, view.Schema, rows, columnIndexes)
	return [][]byte{h.buffer}, nil
}

// appendOutcome appends int64 classes or float32 numbers, and then their float32 predictions. A published row's
// prediction is its own value.
func appendOutcome(output []byte, tableSchema *schema.Schema, rows *client.Rows, outcome schema.Outcome) []byte {
	codes := rows.Columns[outcome.ColumnIndex]
	if outcome.Column.IsNumeric() {
		output = appendFeatures(output, tableSchema, rows, []int{outcome.ColumnIndex})
		if rows.Probabilities == nil {
			return appendFeatures(output, tableSchema, rows, []int{outcome.ColumnIndex})
		}
	} else {
		for _, code := range codes {
			output = binary.LittleEndian.AppendUint64(output, uint64(code))
		}
	}
	rowWidth, width := tableSchema.PredictionWidth(), outcome.PredictionWidth()
	for row, code := range codes {
		for index := range width {
			var prediction float32
			if rows.Probabilities != nil {
				prediction = rows.Probabilities[row*rowWidth+outcome.PredictionOffset+index]
			} else if index == int(code) {
				prediction = 1
			}
			output = binary.LittleEndian.AppendUint32(output, math.Float32bits(prediction))
		}
	}
	return output
}

// listValueBits returns the float32 value of each code of column.
func listValueBits(column *schema.Column) (bits [256]uint32) {
	for code := range column.Values {
		bits[code] = math.Float32bits(float32(code))
	}
	for code, level := range column.Levels() {
		bits[code] = math.Float32bits(float32(level))
	}
	bits[column.MissingCode()] = math.Float32bits(float32(math.NaN()))
	return bits
}

func appendFeatures(output []byte, tableSchema *schema.Schema, rows *client.Rows, columnIndexes []int) []byte {
	valueBits := make([][256]uint32, len(columnIndexes))
	for position, index := range columnIndexes {
		valueBits[position] = listValueBits(&tableSchema.Columns[index])
	}
	rowSize := float32Size * len(columnIndexes)
	start := len(output)
	output = slices.Grow(output, rows.RowCount*rowSize)[:start+rows.RowCount*rowSize]
	for firstRow := 0; firstRow < rows.RowCount; firstRow += blockRowCount {
		for position, index := range columnIndexes {
			bits := &valueBits[position]
			offset := start + firstRow*rowSize + float32Size*position
			for _, code := range rows.Columns[index][firstRow:min(firstRow+blockRowCount, rows.RowCount)] {
				binary.LittleEndian.PutUint32(output[offset:offset+float32Size], bits[code])
				offset += rowSize
			}
		}
	}
	return output
}

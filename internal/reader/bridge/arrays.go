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
	blockRowCount   = 128
	columnGroupSize = 4
)

// readArrays returns little-endian, row-major arrays: each outcome's values and predictions, and then the features.
// Those are uint8 pixels, or float32 cells with categories as indexes and NaN for a missing one.
func (h *handler) readArrays(ctx context.Context, view *client.View, batch client.Batch, r *request) ([][]byte, error) {
	if h.sentRows != nil {
		h.sentRows.Release()
	}
	var rows *client.Rows
	var err error
	if r.IsShared {
		rows, err = h.readSharedRows(ctx, view, batch)
	} else {
		rows, err = view.ReadRows(ctx, batch)
		h.sentRows = rows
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
// prediction is its own value. A batch that predates the outcome has the class -1, and NaN for everything else.
func appendOutcome(output []byte, tableSchema *schema.Schema, rows *client.Rows, outcome schema.Outcome) []byte {
	codes, missingCode := rows.Columns[outcome.ColumnIndex], outcome.Column.MissingCode()
	if outcome.Column.IsNumeric() {
		output = appendFeatures(output, tableSchema, rows, []int{outcome.ColumnIndex})
		if rows.Probabilities == nil {
			return appendFeatures(output, tableSchema, rows, []int{outcome.ColumnIndex})
		}
	} else {
		for _, code := range codes {
			class := int64(code)
			if code == missingCode {
				class = -1
			}
			output = binary.LittleEndian.AppendUint64(output, uint64(class))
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
			} else if code == missingCode {
				prediction = float32(math.NaN())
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
		endRow := min(firstRow+blockRowCount, rows.RowCount)
		getCodes := func(position int) []byte { return rows.Columns[columnIndexes[position]][firstRow:endRow] }
		block, position := output[start+firstRow*rowSize:], 0
		for ; position+columnGroupSize <= len(columnIndexes); position += columnGroupSize {
			writeColumnGroup(
				block[float32Size*position:],
				rowSize,
				(*[columnGroupSize][256]uint32)(valueBits[position:]),
				getCodes(position),
				getCodes(position+1),
				getCodes(position+2),
				getCodes(position+3),
			)
		}
		for ; position < len(columnIndexes); position++ {
			for row, code := range getCodes(position) {
				binary.LittleEndian.PutUint32(block[row*rowSize+float32Size*position:], valueBits[position][code])
			}
		}
	}
	return output
}

// writeColumnGroup writes adjacent cells of each row, with one bounds check.
func writeColumnGroup(output []byte, rowSize int, bits *[columnGroupSize][256]uint32, a, b, c, d []byte) {
	b, c, d = b[:len(a)], c[:len(a)], d[:len(a)]
	for row := range a {
		cells := (*[columnGroupSize * float32Size]byte)(output[row*rowSize:])
		binary.LittleEndian.PutUint32(cells[0:], bits[0][a[row]])
		binary.LittleEndian.PutUint32(cells[4:], bits[1][b[row]])
		binary.LittleEndian.PutUint32(cells[8:], bits[2][c[row]])
		binary.LittleEndian.PutUint32(cells[12:], bits[3][d[row]])
	}
}

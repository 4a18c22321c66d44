package bridge

import (
	"context"
	"encoding/binary"
	"math"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
)

// readArrays returns little-endian, row-major arrays of each outcome's values and predictions, and then the features.
// Those are row-major pixels, or the codes of each column in turn: a quarter of the bytes of their values.
// Courses end with the codes of their ID, which mark the first steps.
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
	columnIndexes, err := findColumns(view, r.Features)
	if view.Schema.Course() != nil {
		columnIndexes = append(columnIndexes, schema.CourseIDIndex)
	}
	payload := [][]byte{h.buffer}
	for _, index := range columnIndexes {
		payload = append(payload, rows.Columns[index])
	}
	return payload, err
}

func findColumns(view *client.View, names []string) (columnIndexes []int, err error) {
	for _, name := range names {
		index := view.Schema.FindColumn(name)
		if index < 0 {
			return nil, protocol.NewError(protocol.CodeInvalid, "table %q has no column %.80q", view.Table, name)
		}
		columnIndexes = append(columnIndexes, index)
	}
	return columnIndexes, nil
}

// listFeatureValues returns the float32 values of 256 codes for each of the named columns.
func listFeatureValues(view *client.View, names []string) ([][]byte, error) {
	columnIndexes, err := findColumns(view, names)
	codes := make([]byte, math.MaxUint8+1)
	for code := range codes {
		codes[code] = byte(code)
	}
	var payload [][]byte
	for _, index := range columnIndexes {
		payload = append(payload, appendValues(nil, &view.Schema.Columns[index], codes))
	}
	return payload, err
}

// appendOutcome appends int64 classes or float32 numbers, and then their float32 predictions. A published row's
// prediction is its own value. A row that lacks the outcome has the class -1, and NaN for everything else.
func appendOutcome(output []byte, tableSchema *schema.Schema, rows *client.Rows, outcome schema.Outcome) []byte {
	codes, missingCode := rows.Columns[outcome.ColumnIndex], outcome.Column.MissingCode()
	if outcome.Column.IsNumeric() {
		output = appendValues(output, outcome.Column, codes)
		if rows.Probabilities == nil {
			return appendValues(output, outcome.Column, codes)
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
			switch {
			case rows.Probabilities != nil:
				prediction = rows.Probabilities[row*rowWidth+outcome.PredictionOffset+index]
			case code == missingCode, outcome.IsEvent && isAfterEvent(rows, codes, row):
				prediction = float32(math.NaN())
			case outcome.IsEvent:
				prediction = float32(code)
			case index == int(code):
				prediction = 1
			}
			output = binary.LittleEndian.AppendUint32(output, math.Float32bits(prediction))
		}
	}
	return output
}

func isAfterEvent(rows *client.Rows, events []byte, row int) bool {
	return rows.Columns[schema.CourseIDIndex][row] != schema.FirstStepCode && events[row-1] == schema.EventCode
}

// appendValues appends the float32 value of each of codes. A category is its index, and a missing cell is NaN.
func appendValues(output []byte, column *schema.Column, codes []byte) []byte {
	var values [math.MaxUint8 + 1]float32
	for code := range column.Values {
		values[code] = float32(code)
	}
	for code, level := range column.Levels() {
		values[code] = float32(level)
	}
	values[column.MissingCode()] = float32(math.NaN())
	for _, code := range codes {
		output = binary.LittleEndian.AppendUint32(output, math.Float32bits(values[code]))
	}
	return output
}

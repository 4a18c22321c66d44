package source

import (
	"encoding/binary"
	"strconv"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"
)

const secondsPerMonth = 365.25 * secondsPerDay / 12

// selectDurationConverter returns nil unless the leaf column holds durations: Arrow's, the INTERVAL of DuckDB, or a
// TIME, as which fastparquet stores them.
func (t timeTypes) selectDurationConverter(column *parquet.Column) func(parquet.Value) Cell {
	if converted := column.Type().ConvertedType(); converted != nil && *converted == deprecated.Interval {
		return convertInterval
	}
	unit := t.durationUnits[column.Name()]
	if logical := column.Type().LogicalType(); logical != nil {
		if timeType, isTime := logical.Value.(*format.TimeType); isTime {
			unit = timeType.Unit.Value.Duration()
		}
	}
	if kind := column.Type().Kind(); unit == 0 || (kind != parquet.Int32 && kind != parquet.Int64) {
		return nil
	}
	ticksPerSecond := float64(time.Second / unit)
	return func(value parquet.Value) Cell { return newDurationCell(float64(value.Int64()) / ticksPerSecond) }
}

// convertInterval reads the months, days and milliseconds of an INTERVAL.
func convertInterval(value parquet.Value) Cell {
	getPart := func(index int) float64 { return float64(binary.LittleEndian.Uint32(value.ByteArray()[4*index:])) }
	return newDurationCell(getPart(0)*secondsPerMonth + getPart(1)*secondsPerDay + getPart(2)/1000)
}

func newDurationCell(seconds float64) Cell {
	return Cell{Text: strconv.FormatFloat(seconds, 'f', -1, 64) + " s", Number: seconds, IsDuration: true}
}

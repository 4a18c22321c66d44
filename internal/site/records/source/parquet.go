package source

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/format"
	"github.com/x448/float16"
)

// maxListLength bounds the pixels that are kept from one list cell.
const maxListLength = 1 << 12

// maxDecimalScale is the scale of Arrow's widest decimal. It bounds the work that a corrupt scale causes.
const maxDecimalScale = 76

// emptyInputCodec accepts the empty values section that Spark writes in a version 2 page of nulls.
type emptyInputCodec struct{ compress.Codec }

func (c emptyInputCodec) Decode(destination, compressed []byte) ([]byte, error) {
	if len(compressed) == 0 {
		return destination[:0], nil
	}
	return c.Codec.Decode(destination, compressed)
}

func (t *Table) openParquet(reader io.ReaderAt, size int64, imageField string) error {
	codecs := parquet.FileCompressionCodecs(emptyInputCodec{&parquet.Snappy}, emptyInputCodec{&parquet.Gzip},
		emptyInputCodec{&parquet.Brotli}, emptyInputCodec{&parquet.Lz4Raw})
	file, err := parquet.OpenFile(reader, size, codecs,
		parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.ReadBufferSize(1<<16))
	if err != nil {
		return fmt.Errorf("not a complete Parquet file: %w", err)
	}
	t.Format, t.RowCount = FormatParquet, int(max(file.NumRows(), 0))
	t.rowSize = int(size) / max(t.RowCount, 1)
	t.rowGroups = file.RowGroups()
	installPaddingTypes(file.Root())
	columns := file.Root().Columns()
	types := readTimeTypes(file)
	for index, column := range columns {
		t.Header = append(t.Header, column.Name())
		if !column.Leaf() {
			continue
		}
		kind := column.Type().Kind()
		if types.selectDurationConverter(column) != nil {
			t.Types[index] = TypeDuration
		} else if (kind == parquet.ByteArray || kind == parquet.FixedLenByteArray) && column.Type().LogicalType() == nil {
			t.Types[index] = TypeBinary
		} else if types.zoneNames[column.Name()] == "" && isInstant(column, types.zoneNames) {
			t.Types[index] = TypeInstant
		}
	}
	t.imageFields = t.Header.Find(imageField)
	openColumn := func(field int) (columnReader, error) {
		return t.openParquetColumn(columns[field], types, slices.Contains(t.imageFields, field))
	}
	t.checkField = func(field int) (err error) {
		if field < len(columns) { // The others are virtual.
			_, err = openColumn(field)
		}
		return err
	}
	t.ReadBlocks = func(fields []int, submit SubmitFunc) error { return t.readColumns(fields, openColumn, submit) }
	for _, index := range listRangeIndexes(file) {
		t.addVirtualField(index)
	}
	return nil
}

// parquetColumn reads the values of one leaf column across pages and row groups.
type parquetColumn struct {
	pages           *rowGroupPages
	page            parquet.Page
	values          parquet.ValueReader
	buffer, pending []parquet.Value
	convert         func(parquet.Value) Cell
}

func (t *Table) openParquetColumn(
	column *parquet.Column, types timeTypes, isImage bool,
) (columnReader, error) {
	if column.Column("bytes") != nil && column.Column("path") != nil {
		return t.openImageStruct(column)
	}
	for !column.Leaf() && len(column.Columns()) == 1 {
		column = column.Columns()[0]
	}
	isList := column.MaxRepetitionLevel() > 0
	if !column.Leaf() ||
		(isList && (!isImage || (column.Type().Kind() != parquet.Int32 && column.Type().Kind() != parquet.Int64))) {
		return nil, errors.New("has a nested type; expected numbers, strings, bytes or, for an image, a list of pixels")
	}
	convertTime, err := selectTimeConverter(column, types.zoneNames)
	if err != nil {
		return nil, err
	}
	pages := &rowGroupPages{remaining: t.rowGroups, columnIndex: column.Index()}
	reader := &parquetColumn{pages: pages, buffer: make([]parquet.Value, 1024)}
	if reader.convert = types.selectDurationConverter(column); reader.convert == nil {
		reader.convert = selectConverter(column.Type(), convertTime)
	}
	t.closers = append(t.closers, reader.pages)
	if isList {
		return reader.readLists, nil
	}
	return reader.readScalars, nil
}

// openImageStruct reads the image type of Hugging Face datasets: a file's bytes, or else its path.
func (t *Table) openImageStruct(column *parquet.Column) (columnReader, error) {
	readBytes, bytesError := t.openParquetColumn(column.Column("bytes"), timeTypes{}, true)
	readPaths, pathError := t.openParquetColumn(column.Column("path"), timeTypes{}, false)
	return func(cells []Cell, rowCount int) ([]Cell, error) {
		paths, err := readPaths(nil, rowCount)
		if err == nil {
			cells, err = readBytes(cells, rowCount)
		}
		for row := 0; err == nil && row < rowCount; row++ {
			cell := &cells[len(cells)-rowCount+row]
			*cell = cmp.Or(*cell, paths[row])
		}
		return cells, err
	}, errors.Join(bytesError, pathError)
}

// fillPending makes pending nonempty, or returns io.EOF.
func (c *parquetColumn) fillPending() (err error) {
	for len(c.pending) == 0 {
		if c.values == nil {
			parquet.Release(c.page)
			if c.page, err = c.pages.ReadPage(); err != nil {
				return err
			}
			c.values = c.page.Values()
		}
		count, err := c.values.ReadValues(c.buffer)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		c.pending = c.buffer[:count]
		if err != nil || count == 0 {
			c.values = nil
		}
	}
	return nil
}

func (c *parquetColumn) readScalars(cells []Cell, rowCount int) ([]Cell, error) {
	for rowCount > 0 {
		if err := c.fillPending(); err != nil {
			return nil, err
		}
		count := min(rowCount, len(c.pending))
		for _, value := range c.pending[:count] {
			if value.IsNull() {
				cells = append(cells, Cell{})
			} else {
				cells = append(cells, c.convert(value))
			}
		}
		c.pending = c.pending[count:]
		rowCount = rowCount - count
	}
	return cells, nil
}

// readLists converts each list of integers to bytes. A list with any other element is blank.
func (c *parquetColumn) readLists(cells []Cell, rowCount int) ([]Cell, error) {
	buffer := make([]byte, 0, maxListLength)
	for range rowCount {
		pixels := buffer
		isValid := true
		for isFirst := true; ; isFirst = false {
			err := c.fillPending()
			if err != nil && (isFirst || !errors.Is(err, io.EOF)) {
				return nil, err
			}
			if err != nil || (!isFirst && c.pending[0].RepetitionLevel() == 0) {
				break
			}
			value := c.pending[0]
			isValid = isValid && !value.IsNull() && value.Uint64() <= math.MaxUint8 &&
				len(pixels) < maxListLength
			if isValid {
				pixels = append(pixels, value.Byte())
			}
			c.pending = c.pending[1:]
		}
		if !isValid {
			pixels = nil
		}
		cells = append(cells, Cell{Text: string(pixels)})
	}
	return cells, nil
}

// isInstant tells a timestamp in UTC from a local time.
func isInstant(column *parquet.Column, zoneNames map[string]string) bool {
	if logical := column.Type().LogicalType(); logical != nil {
		timestamp, isTimestamp := logical.Value.(*format.TimestampType)
		return isTimestamp && timestamp.IsAdjustedToUTC
	}
	_, hasArrowType := zoneNames[column.Name()]
	return column.Type().Kind() == parquet.Int96 && !hasArrowType
}

// selectTimeConverter returns the function that gives a timestamp of column its time zone.
func selectTimeConverter(column *parquet.Column, zoneNames map[string]string) (func(unixSeconds int64) Cell, error) {
	if zoneNames[column.Name()] == "" && !isInstant(column, zoneNames) {
		return newTimeCell, nil
	}
	zone, err := ParseTimeZone(zoneNames[column.Name()]) // The empty name is UTC.
	return func(unixSeconds int64) Cell {
		return Cell{Text: time.Unix(unixSeconds, 0).In(zone).Format(time.RFC3339), IsTime: true}
	}, err
}

func selectConverter(columnType parquet.Type, convertTime func(unixSeconds int64) Cell) func(parquet.Value) Cell {
	if columnType.Kind() == parquet.Int96 {
		// The timestamp of Spark and Hive: nanoseconds, then a Julian day.
		return func(value parquet.Value) Cell {
			words := value.Int96()
			return convertTime((int64(words[2])-unixEpochJulianDay)*secondsPerDay + words.Int64()/int64(time.Second))
		}
	}
	if columnType.LogicalType() == nil {
		return convertPhysical
	}
	switch logical := columnType.LogicalType().Value.(type) {
	case *format.DecimalType:
		return func(value parquet.Value) Cell { return convertDecimal(value, int(logical.Scale)) }
	case *format.DateType:
		return func(value parquet.Value) Cell {
			cell := newTimeCell(int64(value.Int32()) * secondsPerDay)
			cell.IsDate = true
			return cell
		}
	case *format.TimestampType:
		ticksPerSecond := int64(time.Second / logical.Unit.Value.Duration())
		return func(value parquet.Value) Cell { return convertTime(value.Int64() / ticksPerSecond) }
	case *format.Float16Type:
		return func(value parquet.Value) Cell {
			return newNarrowFloatCell(float16.Frombits(binary.LittleEndian.Uint16(value.ByteArray())).Float32(),
				float16Precision)
		}
	case *format.UUIDType:
		return func(value parquet.Value) Cell { return Cell{Text: FormatUUID(string(value.ByteArray()))} }
	case *format.IntType:
		if !logical.IsSigned {
			mask := uint64(1)<<logical.BitWidth - 1
			return func(value parquet.Value) Cell { return newIntegerCell(value.Uint64() & mask) }
		}
	}
	return convertPhysical
}

const (
	secondsPerDay      = 24 * 60 * 60
	unixEpochJulianDay = 2440588
)

func newTimeCell(unixSeconds int64) Cell {
	return Cell{Text: time.Unix(unixSeconds, 0).UTC().Format(time.DateTime), IsTime: true}
}

func convertPhysical(value parquet.Value) Cell {
	switch value.Kind() {
	case parquet.Double:
		return newFloatCell(value.Double())
	case parquet.Float:
		return newNarrowFloatCell(value.Float(), float32Precision)
	case parquet.Int32:
		return newIntegerCell(int64(value.Int32()))
	case parquet.Int64:
		return newIntegerCell(value.Int64())
	case parquet.Boolean:
		return Cell{Text: value.String()}
	}
	return Cell{Text: string(value.ByteArray())}
}

func convertDecimal(value parquet.Value, scale int) Cell {
	unscaled := new(big.Int)
	switch value.Kind() {
	case parquet.Int32:
		unscaled.SetInt64(int64(value.Int32()))
	case parquet.Int64:
		unscaled.SetInt64(value.Int64())
	default: // Big-endian two's complement.
		encoded := value.ByteArray()
		unscaled.SetBytes(encoded)
		if len(encoded) > 0 && encoded[0] >= 0x80 {
			unscaled.Sub(unscaled, new(big.Int).Lsh(big.NewInt(1), uint(8*len(encoded))))
		}
	}
	if unscaled.BitLen() > 53 && scale > 0 {
		// Dividing as floats would alter an integer ID that is stored with a scale, as Spark does for Oracle.
		divisor := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(min(scale, maxDecimalScale))), nil)
		if quotient, remainder := new(big.Int).QuoRem(unscaled, divisor, new(big.Int)); remainder.Sign() == 0 {
			unscaled, scale = quotient, scale-min(scale, maxDecimalScale)
		} else if scale <= maxDecimalScale {
			// One rounding gives the same number as the decimal's text, which may be a code or a placeholder.
			number, _ := new(big.Rat).SetFrac(unscaled, divisor).Float64()
			return newFloatCell(number)
		}
	}
	number, _ := unscaled.Float64()
	if scale == 0 && math.Abs(number) >= 1<<53 {
		return Cell{Text: unscaled.String()}
	}
	return newFloatCell(number / math.Pow10(scale))
}

package source

import (
	"reflect"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding"
	"github.com/parquet-go/parquet-go/format"
)

// paddingType removes the empty strings that parquet-go decodes from the padding of a page, which fastparquet
// writes. On any mismatch with valueCount, the library prints that exact count to stderr with println.
type paddingType struct{ parquet.Type }

// Decode omits padding that is shorter than one value, for which the library refuses the page.
func (t paddingType) Decode(values encoding.Values, data []byte, codec encoding.Encoding) (encoding.Values, error) {
	valueSize := 0
	if t.Kind() == parquet.Int96 {
		valueSize = t.Length() / 8 // This length is in bits.
	} else if t.Kind() == parquet.FixedLenByteArray {
		valueSize = t.Length()
	}
	if valueSize > 0 && codec.Encoding() == format.Plain {
		data = data[:len(data)-len(data)%valueSize]
	}
	return t.Type.Decode(values, data, codec)
}

func (t paddingType) NewPage(columnIndex, valueCount int, values encoding.Values) parquet.Page {
	if values.Kind() == encoding.ByteArray {
		data, offsets := values.ByteArray()
		if len(offsets) == 0 {
			offsets = []uint32{0}
		}
		valueCount = min(valueCount, len(offsets)-1)
		values = encoding.ByteArrayValues(data, offsets[:valueCount+1])
	}
	return t.Type.NewPage(columnIndex, valueCount, values)
}

var paddedKinds = []parquet.Kind{parquet.ByteArray, parquet.FixedLenByteArray, parquet.Int96}

// installPaddingTypes wraps the type of each leaf of paddedKinds in paddingType. The library has no option
// for this, so it sets an unexported field. TestPaddedParquetPagesWriteNothingToStderr fails if that field changes.
func installPaddingTypes(column *parquet.Column) {
	for _, child := range column.Columns() {
		installPaddingTypes(child)
	}
	if column.Leaf() && column.Type().PhysicalType() != nil && slices.Contains(paddedKinds, column.Type().Kind()) {
		field := reflect.ValueOf(column).Elem().FieldByName("typ")
		field = reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
		field.Set(reflect.ValueOf(paddingType{column.Type()}))
	}
}

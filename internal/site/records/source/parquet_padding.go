package source

import (
	"reflect"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding"
)

// paddingType removes the empty strings that parquet-go decodes from the padding of a page, which fastparquet
// writes. On any mismatch with valueCount, the library prints that exact count to stderr with println.
type paddingType struct{ parquet.Type }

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

// installPaddingTypes wraps the type of each BYTE_ARRAY leaf of column in paddingType. The library has no option
// for this, so it sets an unexported field. TestPaddedParquetPagesWriteNothingToStderr fails if that field changes.
func installPaddingTypes(column *parquet.Column) {
	for _, child := range column.Columns() {
		installPaddingTypes(child)
	}
	if column.Leaf() && column.Type().PhysicalType() != nil && column.Type().Kind() == parquet.ByteArray {
		field := reflect.ValueOf(column).Elem().FieldByName("typ")
		field = reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
		field.Set(reflect.ValueOf(paddingType{column.Type()}))
	}
}

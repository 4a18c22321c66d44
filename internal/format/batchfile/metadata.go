package batchfile

import (
	"encoding/binary"
	"math"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"cirrus.example/cirrus/internal/format/schema"
)

const (
	magic = "PAR1"
	// writerName carries the version of the file layout.
	writerName = "cirrus version 1.0.0"
)

var compactProtocol = new(thrift.CompactProtocol)

// describePrediction returns a float for a number, or else the standard three-level encoding of a list of floats.
func describePrediction(outcome schema.Outcome) []format.SchemaElement {
	required, float := thrift.New(format.Required), thrift.New(format.Float)
	if outcome.Column.IsNumeric() {
		return []format.SchemaElement{{Name: outcome.PredictionName, RepetitionType: required, Type: float}}
	}
	return []format.SchemaElement{
		{
			Name:           outcome.PredictionName,
			RepetitionType: required,
			NumChildren:    thrift.New[int32](1),
			ConvertedType:  thrift.New(deprecated.List),
			LogicalType:    format.LogicalType{Value: &format.ListType{}},
		},
		{Name: "list", RepetitionType: thrift.New(format.Repeated), NumChildren: thrift.New[int32](1)},
		{Name: "element", RepetitionType: required, Type: float},
	}
}

func describeColumn(column *schema.Column) format.SchemaElement {
	element := format.SchemaElement{Name: column.Name, RepetitionType: thrift.New(format.Optional)}
	switch column.Type {
	case schema.TypeInteger:
		element.Type = thrift.New(format.Int64)
	case schema.TypeCourseID:
		element.Type = thrift.New(format.Int64)
		element.RepetitionType = thrift.New(format.Required)
	case schema.TypeFloat:
		element.Type = thrift.New(format.Double)
	case schema.TypeCategory:
		element.Type = thrift.New(format.ByteArray)
		element.ConvertedType = thrift.New(deprecated.UTF8)
		element.LogicalType.Value = &format.StringType{}
	case schema.TypeImage:
		element.Type = thrift.New(format.FixedLenByteArray)
		element.TypeLength = thrift.New[int32](schema.ImageSize)
		element.RepetitionType = thrift.New(format.Required)
	}
	return element
}

// describeOrigin binds a file to its schema, without which its dictionary indexes are not codes.
func describeOrigin(tableSchema *schema.Schema) []format.KeyValue {
	return []format.KeyValue{{Key: "cirrus.schema_digest", Value: tableSchema.Digest().String()}}
}

// appendDictionary appends the plain encoding of the column's levels, in the order of their codes.
func appendDictionary(page []byte, column *schema.Column) []byte {
	for _, level := range column.Levels() {
		bits := math.Float64bits(level)
		if column.Type == schema.TypeInteger {
			bits = uint64(int64(level))
		}
		page = binary.LittleEndian.AppendUint64(page, bits)
	}
	for _, value := range column.Values {
		page = append(binary.LittleEndian.AppendUint32(page, uint32(len(value))), value...)
	}
	return page
}

// marshalThrift panics if the type has no encoding, which is a programming error.
func marshalThrift(value any) []byte {
	encoded, err := thrift.Marshal(compactProtocol, value)
	if err != nil {
		panic(err)
	}
	return encoded
}

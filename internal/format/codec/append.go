package codec

import (
	"encoding/binary"
	"math"

	"github.com/x448/float16"
)

// These functions build an encoding from parts that are encoded already. They write what Marshal does.

// Null is the encoding of a nil pointer, slice or map.
const Null = 0xf6

// The major types of RFC 8949, section 3.1, in the bits of an initial byte.
const (
	unsignedType = 0 << 5
	negativeType = 1 << 5
	bytesType    = 2 << 5
	textType     = 3 << 5
	arrayType    = 4 << 5
	mapType      = 5 << 5
)

// The initial bytes of floating-point numbers.
const float16Head, float32Head, float64Head = 0xf9, 0xfa, 0xfb

// AppendUnsigned appends the encoding of value.
func AppendUnsigned(buffer []byte, value uint64) []byte {
	return appendHead(buffer, unsignedType, value)
}

// AppendInteger appends the encoding of value.
func AppendInteger(buffer []byte, value int64) []byte {
	if value < 0 {
		return appendHead(buffer, negativeType, uint64(^value))
	}
	return appendHead(buffer, unsignedType, uint64(value))
}

// AppendText appends the encoding of text.
func AppendText(buffer []byte, text string) []byte {
	return append(appendHead(buffer, textType, uint64(len(text))), text...)
}

// AppendBytes appends the encoding of content, which may be nil.
func AppendBytes(buffer, content []byte) []byte {
	if content == nil {
		return append(buffer, Null)
	}
	return append(appendHead(buffer, bytesType, uint64(len(content))), content...)
}

// AppendFloats appends the encoding of values, which may be nil. Each has the lowest precision that keeps it.
func AppendFloats(buffer []byte, values []float64) []byte {
	if values == nil {
		return append(buffer, Null)
	}
	buffer = AppendArrayHead(buffer, len(values))
	for _, value := range values {
		single := float32(value)
		switch half := float16.Fromfloat32(single); {
		case math.IsNaN(value):
			buffer = append(buffer, Marshal(value)...)
		case float64(single) != value:
			buffer = binary.BigEndian.AppendUint64(append(buffer, float64Head), math.Float64bits(value))
		case half.Float32() != single:
			buffer = binary.BigEndian.AppendUint32(append(buffer, float32Head), math.Float32bits(single))
		default:
			buffer = binary.BigEndian.AppendUint16(append(buffer, float16Head), half.Bits())
		}
	}
	return buffer
}

// AppendArrayHead appends what precedes the elements of an array.
func AppendArrayHead(buffer []byte, elementCount int) []byte {
	return appendHead(buffer, arrayType, uint64(elementCount))
}

// AppendMapHead appends what precedes the pairs of a map, whose encoded keys must ascend.
func AppendMapHead(buffer []byte, pairCount int) []byte {
	return appendHead(buffer, mapType, uint64(pairCount))
}

func appendHead(buffer []byte, majorType byte, argument uint64) []byte {
	switch {
	case argument < 24:
		return append(buffer, majorType|byte(argument))
	case argument <= math.MaxUint8:
		return append(buffer, majorType|24, byte(argument))
	case argument <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(buffer, majorType|25), uint16(argument))
	case argument <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(buffer, majorType|26), uint32(argument))
	}
	return binary.BigEndian.AppendUint64(append(buffer, majorType|27), argument)
}

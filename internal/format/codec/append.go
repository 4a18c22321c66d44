package codec

import (
	"encoding/binary"
	"math"
)

// These functions build an encoding from parts that are encoded already. They write what Marshal does.

// Null is the encoding of a nil pointer, slice or map.
const Null = 0xf6

// The major types of RFC 8949, section 3.1, in the bits of an initial byte.
const (
	unsignedType = 0 << 5
	negativeType = 1 << 5
	arrayType    = 4 << 5
	mapType      = 5 << 5
)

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

// Package codec is the binary encoding of messages, signed statements and stored records.
//
// It is deterministic CBOR (RFC 8949, section 4.2), so equal values have equal bytes and can
// be hashed and signed. Field names come from `cbor` tags, or else from `json` tags.
package codec

import (
	"bytes"
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// maxArrayLength admits the largest generator tables.
const maxArrayLength = 1 << 24

var (
	encoder       = must(cbor.CoreDetEncOptions().UserBufferEncMode())
	decoder       = must(cbor.DecOptions{MaxArrayElements: maxArrayLength}.DecMode())
	strictDecoder = must(cbor.DecOptions{
		MaxArrayElements: maxArrayLength, ExtraReturnErrors: cbor.ExtraDecErrorUnknownField,
	}.DecMode())
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Marshal encodes value. It panics if the type has no encoding, which is a programming error.
func Marshal(value any) []byte { return must(encoder.Marshal(value)) }

// MarshalTo is Marshal, but appends to buffer.
func MarshalTo(buffer *bytes.Buffer, value any) {
	if err := encoder.MarshalToBuffer(value, buffer); err != nil {
		panic(err)
	}
}

// Unmarshal decodes data into the value that target points to.
func Unmarshal(data []byte, target any) error { return decoder.Unmarshal(data, target) }

// UnmarshalFirst is Unmarshal for the first of several values, and returns the others.
func UnmarshalFirst(data []byte, target any) (rest []byte, _ error) {
	return decoder.UnmarshalFirst(data, target)
}

// UnmarshalStrict is Unmarshal, but refuses a field that the type of target does not have.
func UnmarshalStrict(data []byte, target any) error { return strictDecoder.Unmarshal(data, target) }

// Format identifies a stored format and its current version.
type Format struct {
	Name    string
	Version int
}

// Record is what Format.Marshal encodes. Decoding into it accepts any name and version.
type Record[Body any] struct {
	_       struct{} `cbor:",toarray"`
	Name    string
	Version int
	Body    Body
}

// borrowedMessage is cbor.RawMessage without the copy, for a value that is used while its input is.
type borrowedMessage []byte

// UnmarshalCBOR implements cbor.Unmarshaler.
func (m *borrowedMessage) UnmarshalCBOR(data []byte) error {
	*m = data
	return nil
}

// BorrowedBytes is a byte string that Unmarshal does not copy, for a value that is used while its input is.
type BorrowedBytes []byte

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (b *BorrowedBytes) UnmarshalBinary(data []byte) error {
	*b = data
	return nil
}

// Marshal encodes value together with the format's name and version.
func (f Format) Marshal(value any) []byte {
	return Marshal(Record[any]{Name: f.Name, Version: f.Version, Body: value})
}

// Unmarshal decodes the output of Marshal, and refuses any other name or version.
func (f Format) Unmarshal(data []byte, target any) error {
	var stored Record[borrowedMessage]
	if err := Unmarshal(data, &stored); err != nil {
		return fmt.Errorf("decode %s: %w", f.Name, err)
	}
	if stored.Name != f.Name || stored.Version != f.Version {
		return fmt.Errorf("found format %q version %d, but this release reads %q version %d",
			stored.Name, stored.Version, f.Name, f.Version)
	}
	return Unmarshal(stored.Body, target)
}

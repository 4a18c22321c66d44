// Package tile is the file format of sealed history: a range of numbered ledger records, byte for
// byte. A file is one Zstandard frame of a codec record.
package tile

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
)

// MaxRecordCount limits the records of a tile.
const MaxRecordCount = 2048

var format = codec.Format{Name: "cirrus tile", Version: 1}

// The constructors fail only for invalid options. The fastest level stores blocks without matches
// unchanged, which would leave the hexadecimal digests of leaves uncompressed.
var (
	compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithAllLitEntropyCompression(true))
	decompressor, _ = zstd.NewReader(nil)
)

// Tile holds the records with Start <= Index < End, in order. An index may be unused.
type Tile struct {
	_          struct{} `cbor:",toarray"`
	Kind       protocol.TileKind
	Start, End uint64
	Records    []Record
}

// Record is a stored value and its index.
type Record struct {
	_     struct{} `cbor:",toarray"`
	Index uint64
	Value []byte
}

// Encode returns the file of t.
func (t *Tile) Encode() []byte { return compressor.EncodeAll(format.Marshal(t), nil) }

// Decode is the inverse of Tile.Encode.
func Decode(file []byte) (*Tile, error) {
	encoded, err := decompressor.DecodeAll(file, nil)
	if err != nil {
		return nil, fmt.Errorf("decompress a tile: %w", err)
	}
	decoded := new(Tile)
	return decoded, format.Unmarshal(encoded, decoded)
}

// ListRecords returns the records from index on.
func (t *Tile) ListRecords(index uint64) []Record {
	position, _ := slices.BinarySearchFunc(t.Records, index, func(record Record, index uint64) int {
		return cmp.Compare(record.Index, index)
	})
	return t.Records[position:]
}

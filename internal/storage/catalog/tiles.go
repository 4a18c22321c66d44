package catalog

import (
	"bytes"
	"encoding/binary"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/protocol/tile"
)

// rebuildTile serves protocol.GetRebuiltTile. A catalog has the ledger's records of the pool log, byte for byte.
func rebuildTile(store kv.Reader, descriptor protocol.TileDescriptor) ([]byte, error) {
	prefix, isOfPoolLog := map[protocol.TileKind]string{
		protocol.TileLeaves: poollog.LeafPrefix, protocol.TileHashes: poollog.HashPrefix,
	}[descriptor.Kind]
	if !isOfPoolLog || descriptor.End-descriptor.Start > tile.MaxRecordCount {
		return nil, protocol.NewError(
			protocol.CodeInvalid,
			"the tile has the %.20q from %d to %d; expected up to %d %s or %s",
			descriptor.Kind,
			descriptor.Start,
			descriptor.End,
			tile.MaxRecordCount,
			protocol.TileLeaves,
			protocol.TileHashes,
		)
	}
	rebuilt := tile.Tile{Kind: descriptor.Kind, Start: descriptor.Start, End: descriptor.End}
	for index := descriptor.Start; index < descriptor.End; index++ {
		value := store.Get(binary.BigEndian.AppendUint64([]byte(prefix), index))
		rebuilt.Records = append(rebuilt.Records, tile.Record{Index: index, Value: bytes.Clone(value)})
	}
	file := rebuilt.Encode()
	if actual := digest.Sum(file); actual != descriptor.Digest {
		return nil, protocol.NewError(protocol.CodeConflict,
			"the catalog yields a tile with digest %s; expected %s", actual, descriptor.Digest)
	}
	return file, nil
}

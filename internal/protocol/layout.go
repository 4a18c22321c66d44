package protocol

import (
	"cmp"
	"slices"

	"cirrus.example/cirrus/internal/format/codec"
)

// VacantSlot stands in Layout.Nodes for a shard whose node was removed.
const VacantSlot = ""

// LayoutOptions extends Layout. It is encoded as a further array element only if it is not zero,
// so that the layouts of cluster version 1 keep their bytes.
type LayoutOptions struct {
	// WrittenNodeCount is the number of nodes for which DataShardCount was chosen. It is set once a
	// membership change has moved single shards of the layout.
	WrittenNodeCount int `json:"written_node_count,omitempty" cbor:"1,keyasint,omitempty" since:"2"`
	// CompressedSize, if not zero, says that the shards encode that many bytes from a batchfile.Compressor.
	CompressedSize int64 `json:"compressed_size,omitempty" cbor:"2,keyasint,omitempty" since:"2"`
	// IsAbandoned marks a file that the operator gave up. Its Nodes may be those of an earlier epoch.
	IsAbandoned bool `json:"is_abandoned,omitempty" cbor:"3,keyasint,omitempty" since:"5"`
}

// GetStoredSize returns the number of bytes that the shards encode.
func (l *Layout) GetStoredSize() int64 { return cmp.Or(l.Options.CompressedSize, l.FileSize) }

// GetWrittenNodeCount returns the number of nodes for which DataShardCount was chosen.
func (l *Layout) GetWrittenNodeCount() int { return cmp.Or(l.Options.WrittenNodeCount, len(l.Nodes)) }

// ListHolders returns the sorted names of the nodes that have a slot.
func (l *Layout) ListHolders() []string {
	names := slices.Sorted(slices.Values(l.Nodes))
	return slices.DeleteFunc(names, func(name string) bool { return name == VacantSlot })
}

// basicLayout has the fields of Layout without its methods, and omits Options.
type basicLayout Layout

type extendedLayout struct {
	_ struct{} `cbor:",toarray"`
	basicLayout
	EncodedOptions LayoutOptions
}

// extendedLayoutHead is the first byte of a CBOR array with the nine elements of extendedLayout.
const extendedLayoutHead = 0x80 | 9

// MarshalCBOR implements cbor.Marshaler.
func (l Layout) MarshalCBOR() ([]byte, error) {
	if l.Options == (LayoutOptions{}) {
		return codec.Marshal(basicLayout(l)), nil
	}
	return codec.Marshal(extendedLayout{basicLayout: basicLayout(l), EncodedOptions: l.Options}), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (l *Layout) UnmarshalCBOR(data []byte) error {
	var decoded extendedLayout
	var err error
	if data[0] == extendedLayoutHead {
		err = codec.UnmarshalStrict(data, &decoded)
	} else {
		err = codec.UnmarshalStrict(data, &decoded.basicLayout)
	}
	*l = Layout(decoded.basicLayout)
	l.Options = decoded.EncodedOptions
	return err
}

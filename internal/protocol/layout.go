package protocol

import (
	"cmp"
	"slices"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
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
	// PackedFiles makes the layout that of a stripe: the stored forms of these files, concatenated. The FileDigest of
	// a stripe is random, and its FileSize and CompressedSize are sums.
	PackedFiles []PackedFile `json:"packed_files,omitempty" cbor:"4,keyasint,omitempty" since:"5"`
	// ReplacedStripes names the stripes that this file was the last to leave. The ledger sets it.
	ReplacedStripes []digest.Digest `json:"replaced_stripes,omitempty" cbor:"5,keyasint,omitempty" since:"5"`
}

// IsZero reports that no option is set.
func (o *LayoutOptions) IsZero() bool {
	return o.WrittenNodeCount == 0 && o.CompressedSize == 0 && !o.IsAbandoned && len(o.PackedFiles) == 0 &&
		len(o.ReplacedStripes) == 0
}

// MaxPackedFileCount lets a set of the files of a stripe fit in 64 bits.
const MaxPackedFileCount = 64

// PackedFile describes one file of a stripe, with the meaning that the fields have in a Layout.
type PackedFile struct {
	_              struct{}      `cbor:",toarray"`
	FileDigest     digest.Digest `json:"file_digest"`
	FileSize       int64         `json:"file_size"`
	CompressedSize int64         `json:"compressed_size,omitempty"`
}

// GetStoredSize returns the number of bytes that the file takes in its stripe.
func (f PackedFile) GetStoredSize() int64 { return cmp.Or(f.CompressedSize, f.FileSize) }

// IsStripe reports whether the layout has Options.PackedFiles.
func (l *Layout) IsStripe() bool { return len(l.Options.PackedFiles) > 0 }

// ListFiles returns the packed files of a stripe, and otherwise the one file of the layout.
func (l *Layout) ListFiles() []PackedFile {
	if l.IsStripe() {
		return l.Options.PackedFiles
	}
	return []PackedFile{{FileDigest: l.FileDigest, FileSize: l.FileSize, CompressedSize: l.Options.CompressedSize}}
}

// FindFileIndex returns the index of a file in the result of ListFiles, or -1.
func (l *Layout) FindFileIndex(fileDigest digest.Digest) int {
	return slices.IndexFunc(l.ListFiles(), func(file PackedFile) bool { return file.FileDigest == fileDigest })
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
	if l.Options.IsZero() {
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

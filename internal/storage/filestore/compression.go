package filestore

import (
	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/filecache"
)

// StoredFile is what the shards of a file encode. Its Digest is always that of the original.
type StoredFile struct {
	filecache.File
	// size is that of the original.
	size         int64
	IsCompressed bool
	// packedFiles is set for a stripe, which counts as compressed.
	packedFiles []protocol.PackedFile
}

// CompressFile returns the form in which file is stored, which the caller must release. compressor may be nil.
func CompressFile(file filecache.File, compressor *batchfile.Compressor) StoredFile {
	stored := StoredFile{File: file, size: int64(len(file.Content))}
	if compressor != nil {
		if compressed := compressor.Compress(file.Content); compressed != nil {
			stored.File = filecache.File{
				Digest: file.Digest, Content: compressed, ReferenceCount: bufferpool.Share(compressed),
			}
			stored.IsCompressed = true
			return stored
		}
	}
	file.Retain()
	return stored
}

// Decompress returns the original of a file that is no stripe, and takes over the caller's reference to f.
func (f StoredFile) Decompress() (filecache.File, error) {
	if !f.IsCompressed {
		return f.File, nil
	}
	defer f.Release()
	content, err := batchfile.Decompress(f.Content, int(f.size))
	if err != nil {
		return filecache.File{}, protocol.NewError(protocol.CodeUnavailable, "decompress file %s: %v", f.Digest, err)
	}
	return filecache.File{Digest: f.Digest, Content: content, ReferenceCount: bufferpool.Share(content)}, nil
}

// NewStoredFile returns the file of layout, given the content of an earlier StoredFile in a buffer from package
// bufferpool. The caller must release the result.
func NewStoredFile(layout *protocol.Layout, content []byte, isCompressed bool) StoredFile {
	file := filecache.File{Digest: layout.FileDigest, Content: content, ReferenceCount: bufferpool.Share(content)}
	return StoredFile{
		File: file, size: layout.FileSize, IsCompressed: isCompressed, packedFiles: layout.Options.PackedFiles,
	}
}

// NewPackedFile is NewStoredFile for a file that a layout lists.
func NewPackedFile(packed protocol.PackedFile, content []byte, isCompressed bool) StoredFile {
	file := filecache.File{Digest: packed.FileDigest, Content: content, ReferenceCount: bufferpool.Share(content)}
	return StoredFile{File: file, size: packed.FileSize, IsCompressed: isCompressed}
}

// SplitFiles returns each packed file of a stripe, and otherwise f. The results share the reference of f.
func (f StoredFile) SplitFiles() []StoredFile {
	if len(f.packedFiles) == 0 {
		return []StoredFile{f}
	}
	files := make([]StoredFile, len(f.packedFiles))
	remainder := f.Content
	for index, packed := range f.packedFiles {
		size := packed.GetStoredSize()
		file := filecache.File{
			Digest:         packed.FileDigest,
			Content:        remainder[:size:size],
			ReferenceCount: f.ReferenceCount,
		}
		files[index] = StoredFile{File: file, size: packed.FileSize, IsCompressed: packed.CompressedSize != 0}
		remainder = remainder[size:]
	}
	return files
}

// VerifyDigests fails unless each of SplitFiles decompresses to a file with its digest.
func (f StoredFile) VerifyDigests() error {
	for _, stored := range f.SplitFiles() {
		stored.Retain()
		file, err := stored.decompressVerified()
		if err != nil {
			return err
		}
		file.Release()
	}
	return nil
}

// decompressVerified is Decompress, but fails unless the result has the digest of f.
func (f StoredFile) decompressVerified() (filecache.File, error) {
	file, err := f.Decompress()
	if err != nil {
		return file, err
	}
	if actual := digest.Sum(file.Content); actual != f.Digest {
		file.Release()
		return filecache.File{}, protocol.NewError(protocol.CodeUnavailable,
			"file %s was assembled with digest %s", f.Digest, actual)
	}
	return file, nil
}

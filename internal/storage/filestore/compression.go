package filestore

import (
	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/filecache"
)

// StoredFile is what the shards of a file encode. Its Digest is always that of the original.
type StoredFile struct {
	filecache.File
	// size is that of the original.
	size         int64
	IsCompressed bool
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

// Decompress returns the original file, and takes over the caller's reference to f.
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
	return StoredFile{File: file, size: layout.FileSize, IsCompressed: isCompressed}
}

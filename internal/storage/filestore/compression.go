package storage

import (
	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/filecache"
)

// maxCompressorCount bounds their memory, about 50 kB each for a table of 35 columns.
const maxCompressorCount = 1024

type compressorKey struct {
	site        string
	generatorID digest.Digest
}

// storedFile is what the shards of a file encode. Its Digest is always that of the original.
type storedFile struct {
	filecache.File
	// size is that of the original.
	size         int64
	isCompressed bool
}

// getCompressor returns the compressor of a generator, whose batches all have one distribution.
func (n *Node) getCompressor(manifest *protocol.Manifest) *batchfile.Compressor {
	key := compressorKey{manifest.Site, manifest.GeneratorID}
	compressor, isCached := n.compressors.Get(key)
	if !isCached {
		compressor = new(batchfile.Compressor)
		n.compressors.Add(key, compressor)
	}
	return compressor
}

// compressFile returns the form in which file is stored, which the caller must release. compressor may be nil.
func (n *Node) compressFile(file filecache.File, compressor *batchfile.Compressor) storedFile {
	stored := storedFile{File: file, size: int64(len(file.Content))}
	// Nodes of earlier releases cannot read the format that the compressor writes.
	if compressor != nil && n.members.GetSnapshot().HasClusterVersion(protocol.ClusterVersion3) {
		if compressed := compressor.Compress(file.Content); compressed != nil {
			stored.File = filecache.File{
				Digest: file.Digest, Content: compressed, ReferenceCount: bufferpool.Share(compressed),
			}
			stored.isCompressed = true
			return stored
		}
	}
	file.Retain()
	return stored
}

// decompress returns the original file, and takes over the caller's reference to f.
func (f storedFile) decompress() (filecache.File, error) {
	if !f.isCompressed {
		return f.File, nil
	}
	defer f.Release()
	content, err := batchfile.Decompress(f.Content, int(f.size))
	if err != nil {
		return filecache.File{}, protocol.NewError(protocol.CodeUnavailable, "decompress file %s: %v", f.Digest, err)
	}
	return filecache.File{Digest: f.Digest, Content: content, ReferenceCount: bufferpool.Share(content)}, nil
}

package ingest

import (
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// maxCompressorCount covers 2,000 sites, since a miss costs 4 ms. Each takes about 50 kB for a table of 35 columns.
const maxCompressorCount = 4096

type compressorKey struct {
	site        string
	generatorID digest.Digest
}

// getCompressor returns the compressor of a generator, whose batches all have one distribution.
func (s *Service) getCompressor(manifest *protocol.Manifest) *batchfile.Compressor {
	key := compressorKey{manifest.Site, manifest.GeneratorID}
	compressor, isCached := s.compressors.Get(key)
	if !isCached {
		compressor = new(batchfile.Compressor)
		s.compressors.Add(key, compressor)
	}
	return compressor
}

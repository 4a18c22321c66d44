package download

import (
	"context"
	"net/http"

	"github.com/klauspost/compress/zstd"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/admission"
	"cirrus.example/cirrus/internal/transport/filecache"
)

// The constructor fails only for an invalid option.
var modelCompressor, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))

// sendCompressedModel is SendFile with protocol.ModelEncoding, which leaves a third of a table's model. Every
// training job downloads one when it starts.
func (s *Service) sendCompressedModel(
	writer http.ResponseWriter, request *http.Request, caller protocol.Peer, plain filecache.Request,
) error {
	compressed := filecache.Request{Key: digest.Sum(append(plain.Key[:], protocol.ModelEncoding...)), Size: plain.Size}
	compressed.Load = func(ctx context.Context) (filecache.File, error) {
		file, err := plain.Load(ctx)
		if err != nil {
			return filecache.File{}, err
		}
		defer file.Release()
		return filecache.NewFile(modelCompressor.EncodeAll(file.Content, bufferpool.Get(len(file.Content))[:0])), nil
	}
	writer.Header().Set("Content-Encoding", protocol.ModelEncoding)
	err := s.SendFile(writer, request, caller, admission.ClassModel, compressed)
	if err != nil {
		writer.Header().Del("Content-Encoding")
	}
	return err
}

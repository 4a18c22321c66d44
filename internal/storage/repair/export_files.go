package repair

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/filerecord"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// exportFiles serves protocol.ExportFilesRoute. It bypasses the file cache, which a backup would only flush.
func (s *Service) exportFiles(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
	const digestSize = len(digest.Digest{})
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, int64(protocol.MaxBackupFileCount*digestSize)))
	if err != nil || len(body)%digestSize != 0 {
		return protocol.NewError(protocol.CodeInvalid, "the body must hold up to %d digests of %d bytes",
			protocol.MaxBackupFileCount, digestSize)
	}
	var layouts []*protocol.Layout
	for fileDigest := range slices.Chunk(body, digestSize) {
		layout, err := s.catalog.FindLayout(request.Context(), digest.Digest(fileDigest))
		if err != nil {
			return err
		}
		layouts = append(layouts, layout)
	}

	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	var mutex sync.Mutex
	output := rpc.NewStreamWriter(writer)
	sendRecord := func(record filerecord.Record) error {
		mutex.Lock()
		defer mutex.Unlock()
		_, err := output.Write(record.AppendTo(nil))
		// Each write has its own deadline, so a slow link can take a large file.
		for chunk := range slices.Chunk(record.Content, 1<<20) {
			if err == nil {
				_, err = output.Write(chunk)
			}
		}
		if err != nil {
			cancel()
		}
		return err
	}
	// The client asks again for the files that the response lacks.
	_ = processLayouts(ctx, layouts, s.admission.IsBusy, func(ctx context.Context, layout *protocol.Layout) error {
		return s.exportFile(ctx, layout, sendRecord)
	})
	return nil
}

func (s *Service) exportFile(
	ctx context.Context, layout *protocol.Layout, sendRecord func(filerecord.Record) error,
) error {
	file, finishTransfer, err := s.assembleInBackground(ctx, layout)
	kind, content := filerecord.KindPlain, file.Content
	switch {
	case err == nil:
		defer finishTransfer()
		defer file.Release()
		if file.IsCompressed {
			kind = filerecord.KindCompressed
		}
	case ctx.Err() != nil:
		return err
	case layout.Options.IsAbandoned:
		kind, content = filerecord.KindAbandoned, nil
	default:
		kind, content = filerecord.KindFailure, []byte(err.Error())
	}
	return sendRecord(filerecord.New(kind, layout.FileDigest, layout.FileSize, content))
}

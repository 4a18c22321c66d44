package repair

import (
	"cmp"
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
	// A stripe is read once for all of its requested files.
	var layouts []*protocol.Layout
	requested := map[protocol.Attempt][]digest.Digest{}
	for fileDigest := range slices.Chunk(body, digestSize) {
		locations, err := s.catalog.FindLocations(request.Context(), digest.Digest(fileDigest))
		if err != nil {
			return err
		}
		layout := locations[0]
		if requested[layout.Attempt] == nil {
			layouts = append(layouts, layout)
		}
		requested[layout.Attempt] = append(requested[layout.Attempt], digest.Digest(fileDigest))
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
		return s.exportLayout(ctx, layout, requested[layout.Attempt], sendRecord)
	})
	return nil
}

// exportLayout sends one record for each of fileDigests, which layout holds.
func (s *Service) exportLayout(
	ctx context.Context, layout *protocol.Layout, fileDigests []digest.Digest, sendRecord func(filerecord.Record) error,
) (err error) {
	assembled, finishTransfer, assemblyError := s.assembleInBackground(ctx, layout)
	if assemblyError == nil {
		defer finishTransfer()
		defer assembled.Release()
	}
	for _, fileDigest := range fileDigests {
		index := layout.FindFileIndex(fileDigest)
		if err != nil || ctx.Err() != nil {
			break
		} else if assemblyError != nil {
			err = s.exportUnreadableFile(ctx, layout.ListFiles()[index], assemblyError, sendRecord)
			continue
		}
		kind, file := filerecord.KindPlain, assembled.SplitFiles()[index]
		if file.IsCompressed {
			kind = filerecord.KindCompressed
		}
		err = sendRecord(filerecord.New(kind, fileDigest, layout.ListFiles()[index].FileSize, file.Content))
	}
	return cmp.Or(err, ctx.Err())
}

// exportUnreadableFile tries the file's own data shards in a stripe, and its other locations. A backup does
// without the file only if all of them are abandoned.
func (s *Service) exportUnreadableFile(
	ctx context.Context, file protocol.PackedFile, failure error, sendRecord func(filerecord.Record) error,
) error {
	locations, err := s.catalog.ListLocalLocations(file.FileDigest)
	if len(locations) > 1 || slices.ContainsFunc(locations, (*protocol.Layout).IsStripe) {
		if loaded, err := s.store.LoadFile(ctx, file.FileDigest); err == nil {
			defer loaded.Release()
			return sendRecord(filerecord.New(filerecord.KindPlain, file.FileDigest, file.FileSize, loaded.Content))
		}
	}
	kind, content := filerecord.KindFailure, []byte(failure.Error())
	isMaintained := func(layout *protocol.Layout) bool { return !layout.Options.IsAbandoned }
	if err == nil && len(locations) > 0 && !slices.ContainsFunc(locations, isMaintained) {
		kind, content = filerecord.KindAbandoned, nil
	}
	return sendRecord(filerecord.New(kind, file.FileDigest, file.FileSize, content))
}

package cache

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/transport/filecache"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/transfer"
	"cirrus.example/cirrus/internal/viewrender"
)

// serveView renders for the hospital's clients that do not render for themselves.
func (s *Server) serveView(writer http.ResponseWriter, request *http.Request, caller protocol.Peer) error {
	modelDigest, modelError := rpc.ParsePathDigest(request, "model")
	fileDigest, fileError := rpc.ParsePathDigest(request, "digest")
	if err := errors.Join(modelError, fileError); err != nil {
		return err
	}
	size, err := s.estimateRenderMemory(request.Context(), modelDigest, fileDigest)
	if err != nil {
		return err
	}
	load := func(ctx context.Context) (filecache.File, error) {
		content, err := s.renderView(ctx, modelDigest, fileDigest)
		if errors.Is(err, viewrender.ErrUnknownModel) {
			content, err = s.getNodes().DownloadView(ctx, modelDigest, fileDigest, nil)
		}
		return filecache.NewFile(content), err
	}
	key := viewrender.ComputeSeed(modelDigest, fileDigest)
	file := filecache.Request{Key: key, Size: size, Member: caller.Name, Load: load, DetectsStalls: true}
	return s.memory.ServeFile(writer, request, file)
}

// estimateRenderMemory covers a view's rows and its file.
func (s *Server) estimateRenderMemory(ctx context.Context, modelDigest, fileDigest digest.Digest) (int64, error) {
	model, err := s.findEntry(ctx, modelDigest)
	if err != nil {
		return 0, err
	}
	source, err := s.findEntry(ctx, fileDigest)
	if err != nil {
		return 0, err
	}
	tableSchema, err := s.members.FindSchema(ctx, model.Table, model.Revision)
	if err != nil {
		return 0, err
	}
	return 2 * int64(batchfile.ComputeMaxViewSize(tableSchema, source.RowCount)), nil
}

func (s *Server) renderView(ctx context.Context, modelDigest, fileDigest digest.Digest) ([]byte, error) {
	model, err := s.findEntry(ctx, modelDigest)
	if err != nil {
		return nil, err
	}
	source, err := s.findEntry(ctx, fileDigest)
	if err != nil {
		return nil, err
	}
	if err := viewrender.CheckEntries(model, source); err != nil {
		return nil, err
	}
	tableSchema, err := s.members.FindSchema(ctx, model.Table, model.Revision)
	if err != nil {
		return nil, err
	}
	rows, probabilities, err := s.renderer.RenderRows(ctx, tableSchema, model, source, viewrender.Draw{})
	if err != nil {
		return nil, err
	}
	return batchfile.EncodeView(rows, probabilities), nil
}

// findEntry returns the entry of a file, verified against a signed checkpoint.
func (s *Server) findEntry(ctx context.Context, fileDigest digest.Digest) (*protocol.Entry, error) {
	if entry, isCached := s.entries.Get(fileDigest); isCached {
		return entry, nil
	}
	found, err := transfer.CallAny(ctx, s.getNodes(), protocol.FindEntry, protocol.FileRequest{FileDigest: fileDigest})
	if err != nil {
		return nil, err
	}
	tree, err := poollog.OpenVersion(found.Note, found.Prefix, s.client.Identity.PoolVerifier)
	if err != nil {
		return nil, err
	}
	entry, err := poollog.VerifyEntry(tree, tree.N-1, found.ProvenEntry)
	if err != nil {
		return nil, err
	}
	if entry.FileDigest != fileDigest {
		return nil, fmt.Errorf("entry %d has file %s; expected %s", entry.Index, entry.FileDigest, fileDigest)
	}
	s.entries.Add(fileDigest, entry)
	return entry, nil
}

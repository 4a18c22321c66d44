package coordinator

import (
	"context"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
)

// handlePinnedRead serves a read of an immutable version from the local replica.
func handlePinnedRead[Request, Response any](
	s *Server,
	endpoint protocol.Endpoint[Request, Response],
	read func(kv.Reader, Request) (Response, error),
) {
	handleLimited(s, endpoint, func(ctx context.Context, _ protocol.Peer, request Request) (Response, error) {
		return readLocalHistory(ctx, s, func(store kv.Reader) (Response, error) { return read(store, request) })
	})
}

func (s *Server) getLatest(
	ctx context.Context,
	peer protocol.Peer,
	request protocol.LatestRequest,
) (protocol.CheckpointResponse, error) {
	driver, err := s.confirmLeadership(ctx)
	if err != nil {
		return protocol.CheckpointResponse{}, err
	}
	// The latest version of a restored ledger may be lower than one that a client has seen.
	if readLocal(s, ledger.IsRestoring) {
		return protocol.CheckpointResponse{}, ledger.ErrRestoring
	}
	if err := s.checkFounding(); err != nil {
		return protocol.CheckpointResponse{}, err
	}
	var version int64
	err = s.changes.waitUntil(ctx, driver, topicVersion, func() bool {
		version = readLocal(s, poollog.GetVersion)
		return version >= request.MinVersion
	})
	if err := s.finishPoll(ctx, peer, err); err != nil {
		return protocol.CheckpointResponse{}, err
	}
	response, err := s.getCheckpoint(
		ctx,
		peer,
		protocol.CheckpointRequest{Version: version, KnownVersion: request.KnownVersion},
	)
	response.DirectoryRevision = readLocal(s, ledger.GetRevision)
	return response, err
}

type checkpointKey struct {
	protocol.CheckpointRequest
	newPoolID string
	signers   pki.SignerSet
}

// getCheckpoint caches its answers, because readers that follow the log all ask the same.
func (s *Server) getCheckpoint(
	ctx context.Context,
	_ protocol.Peer,
	request protocol.CheckpointRequest,
) (response protocol.CheckpointResponse, err error) {
	// Every history contains version 0.
	if err := s.checkFounding(); err != nil && request.Version != 0 {
		return response, err
	}
	key := checkpointKey{request, readLocal(s, poollog.GetNewPoolID), s.exchangeKey.GetSignerSet()}
	if cached, isCached := s.checkpoints.Get(key); isCached {
		return cached, nil
	}
	response, err = readAgreed(ctx, s, withHistory(ctx, s, func(store kv.Reader) (protocol.CheckpointResponse, error) {
		key.newPoolID = poollog.GetNewPoolID(store)
		return poollog.GetCheckpoint(store, s.exchangeKey, request)
	}))
	if err == nil {
		s.checkpoints.Add(key, response)
	}
	return response, err
}

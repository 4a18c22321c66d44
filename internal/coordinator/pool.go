package coordinator

import (
	"context"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/transport/pki"
)

func (s *Server) getPage(ctx context.Context, peer protocol.Peer, request protocol.PageRequest) (protocol.Page, error) {
	page, err := readLocalHistory(ctx, s, func(store kv.Reader) (protocol.Page, error) {
		return poollog.GetPage(store, request)
	})
	if err != nil {
		return page, err
	}
	return page, s.waitForArchivedVersion(ctx, peer, request.Version)
}

func (s *Server) getLogIndex(
	ctx context.Context, peer protocol.Peer, request protocol.LogIndexRequest,
) (protocol.LogIndex, error) {
	logIndex, err := readLocalHistory(ctx, s, func(store kv.Reader) (protocol.LogIndex, error) {
		return poollog.GetLogIndex(store, request)
	})
	if err != nil {
		return logIndex, err
	}
	version := request.Version
	for _, index := range logIndex.RecallIndexes { // They include the recalls after request.Version.
		version = max(version, index+1)
	}
	return logIndex, s.waitForArchivedVersion(ctx, peer, version)
}

func (s *Server) getLatest(
	ctx context.Context,
	peer protocol.Peer,
	request protocol.LatestRequest,
) (protocol.CheckpointResponse, error) {
	current, err := s.confirmLeadership(ctx)
	if err != nil {
		return protocol.CheckpointResponse{}, err
	}
	var version int64
	err = s.waitUntil(ctx, current, topicVersion, func() bool {
		version = readLocal(s, poollog.GetVersion)
		return version >= request.MinVersion
	})
	if err := s.finishPoll(ctx, peer, err); err != nil {
		return protocol.CheckpointResponse{}, err
	}
	response, err := s.signCheckpoint(
		ctx,
		protocol.CheckpointRequest{Version: version, KnownVersion: request.KnownVersion},
	)
	if err != nil {
		return response, err
	}
	response.DirectoryRevision = readLocal(s, ledger.GetRevision)
	return response, s.waitForArchivedVersion(ctx, peer, version)
}

type checkpointKey struct {
	protocol.CheckpointRequest
	newPoolID string
	signers   pki.SignerSet
}

// getCheckpoint signs for a storage node without a leader too. Such a node asks for the version of its
// catalog, which a leader has already disclosed.
func (s *Server) getCheckpoint(
	ctx context.Context, peer protocol.Peer, request protocol.CheckpointRequest,
) (protocol.CheckpointResponse, error) {
	response, err := s.signCheckpoint(ctx, request)
	if err != nil || peer.Role == protocol.RoleStorage {
		return response, err
	}
	return response, s.waitForArchivedVersion(ctx, peer, request.Version)
}

// signCheckpoint caches its answers, because readers that follow the log all ask the same. The caller must
// wait until the version is acknowledged.
func (s *Server) signCheckpoint(
	ctx context.Context,
	request protocol.CheckpointRequest,
) (response protocol.CheckpointResponse, err error) {
	key := checkpointKey{request, readLocal(s, poollog.GetNewPoolID), s.exchangeKey.GetSignerSet()}
	if cached, isCached := s.checkpoints.Get(key); isCached {
		return cached, nil
	}
	sign := withHistory(ctx, s, func(store kv.Reader) (protocol.CheckpointResponse, error) {
		key.newPoolID = poollog.GetNewPoolID(store)
		return poollog.GetCheckpoint(store, s.exchangeKey, request)
	})
	if viewError := s.replica.ViewComputed(
		ctx,
		func(store kv.Reader) { response, err = sign(store) },
	); viewError != nil {
		return protocol.CheckpointResponse{}, viewError
	}
	if err == nil {
		s.checkpoints.Add(key, response)
	}
	return response, err
}

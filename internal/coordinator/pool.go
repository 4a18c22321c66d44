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
	hasVersion := func(store kv.Reader) bool { return poollog.GetVersion(store) >= request.MinVersion }
	err = s.waitUntil(ctx, current, topicVersion, func() bool { return readLocal(s, hasVersion) })
	if err := s.finishPoll(ctx, peer, err); err != nil {
		return protocol.CheckpointResponse{}, err
	}
	var key checkpointKey
	response, err := readEarliest(ctx, s, hasVersion, func(store kv.Reader) (protocol.CheckpointResponse, error) {
		key = s.makeCheckpointKey(store, protocol.CheckpointRequest{
			Version: poollog.GetVersion(store), KnownVersion: request.KnownVersion,
		})
		return s.readCheckpoint(ctx, store, key)
	})
	if err != nil {
		return response, err
	}
	s.checkpoints.Add(key, response)
	s.raiseArchivedVersion(key.Version)
	response.DirectoryRevision = readLocal(s, ledger.GetRevision)
	return response, nil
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
	var key checkpointKey
	s.replica.View(func(store kv.Reader) { key = s.makeCheckpointKey(store, request) })
	if cached, isCached := s.checkpoints.Get(key); isCached {
		return cached, nil
	}
	if viewError := s.replica.ViewComputed(ctx, func(store kv.Reader) {
		key = s.makeCheckpointKey(store, request)
		response, err = s.readCheckpoint(ctx, store, key)
	}); viewError != nil {
		return protocol.CheckpointResponse{}, viewError
	}
	if err == nil {
		s.checkpoints.Add(key, response)
	}
	return response, err
}

func (s *Server) makeCheckpointKey(store kv.Reader, request protocol.CheckpointRequest) checkpointKey {
	return checkpointKey{request, poollog.GetNewPoolID(store), s.exchangeKey.GetSignerSet()}
}

// readCheckpoint signs from store, unless the answer is cached. It may be cached or sent only once store is agreed.
func (s *Server) readCheckpoint(
	ctx context.Context, store kv.Reader, key checkpointKey,
) (protocol.CheckpointResponse, error) {
	if cached, isCached := s.checkpoints.Get(key); isCached {
		return cached, nil
	}
	return withHistory(ctx, s, func(store kv.Reader) (protocol.CheckpointResponse, error) {
		return poollog.GetCheckpoint(store, s.exchangeKey, key.CheckpointRequest)
	})(store)
}

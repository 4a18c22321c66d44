package coordinator

import (
	"context"
	"crypto/x509"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	keyHistoryPollInterval = 120 * time.Millisecond
	// nodeKeyTimeout leaves time for a second attempt within the caller's timeout of 3 s.
	nodeKeyTimeout = 1400 * time.Millisecond
)

// handleWithCertificate is rpc.Handle for a handler that needs the caller's verified certificate.
func handleWithCertificate[Request, Response any](
	s *Server, endpoint protocol.Endpoint[Request, Response],
	handler func(context.Context, protocol.Peer, *x509.Certificate, Request) (Response, error),
) {
	serve := func(writer http.ResponseWriter, request *http.Request, peer protocol.Peer) error {
		call := func(ctx context.Context, peer protocol.Peer, message Request) (Response, error) {
			return handler(ctx, peer, request.TLS.PeerCertificates[0], message)
		}
		return rpc.NewCallHandler(call)(writer, request, peer)
	}
	s.router.HandleRoute(http.MethodPost, endpoint.Route, serve)
}

// followKeyHistory keeps the ledger's history and the profile's equal, until ctx ends. The profile's
// is the longer one after a restore, which must not make a retired key valid again.
func (s *Server) followKeyHistory(ctx context.Context) {
	logLimit := rate.Sometimes{Interval: time.Minute}
	for ; ctx.Err() == nil; _ = tick.Wait(ctx, keyHistoryPollInterval) {
		view := s.loadDirectory()
		if s.waitForDirectory(ctx, view) != nil {
			continue
		}
		recorded := view.KeyHistory
		err := s.client.Identity.AppendKeyChanges(recorded)
		s.client.Identity.RecordLineage(view.PoolOrigin.GetLineage())
		known := s.client.Identity.GetKeyHistory()
		if status, _ := s.replica.GetStatus(); err == nil && len(known) > len(recorded) && status.IsLeader {
			_, err = proposeCommand(ctx, s, s.client.Identity.Peer, ledger.RecoverKeyChange(known[len(recorded)]))
		}
		if err != nil && ctx.Err() == nil {
			logLimit.Do(func() { slog.Warn("the key histories of the ledger and the profile differ", "error", err) })
		}
	}
}

func (s *Server) storeSecrets(
	_ context.Context, _ protocol.Peer, request protocol.StoreSecretsRequest,
) (protocol.Empty, error) {
	return protocol.Empty{}, s.client.Identity.StoreSecrets(request)
}

func (s *Server) getSecretsGeneration(context.Context, protocol.Peer, protocol.Empty) (int, error) {
	return s.client.Identity.GetSecretsGeneration(), nil
}

// adoptKeyHistory makes the profile's history include every change committed before the call.
func (s *Server) adoptKeyHistory(ctx context.Context) error {
	history, err := readLinearizable(ctx, s, func(store kv.Reader) (protocol.KeyHistory, error) {
		return ledger.GetKeyHistory(store), nil
	})
	if err != nil {
		return err
	}
	return s.client.Identity.AppendKeyChanges(history)
}

func (s *Server) changeKeys(
	ctx context.Context, operator protocol.Peer, request protocol.ChangeKeysRequest,
) (empty protocol.Empty, _ error) {
	if err := s.adoptKeyHistory(ctx); err != nil {
		return empty, err
	}
	if err := s.client.Identity.CheckKeyChange(request.Change); err != nil {
		return empty, err
	}
	if _, err := proposeCommand(ctx, s, operator, ledger.ChangeKeys(request)); err != nil {
		return empty, err
	}
	// This follows the command, so that a refused repeat advances the order revision too.
	if err := readLocal(s, func(store kv.Reader) error {
		return ledger.CheckNodesSinceIntroduction(store, request.Change)
	}); err != nil {
		return empty, err
	}
	// A retirement closes this connection too. The operator's retry then finds the change in the ledger.
	return empty, s.client.Identity.AppendKeyChanges([]protocol.KeyChange{request.Change})
}

func (s *Server) getKeyStatus(ctx context.Context, _ protocol.Peer, _ protocol.Empty) (protocol.KeyStatus, error) {
	return readLinearizable(ctx, s, func(store kv.Reader) (protocol.KeyStatus, error) {
		return ledger.GetKeyStatus(store), nil
	})
}

// reissueCertificate is the only way from one generation to the next. It trusts the ledger's record of
// the member's key, and not the earlier authority, so a thief of that authority's key gains nothing.
func (s *Server) reissueCertificate(
	ctx context.Context, _ protocol.Peer, request protocol.ReissueRequest,
) (issued protocol.Certificate, _ error) {
	identity := s.client.Identity
	peer, replaced, err := identity.ParseReissueRequest(request)
	isExpired := err == nil && time.Now().After(replaced.NotAfter)
	// Acknowledgments may wait for a storage node, which cannot poll with a retired, expired or future certificate.
	if err != nil || peer.Role != protocol.RoleStorage || !isExpired && !time.Now().Before(replaced.NotBefore) &&
		identity.FindGeneration(replaced) >= identity.GetKeyHistory().GetOldestTrustedGeneration() {
		if err := s.adoptKeyHistory(ctx); err != nil {
			return issued, err
		}
		peer, replaced, err = identity.ParseReissueRequest(request)
	}
	if err != nil {
		return issued, err
	}
	if peer.Role == protocol.RoleCoordinator || peer.Role == protocol.RoleAnonymous {
		return issued, protocol.NewError(protocol.CodeForbidden, "role %s cannot request a certificate", peer.Role)
	}
	var expectedKey digest.Digest
	var address string
	generation := identity.GetKeyHistory().GetNewestGeneration()
	// For other callers, adoptKeyHistory has just read an acknowledged state. While an epoch change waits, the log may
	// lack a removal that only silent nodes hold.
	if err := s.replica.ViewNewest(ctx, func(store kv.Reader) (err error) {
		expectedKey = ledger.GetCertificateKeyDigest(store, peer.Name)
		address, err = findNodeAddress(store, peer)
		if err == nil && identity.FindGeneration(replaced) < generation {
			err = ledger.CheckGenerationLimit(store, peer.Name, generation)
		}
		return err
	}); err != nil {
		return issued, err
	}
	actualKey := digest.Sum(replaced.RawSubjectPublicKeyInfo)
	if peer.Role == protocol.RoleStorage && (expectedKey.IsZero() || isExpired && expectedKey == actualKey) {
		// The ledger knows no key of this node yet, or the certificate has expired, so the key must be in use at the
		// node's address. That does not authenticate the caller: a copy of the profile passes while the node runs, and
		// only the node's removal revokes it.
		if expectedKey, err = s.fetchNodeKeyDigest(ctx, peer, address); err != nil {
			return issued, err
		}
	}
	if expectedKey != actualKey {
		return issued, newUnknownKeyError(peer, expectedKey)
	}
	if err := s.handover.CheckClock(); err != nil {
		return issued, err
	}
	return identity.IssueReplacement(generation, peer, address, replaced.PublicKey, replaced.NotAfter)
}

// fetchNodeKeyDigest identifies the key of the server at address. If this leader cannot connect, it takes the first
// answer of another coordinator, so that one broken link locks no node out of a rotation.
func (s *Server) fetchNodeKeyDigest(ctx context.Context, node protocol.Peer, address string) (digest.Digest, error) {
	keyDigest, ownError := s.fetchKeyForLeader(ctx, node, address)
	if ownError == nil {
		return keyDigest, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	voters := s.getHandoverGroup().OtherVoters
	answers := make(chan digest.Digest, len(voters))
	for _, voter := range voters {
		go func() {
			// A failure leaves the digest zero.
			answer, _ := rpc.CallNode(ctx, s.client, voter, protocol.FetchNodeKey, address)
			answers <- answer
		}()
	}
	for range voters {
		if answer := <-answers; !answer.IsZero() {
			return answer, nil
		}
	}
	return keyDigest, protocol.NewError(protocol.CodeUnavailable,
		"%s must answer a coordinator at %s to prove its key: %v", node.Name, address, ownError)
}

// fetchKeyForLeader answers protocol.FetchNodeKey. It connects only to the address of a storage node.
func (s *Server) fetchKeyForLeader(ctx context.Context, _ protocol.Peer, address string) (digest.Digest, error) {
	directory := s.loadDirectory()
	if !slices.Contains(rpc.ListAddresses(slices.Concat(directory.StorageNodes, directory.NextStorageNodes)), address) {
		return digest.Digest{}, protocol.NewError(
			protocol.CodeUnavailable,
			"no storage node has address %.80q",
			address,
		)
	}
	ctx, cancel := context.WithTimeout(ctx, nodeKeyTimeout)
	defer cancel()
	return s.client.GetServerKeyDigest(ctx, address)
}

// checkNodeKey refuses a key unless node serves with it. A certificate is no evidence, because a thief
// of the authority's key can issue one for any name.
func (s *Server) checkNodeKey(ctx context.Context, node protocol.Peer, keyDigest digest.Digest) error {
	address, err := readLinearizable(ctx, s, func(store kv.Reader) (string, error) {
		return findNodeAddress(store, node)
	})
	if err != nil {
		return err
	}
	servedKeyDigest, err := s.fetchNodeKeyDigest(ctx, node, address)
	if err == nil && servedKeyDigest != keyDigest {
		return protocol.NewError(protocol.CodeForbidden,
			"the server at %s, the address of %s, has another key than the caller", address, node.Name)
	}
	return err
}

func newUnknownKeyError(peer protocol.Peer, expectedKey digest.Digest) error {
	remedy := "ask the operator for an invitation with --renew, and join again in the same directory"
	switch {
	case peer.Role == protocol.RoleStorage:
		remedy = "replace the node"
	case peer.Role == protocol.RoleOperator && expectedKey.IsZero():
		remedy = "for the founding operator, use the profile that rotated the keys, or copy key-history.json and " +
			"secrets-*.json from a coordinator's profile"
	}
	return protocol.NewError(protocol.CodeForbidden, "the ledger does not list this key for %s; %s", peer.Name, remedy)
}

func (s *Server) confirmGeneration(
	ctx context.Context, peer protocol.Peer, certificate *x509.Certificate, _ protocol.Empty,
) (confirmation protocol.GenerationConfirmation, _ error) {
	identity := s.client.Identity
	generation := identity.FindGeneration(certificate)
	command := ledger.ConfirmGeneration{
		Generation: generation,
		KeyDigest:  digest.Sum(certificate.RawSubjectPublicKeyInfo),
	}
	if generation == protocol.FoundingGeneration {
		return confirmation, protocol.NewError(protocol.CodeUnavailable, "the certificate predates every rotation")
	}
	if peer.Role == protocol.RoleStorage {
		if err := s.checkNodeKey(ctx, peer, command.KeyDigest); err != nil {
			return confirmation, err
		}
	}
	if _, err := proposeCommand(ctx, s, peer, command); err != nil {
		return confirmation, err
	}
	confirmation.Generation = generation
	if peer.Role != protocol.RoleStorage {
		return confirmation, nil
	}
	var err error
	confirmation.TicketKey, err = identity.GetTicketKey(generation)
	return confirmation, err
}

package coordinator

import (
	"bytes"
	"context"
	"crypto/x509"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/transport/pki"
)

func (s *Server) joinAlliance(
	ctx context.Context,
	caller protocol.Peer,
	request protocol.JoinRequest,
) (protocol.Certificate, error) {
	if err := s.handover.CheckClock(); err != nil {
		return protocol.Certificate{}, err
	}
	certificateRequest, err := pki.ParseCertificateRequest(request.CertificateRequest)
	if err != nil {
		return protocol.Certificate{}, err
	}
	command := ledger.Join{
		Name: request.Name, TokenDigest: digest.Sum([]byte(request.Token)),
		KeyDigest: digest.Sum(certificateRequest.RawSubjectPublicKeyInfo), SigningKey: request.SigningKey,
	}
	command.PreviousKeyDigest = pki.VerifyPreviousKeyProof(request.PreviousKeyProof, command.KeyDigest)
	member, err := proposeCommand(ctx, s, caller, command)
	if err != nil {
		return protocol.Certificate{}, err
	}
	if err := s.adoptKeyHistory(ctx); err != nil {
		return protocol.Certificate{}, err
	}
	generation := s.client.Identity.GetKeyHistory().GetNewestGeneration()
	certificate, err := s.client.Identity.IssueCertificate(generation, member, "", certificateRequest.PublicKey)
	certificate.NewPoolID = readLocal(s, poollog.GetNewPoolID)
	return certificate, err
}

// renewCertificate keeps the generation, because a thief of its authority's key can pose as any member.
func (s *Server) renewCertificate(
	ctx context.Context, peer protocol.Peer, certificate *x509.Certificate, request protocol.RenewRequest,
) (protocol.Certificate, error) {
	if err := s.handover.CheckClock(); err != nil {
		return protocol.Certificate{}, err
	}
	certificateRequest, err := pki.ParseCertificateRequest(request.CertificateRequest)
	if err != nil {
		return protocol.Certificate{}, err
	}
	// protocol.Member.RefusedKeyDigests can list only keys that have redeemed an invitation.
	if !slices.Contains(protocol.NodeRoles, peer.Role) &&
		!bytes.Equal(certificateRequest.RawSubjectPublicKeyInfo, certificate.RawSubjectPublicKeyInfo) {
		return protocol.Certificate{}, protocol.NewError(protocol.CodeForbidden,
			"certificate_request has another key than the certificate of %s; a new key needs an invitation", peer.Name)
	}
	address, err := readLinearizable(
		ctx,
		s,
		func(store kv.Reader) (string, error) { return findNodeAddress(store, peer) },
	)
	if err != nil {
		return protocol.Certificate{}, err
	}
	identity := s.client.Identity
	generation := identity.FindGeneration(certificate)
	return identity.IssueReplacement(generation, peer, address, certificateRequest.PublicKey, certificate.NotAfter)
}

// findNodeAddress authorizes peer, and returns its address if it is a node.
func findNodeAddress(store kv.Reader, peer protocol.Peer) (string, error) {
	if err := ledger.Authorize(store, peer); err != nil || !slices.Contains(protocol.NodeRoles, peer.Role) {
		return "", err
	}
	directory := ledger.GetDirectory(store)
	for _, node := range slices.Concat(directory.Coordinators, directory.StorageNodes, directory.NextStorageNodes) {
		if node.Name == peer.Name {
			return node.Address, nil
		}
	}
	return "", protocol.NewError(protocol.CodeForbidden, "node %s was removed from the alliance", peer.Name)
}

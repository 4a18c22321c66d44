package coordinator

import (
	"context"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func init() {
	addRoutes(func(s *Server) {
		rpc.Handle(s.router, protocol.Join, s.joinAlliance)
		rpc.Handle(s.router, protocol.RenewCertificate, s.renewCertificate)
	})
}

func (s *Server) joinAlliance(ctx context.Context, caller protocol.Peer, request protocol.JoinRequest) (protocol.Certificate, error) {
	certificateRequest, err := pki.ParseCertificateRequest(request.CertificateRequest)
	if err != nil {
		return protocol.Certificate{}, err
	}
	command := ledger.Join{
		Name: request.Name, TokenDigest: digest.Sum([]byte(request.Token)),
		KeyDigest: digest.Sum(certificateRequest.RawSubjectPublicKeyInfo), SigningKey: request.SigningKey,
	}
	member, err := proposeCommand(ctx, s, caller, command)
	if err != nil {
		return protocol.Certificate{}, err
	}
	return s.authority.IssueCertificate(member, "", certificateRequest.PublicKey)
}

func (s *Server) renewCertificate(ctx context.Context, peer protocol.Peer, request protocol.RenewRequest) (protocol.Certificate, error) {
	certificateRequest, err := pki.ParseCertificateRequest(request.CertificateRequest)
	if err != nil {
		return protocol.Certificate{}, err
	}
	directory, err := readLinearizable(ctx, s, func(store kv.Reader) (*protocol.Directory, error) {
		return ledger.GetDirectory(store), ledger.Authorize(store, peer)
	})
	if err != nil {
		return protocol.Certificate{}, err
	}
	address := ""
	for _, node := range slices.Concat(directory.Coordinators, directory.StorageNodes, directory.NextStorageNodes) {
		if node.Name == peer.Name {
			address = node.Address
		}
	}
	if address == "" && slices.Contains(protocol.NodeRoles, peer.Role) {
		return protocol.Certificate{}, protocol.NewError(protocol.CodeForbidden, "node %s was removed from the alliance", peer.Name)
	}
	return s.authority.IssueCertificate(peer, address, certificateRequest.PublicKey)
}

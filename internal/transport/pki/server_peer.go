package pki

import (
	"crypto/tls"

	"cirrus.example/cirrus/internal/protocol"
)

// IdentifyServer returns the member that the server's certificate names, and whether it is a node's
// certificate that this identity trusts.
func (i *Identity) IdentifyServer(connection tls.ConnectionState) (peer protocol.Peer, isVerified bool) {
	err := i.NewClientTLSConfig(NodeServerName).VerifyConnection(connection)
	return getSubject(connection.PeerCertificates[0]), err == nil
}

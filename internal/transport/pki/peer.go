package pki

import (
	"crypto/tls"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

// GetPeer returns the member that a connection's verified certificate names. A connection can
// outlive its certificate, and is anonymous from then on.
func GetPeer(connection *tls.ConnectionState) protocol.Peer {
	if connection != nil && len(connection.VerifiedChains) > 0 {
		leaf := connection.VerifiedChains[0][0]
		if units := leaf.Subject.OrganizationalUnit; len(units) == 1 && !HasOutlivedCertificate(connection) {
			return protocol.Peer{Name: leaf.Subject.CommonName, Role: protocol.Role(units[0])}
		}
	}
	return protocol.Peer{Role: protocol.RoleAnonymous}
}

// HasOutlivedCertificate reports whether the caller's certificate has expired since the handshake.
func HasOutlivedCertificate(connection *tls.ConnectionState) bool {
	return connection != nil && len(connection.VerifiedChains) > 0 && !time.Now().Before(connection.VerifiedChains[0][0].NotAfter)
}

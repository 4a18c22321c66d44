package pki

import (
	"crypto/tls"
	"crypto/x509"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

// GetPeer returns the member that a connection's verified certificate names. A connection can
// outlive its certificate, and is anonymous from then on.
func GetPeer(connection *tls.ConnectionState) protocol.Peer {
	if connection == nil || len(connection.VerifiedChains) == 0 || HasOutlivedCertificate(connection) {
		return protocol.Peer{Role: protocol.RoleAnonymous}
	}
	return getSubject(connection.VerifiedChains[0][0])
}

func getSubject(certificate *x509.Certificate) protocol.Peer {
	units := certificate.Subject.OrganizationalUnit
	if len(units) != 1 {
		return protocol.Peer{Role: protocol.RoleAnonymous}
	}
	return protocol.Peer{Name: certificate.Subject.CommonName, Role: protocol.Role(units[0])}
}

// HasOutlivedCertificate reports whether the caller's certificate has expired since the handshake.
func HasOutlivedCertificate(connection *tls.ConnectionState) bool {
	return connection != nil && len(connection.VerifiedChains) > 0 &&
		!time.Now().Before(connection.VerifiedChains[0][0].NotAfter)
}

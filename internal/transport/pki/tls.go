package pki

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"

	"cirrus.example/cirrus/internal/protocol"
)

// GetTrustPeriod returns a context that ends when the identity learns of the next retirement. A
// connection must end with the period in which it began, because its peer may hold a retired certificate.
func (i *Identity) GetTrustPeriod() context.Context { return i.current.Load().trustPeriod }

// BoundConnection is a connection that a server closes at the end of a trust period.
type BoundConnection interface{ CloseAfter(period context.Context) }

// NewClientTLSConfig returns the configuration for calling a server with the given server name.
func (i *Identity) NewClientTLSConfig(serverName string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ServerName: serverName,
		// RootCAs cannot change, so VerifyConnection makes the standard check with the current roots.
		InsecureSkipVerify: true,
		VerifyConnection: func(connection tls.ConnectionState) error {
			options := x509.VerifyOptions{Roots: i.current.Load().roots, DNSName: serverName}
			if _, err := connection.PeerCertificates[0].Verify(options); err != nil {
				return &tls.CertificateVerificationError{UnverifiedCertificates: connection.PeerCertificates, Err: err}
			}
			return nil
		},
		GetClientCertificate: func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
			current := i.current.Load()
			if current.canPresentPrevious() && request.SupportsCertificate(current.certificate.Certificate) != nil {
				return current.previousCertificate.Certificate, nil
			}
			return current.certificate.Certificate, nil
		},
	}
}

// NewConfirmationTLSConfig is NewClientTLSConfig for a node, but never presents the previous certificate.
func (i *Identity) NewConfirmationTLSConfig() *tls.Config {
	config := i.NewClientTLSConfig(NodeServerName)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return i.current.Load().certificate.Certificate, nil
	}
	return config
}

// ErrWrongServer marks a handshake with a member of the alliance that is not the expected one.
var ErrWrongServer = errors.New("another node answers at this address")

// RequireServer makes config refuse every server but expected, whose Role may be empty.
func RequireServer(config *tls.Config, expected protocol.Peer) {
	verifyChain := config.VerifyConnection
	config.VerifyConnection = func(connection tls.ConnectionState) error {
		if err := verifyChain(connection); err != nil {
			return err
		}
		actual := getSubject(connection.PeerCertificates[0])
		if actual.Name != expected.Name || (expected.Role != "" && actual.Role != expected.Role) {
			return fmt.Errorf("%w: it is %s %q; expected %q", ErrWrongServer, actual.Role, actual.Name, expected.Name)
		}
		return nil
	}
}

// NewPeerTLSConfig is NewClientTLSConfig for a call that only the node expected may receive.
func (i *Identity) NewPeerTLSConfig(expected protocol.Peer) *tls.Config {
	config := i.NewClientTLSConfig(NodeServerName)
	RequireServer(config, expected)
	return config
}

// NewServerTLSConfig returns the configuration for serving. It refuses foreign certificates,
// and admits callers without one as protocol.RoleAnonymous so that they can join.
func (i *Identity) NewServerTLSConfig() *tls.Config {
	config := i.current.Load().newServerTLSConfig()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		current := i.current.Load()
		if connection, isBound := hello.Conn.(BoundConnection); isBound {
			connection.CloseAfter(current.trustPeriod)
		}
		return current.newServerTLSConfig(), nil
	}
	return config
}

func (c *credentials) newServerTLSConfig() *tls.Config {
	// Until the retirement, some callers know only the previous authority.
	certificate := c.certificate
	if c.canPresentPrevious() {
		certificate = c.previousCertificate
	}
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		ClientCAs:      c.roots,
		ClientAuth:     tls.VerifyClientCertIfGiven,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate.Certificate, nil },
		// A resumed session would skip the current roots.
		SessionTicketsDisabled: true,
	}
}

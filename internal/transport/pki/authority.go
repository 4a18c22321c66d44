// Package pki manages the alliance's certificate authority and each member's keys.
package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

// Server names. They state the role. A client that needs one node also verifies its name; see RequireServer.
// A cache belongs to one hospital, and has another name so that it cannot act as a node.
const (
	NodeServerName  = "node.cirrus.internal"
	CacheServerName = "cache.cirrus.internal"
)

const (
	authorityLifetime = 20 * 365 * 24 * time.Hour
	// CertificateLifetime is the default time from the issue of a member's certificate to its expiry.
	CertificateLifetime = 365 * 24 * time.Hour
	// maxClockSkew backdates certificates, for an issuer whose clock is ahead and a verifier whose clock is behind.
	maxClockSkew = 300 * 24 * time.Hour
)

// Authority issues certificates. The operator and the coordinators hold its key.
type Authority struct {
	// Lifetime is the time from the issue of a certificate to its expiry.
	Lifetime time.Duration

	certificate *x509.Certificate
	key         crypto.PrivateKey
}

func createAuthority(name string) (*Authority, error) {
	key, err := generateKey()
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		NotBefore:             time.Unix(0, 0), // The operator's clock may be ahead.
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	return &Authority{CertificateLifetime, certificate, key}, err
}

// LoadAuthority reads the newest authority from an operator's or coordinator's profile directory.
func LoadAuthority(directory string) (*Authority, error) {
	issuer, err := LoadIssuer(directory)
	if err != nil {
		return nil, err
	}
	return issuer.secrets[issuer.history.GetNewestGeneration()].authority, nil
}

// ParseCertificateRequest decodes a DER request and checks that its author holds the key.
func ParseCertificateRequest(encoded []byte) (*x509.CertificateRequest, error) {
	request, err := x509.ParseCertificateRequest(encoded)
	if err == nil {
		err = request.CheckSignature()
	}
	if err != nil {
		return nil, protocol.NewError(protocol.CodeInvalid, "certificate_request is invalid: %v", err)
	}
	return request, nil
}

// IssueCertificate binds publicKey to peer. A node's certificate also names the host of its
// address, for browsers and other third-party clients; other roles ignore address.
func (a *Authority) IssueCertificate(
	peer protocol.Peer,
	address string,
	publicKey crypto.PublicKey,
) (protocol.Certificate, error) {
	return a.issueReplacement(peer, address, publicKey, time.Time{})
}

// issueReplacement is IssueCertificate with an expiry no earlier than replacedExpiry. The issuer's clock may be
// behind, and the replacement must still be valid after the correction.
func (a *Authority) issueReplacement(
	peer protocol.Peer, address string, publicKey crypto.PublicKey, replacedExpiry time.Time,
) (protocol.Certificate, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: peer.Name, OrganizationalUnit: []string{string(peer.Role)}},
		NotBefore:   time.Now().Add(-maxClockSkew),
		NotAfter:    time.Now().Add(a.Lifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if replacedExpiry.After(template.NotAfter) {
		template.NotAfter = replacedExpiry
	}
	switch {
	case peer.Role == protocol.RoleCache:
		template.DNSNames = []string{CacheServerName}
	case slices.Contains(protocol.NodeRoles, peer.Role):
		host, _, err := net.SplitHostPort(address)
		if err != nil || host == "" {
			return protocol.Certificate{}, fmt.Errorf("address %q of %s is not HOST:PORT", address, peer.Name)
		}
		template.DNSNames = []string{NodeServerName}
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = []net.IP{ip}
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	if len(template.DNSNames) > 0 {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, a.certificate, publicKey, a.key)
	return protocol.Certificate{PEM: string(encodeCertificate(encoded))}, err
}

// isValidNow reports whether the local time is within the validity of certificate.
func isValidNow(certificate *x509.Certificate) bool {
	now := time.Now()
	return !now.Before(certificate.NotBefore) && now.Before(certificate.NotAfter)
}

// generateKey uses P-256 because browsers do not accept Ed25519 certificates.
func generateKey() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

func encodeCertificate(encoded []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
}

// parseCertificate returns the first certificate of a PEM document.
func parseCertificate(document []byte) (*x509.Certificate, error) {
	block, _ := pem.Decode(document)
	if block == nil {
		return nil, errors.New("the file is not valid PEM")
	}
	return x509.ParseCertificate(block.Bytes)
}

func encodeKey(key crypto.PrivateKey) ([]byte, error) {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), err
}

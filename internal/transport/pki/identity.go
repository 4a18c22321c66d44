package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/note"

	"cirrus.example/cirrus/internal/protocol"
)

// Identity is a loaded profile directory. Its certificate can be replaced while it is in use.
type Identity struct {
	Profile
	Directory    string
	PoolVerifier note.Verifier

	authorityPEM []byte
	roots        *x509.CertPool
	certificate  atomic.Pointer[tls.Certificate]
	// pendingKeyPath holds a replacement key until its first certificate is installed.
	pendingKeyPath string
}

// LoadIdentity reads a profile directory. It replaces an expired certificate if the directory
// holds the authority's key.
func LoadIdentity(directory string) (*Identity, error) {
	profile, err := LoadProfile(directory)
	if err != nil {
		return nil, err
	}
	authorityPEM, err := os.ReadFile(filepath.Join(directory, authorityFile))
	if err != nil {
		return nil, err
	}
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, certificateFile), filepath.Join(directory, keyFile))
	if err != nil {
		return nil, fmt.Errorf("load the certificate in %s: %w", directory, err)
	}
	identity, err := newIdentity(directory, profile, authorityPEM, &certificate)
	if err != nil {
		return nil, err
	}
	return identity, identity.replaceExpiredCertificate()
}

// replaceExpiredCertificate lets a holder of the authority's key start from an old copy of its
// profile. Renewal cannot, because it needs a valid certificate and a running coordinator.
func (i *Identity) replaceExpiredCertificate() error {
	if time.Now().Before(i.GetExpiry()) {
		return nil
	}
	authority, err := LoadAuthority(i.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	issued, err := authority.IssueCertificate(i.Peer, i.Address, i.certificate.Load().Leaf.PublicKey)
	if err != nil {
		return err
	}
	return i.InstallCertificate(issued)
}

func newIdentity(directory string, profile Profile, authorityPEM []byte, certificate *tls.Certificate) (*Identity, error) {
	verifier, err := note.NewVerifier(profile.PoolKey)
	if err != nil {
		return nil, fmt.Errorf("pool_key %q: %w", profile.PoolKey, err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authorityPEM) {
		return nil, fmt.Errorf("the authority certificate of %s is not valid PEM", profile.Name)
	}
	identity := &Identity{Profile: profile, Directory: directory, PoolVerifier: verifier, authorityPEM: authorityPEM, roots: roots}
	identity.certificate.Store(certificate)
	return identity, nil
}

// NewClientTLSConfig returns the configuration for calling a server with the given server name.
func (i *Identity) NewClientTLSConfig(serverName string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		RootCAs:    i.roots,
		ServerName: serverName,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return i.certificate.Load(), nil
		},
	}
}

// NewServerTLSConfig returns the configuration for serving. It refuses foreign certificates,
// and admits callers without one as protocol.RoleAnonymous so that they can join.
func (i *Identity) NewServerTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ClientCAs:  i.roots,
		ClientAuth: tls.VerifyClientCertIfGiven,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return i.certificate.Load(), nil
		},
	}
}

// GetExpiry returns the end of the certificate's validity.
func (i *Identity) GetExpiry() time.Time { return i.certificate.Load().Leaf.NotAfter }

// IsRenewalDue reports whether half of the certificate's validity has passed.
func (i *Identity) IsRenewalDue() bool {
	leaf := i.certificate.Load().Leaf
	return time.Until(leaf.NotAfter) < time.Since(leaf.NotBefore)
}

// CreateCertificateRequest returns a DER request for the identity's key.
func (i *Identity) CreateCertificateRequest() ([]byte, error) {
	return x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, i.getKey())
}

func (i *Identity) getKey() crypto.PrivateKey { return i.certificate.Load().PrivateKey }

// InstallCertificate saves a certificate for the identity's key and uses it for new connections.
func (i *Identity) InstallCertificate(issued protocol.Certificate) error {
	keyPEM, err := encodeKey(i.getKey())
	if err != nil {
		return err
	}
	certificate, err := tls.X509KeyPair([]byte(issued.PEM), keyPEM)
	if err != nil {
		return fmt.Errorf("the certificate issued to %s is unusable: %w", i.Name, err)
	}
	files := map[string][]byte{certificateFile: []byte(issued.PEM)}
	if i.pendingKeyPath != "" {
		files[keyFile] = keyPEM
	}
	if err := writeFiles(i.Directory, files); err != nil {
		return err
	}
	i.certificate.Store(&certificate)
	if i.pendingKeyPath != "" {
		return os.Remove(i.pendingKeyPath)
	}
	return nil
}

package pki

import (
	"context"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/base/coalesce"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

// Identity is a loaded profile directory. Its certificate, and the keys that it trusts, can be
// replaced while it is in use.
type Identity struct {
	profilestore.Profile
	Directory    string
	PoolVerifier *PoolVerifier
	// DialConnection, if not nil, opens every connection of this identity. Set it before the first call.
	DialConnection func(ctx context.Context, network, address string) (net.Conn, error)

	current atomic.Pointer[credentials]
	// updateMutex is held during disk access. installMutex, which orders the stores to current, never is.
	updateMutex  sync.Mutex
	installMutex sync.Mutex
	changed      coalesce.Signal
	// hasFailedSave and hasUnsavedCertificate describe current. Both change under updateMutex.
	hasFailedSave         atomic.Bool
	hasUnsavedCertificate bool
	// pendingKeyPath holds a replacement key until its first certificate is installed.
	pendingKeyPath string
}

// LoadIdentity reads a profile directory. It replaces an invalid or outdated certificate if the
// directory holds the authority's key.
func LoadIdentity(directory string) (*Identity, error) {
	profile, err := profilestore.Load(directory)
	if err != nil {
		return nil, err
	}
	loaded, err := loadCredentials(directory)
	if err != nil {
		return nil, err
	}
	identity, err := newIdentity(directory, profile, loaded)
	if err != nil {
		return nil, err
	}
	// This also finishes the writes of a process that crashed during a rotation.
	return identity, identity.RefreshCredentials()
}

// RefreshCredentials replaces an invalid or outdated certificate if the identity holds the authority's key.
func (i *Identity) RefreshCredentials() error {
	return i.updateCredentials(func(*credentials) error { return nil })
}

func newIdentity(directory string, profile profilestore.Profile, initial *credentials) (*Identity, error) {
	identity := &Identity{Profile: profile, Directory: directory}
	initial.trustPeriod, initial.endTrustPeriod = context.WithCancel(context.Background())
	identity.current.Store(initial)
	var err error
	identity.PoolVerifier, err = newPoolVerifier(profile.PoolKey, identity.GetKeyHistory)
	return identity, err
}

// updateCredentials applies change to a copy of the credentials, and installs and saves the result.
// A member with a read-only profile follows a rotation in memory, at each start.
func (i *Identity) updateCredentials(change func(*credentials) error) (err error) {
	i.updateMutex.Lock()
	defer i.updateMutex.Unlock()
	previous := i.current.Load()
	next := *previous
	next.isUpdatePending = false
	if err := change(&next); err != nil {
		return err
	}
	if next.secrets, err = loadSecrets(i.Directory, next.trustStore); err != nil {
		return err
	}
	if next.certificate.generation == 0 {
		next.setCertificate(next.certificate.Certificate)
	}
	if err := i.issueOwnCertificate(&next); err != nil {
		return err
	}
	hasNewCertificate := next.certificate.Certificate != previous.certificate.Certificate
	if err := i.saveCredentials(&next, hasNewCertificate); err != nil {
		if len(next.history) == 0 || i.pendingKeyPath != "" || previous.certificate.Leaf == nil {
			return err
		}
		slog.Warn(
			"the alliance's new keys were not saved; use this profile once from a writable directory",
			"error",
			err,
		)
		i.hasUnsavedCertificate = i.hasUnsavedCertificate || hasNewCertificate
		i.hasFailedSave.Store(true)
	}
	i.installMutex.Lock()
	defer i.installMutex.Unlock()
	// installRetirement may have extended the history since previous was loaded.
	if err := next.appendPendingChanges(i.GetKeyHistory()); err != nil {
		return err
	}
	i.installCredentials(&next)
	return nil
}

// installCredentials makes next the current credentials. The caller holds installMutex.
func (i *Identity) installCredentials(next *credentials) {
	previous := i.current.Load()
	next.trustPeriod, next.endTrustPeriod = previous.trustPeriod, previous.endTrustPeriod
	hasRetirement := !next.isTrusted(previous.history.GetOldestTrustedGeneration())
	if hasRetirement {
		next.trustPeriod, next.endTrustPeriod = context.WithCancel(context.Background())
	}
	i.current.Store(next)
	if hasRetirement {
		previous.endTrustPeriod()
	}
	i.changed.Broadcast()
}

// RetryFailedSave saves the credentials if a failed write has left them in memory only.
func (i *Identity) RetryFailedSave() error {
	if !i.hasFailedSave.Load() {
		return nil
	}
	i.updateMutex.Lock()
	defer i.updateMutex.Unlock()
	return i.saveCredentials(i.current.Load(), false)
}

// issueOwnCertificate lets a holder of an authority's key start from an old copy of its profile, and
// follow a rotation, without a leader.
func (i *Identity) issueOwnCertificate(next *credentials) error {
	authority, generation := next.findNewestAuthority()
	leaf := next.certificate.Leaf
	if authority == nil || next.certificate.generation == 0 {
		return nil
	}
	if next.certificate.generation >= generation && isValidNow(leaf) {
		return nil
	}
	issued, err := authority.issueReplacement(i.Peer, i.Address, leaf.PublicKey, leaf.NotAfter)
	if err != nil {
		return err
	}
	return next.parseCertificate(issued)
}

// findNewestAuthority returns nil unless the member holds the key of a trusted authority.
func (c *credentials) findNewestAuthority() (*Authority, int) {
	for generation := c.history.GetNewestGeneration(); c.isTrusted(generation); generation-- {
		if held := c.secrets[generation]; held != nil && held.authority != nil {
			return held.authority, generation
		}
	}
	return nil, 0
}

// parseCertificate makes issued the current certificate.
func (c *credentials) parseCertificate(issued protocol.Certificate) error {
	keyPEM, err := encodeKey(c.certificate.PrivateKey)
	if err != nil {
		return err
	}
	certificate, err := tls.X509KeyPair([]byte(issued.PEM), keyPEM)
	if err != nil {
		return fmt.Errorf("the issued certificate is unusable: %w", err)
	}
	c.setCertificate(&certificate)
	return nil
}

// saveCredentials writes the history before anything that depends on it.
func (i *Identity) saveCredentials(next *credentials, hasNewCertificate bool) error {
	if err := i.saveNewerTrustStore(next); err != nil {
		return err
	}
	if hasNewCertificate || i.hasUnsavedCertificate && !i.hasNewerSavedCertificate(next.certificate) {
		if err := profilestore.WithLock(i.Directory, func() error { return i.saveCertificates(next) }); err != nil {
			return err
		}
	}
	i.hasUnsavedCertificate = false
	if err := deleteRetiredSecrets(i.Directory, next.history); err != nil {
		return err
	}
	i.hasFailedSave.Store(false)
	return nil
}

// hasNewerSavedCertificate reports whether another process has saved a successor of certificate.
func (i *Identity) hasNewerSavedCertificate(certificate issuedCertificate) bool {
	saved, err := loadCredentials(i.Directory)
	if err != nil {
		return false
	}
	if saved.certificate.generation != certificate.generation {
		return saved.certificate.generation > certificate.generation
	}
	return saved.certificate.Leaf.NotAfter.After(certificate.Leaf.NotAfter)
}

// saveNewerTrustStore writes the history only if next adds to it, because another process with this
// profile may save a later state at any time. It takes no lock in a directory that is up to date.
func (i *Identity) saveNewerTrustStore(next *credentials) error {
	if i.planTrustStoreSave(next) == nil {
		return nil
	}
	return profilestore.WithLock(i.Directory, func() error {
		if save := i.planTrustStoreSave(next); save != nil {
			return save()
		}
		return nil
	})
}

// planTrustStoreSave returns nil if the directory has all that next does.
func (i *Identity) planTrustStoreSave(next *credentials) (save func() error) {
	saved, _ := loadKeyHistory(i.Directory)
	switch {
	case len(next.history) == 0 || len(next.history) < len(saved.Changes):
		return nil
	case len(next.history) > len(saved.Changes) || next.confirmedGeneration > saved.ConfirmedGeneration:
		return func() error { return saveTrustStore(i.Directory, next.trustStore, next.confirmedGeneration) }
	case !profilestore.HasContent(i.Directory, profilestore.AuthorityFile, next.encodeRoots()):
		// A crash after the history was written leaves AuthorityFile outdated.
		return func() error {
			return profilestore.WriteFile(i.Directory, profilestore.AuthorityFile, next.encodeRoots())
		}
	}
	return nil
}

// hasReplacedKey reports whether KeyFile holds another key than that of certificatePEM.
func (i *Identity) hasReplacedKey(certificatePEM []byte) (bool, error) {
	keyPEM, err := os.ReadFile(profilestore.GetKeyPath(i.Directory))
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	_, err = tls.X509KeyPair(certificatePEM, keyPEM)
	return err != nil, nil
}

// saveCertificates writes nothing once another process has replaced the member's key.
func (i *Identity) saveCertificates(next *credentials) (err error) {
	certificatePEM := encodeCertificate(next.certificate.Leaf.Raw)
	if i.pendingKeyPath == "" {
		if isReplaced, err := i.hasReplacedKey(certificatePEM); err != nil || isReplaced {
			return err
		}
	}
	if next.canPresentPrevious() {
		previousPEM := encodeCertificate(next.previousCertificate.Leaf.Raw)
		if err := profilestore.WriteChangedFile(
			i.Directory,
			profilestore.PreviousCertificateFile,
			previousPEM,
		); err != nil {
			return err
		}
	}
	files := map[string][]byte{profilestore.CertificateFile: certificatePEM}
	if i.pendingKeyPath == "" {
		return profilestore.WriteFiles(i.Directory, files)
	}
	if files[profilestore.KeyFile], err = encodeKey(next.certificate.PrivateKey); err != nil {
		return err
	}
	if err := profilestore.WriteFiles(i.Directory, files); err != nil {
		return err
	}
	path := i.pendingKeyPath
	i.pendingKeyPath = ""
	return os.Remove(path)
}

// Subscribe returns a channel that is closed at the next change of the identity's keys or certificate.
func (i *Identity) Subscribe() <-chan struct{} { return i.changed.Subscribe() }

// GetExpiry returns the end of the certificate's validity.
func (i *Identity) GetExpiry() time.Time { return i.current.Load().certificate.Leaf.NotAfter }

// GetKeyDigest identifies the key of the certificate.
func (i *Identity) GetKeyDigest() digest.Digest {
	return digest.Sum(i.current.Load().certificate.Leaf.RawSubjectPublicKeyInfo)
}

// GetAuthorityExpiry returns the end of the validity of the oldest authority that is not retired.
func (i *Identity) GetAuthorityExpiry() time.Time {
	return i.current.Load().listTrustedAuthorities()[0].NotAfter
}

// IsRenewalDue reports whether the certificate expires within half of CertificateLifetime.
func (i *Identity) IsRenewalDue() bool { return time.Until(i.GetExpiry()) < CertificateLifetime/2 }

// HasValidCertificate reports whether the identity has a certificate that is valid by the local clock.
func (i *Identity) HasValidCertificate() bool {
	leaf := i.current.Load().certificate.Leaf
	return leaf != nil && isValidNow(leaf)
}

// HasFutureCertificate reports whether the certificate is not valid yet by the local clock.
func (i *Identity) HasFutureCertificate() bool {
	return time.Now().Before(i.current.Load().certificate.Leaf.NotBefore)
}

// CreateCertificateRequest returns a DER request for the identity's key.
func (i *Identity) CreateCertificateRequest() ([]byte, error) {
	return x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, i.getKey())
}

func (i *Identity) getKey() crypto.PrivateKey { return i.current.Load().certificate.PrivateKey }

// InstallCertificate saves a certificate for the identity's key and uses it for new connections.
// It refuses one that is invalid by the local clock, or that expires before a current one that is not valid yet.
func (i *Identity) InstallCertificate(issued protocol.Certificate) error {
	return i.updateCredentials(func(next *credentials) (err error) {
		if next.trustStore, err = next.appendChanges(issued.KeyHistory); err != nil {
			return err
		}
		replaced := next.certificate.Leaf
		if err := next.parseCertificate(issued); err != nil {
			return err
		}
		leaf := next.certificate.Leaf
		// Both clocks may be behind, and the certificate must still be valid after their correction.
		if replaced != nil && i.HasFutureCertificate() && leaf.NotAfter.Before(replaced.NotAfter) {
			return protocol.NewError(protocol.CodeUnavailable,
				"the issued certificate expires at %s, before the current one, which is not valid until %s; "+
					"check the clocks of this machine and of the leading coordinator",
				leaf.NotAfter.Format(time.RFC3339), replaced.NotBefore.Format(time.RFC3339))
		}
		if !isValidNow(leaf) {
			return protocol.NewError(protocol.CodeUnavailable,
				"the issued certificate is valid from %s to %s, but the local time is %s, which is %+.0f days from "+
					"the issuer's; check the clocks of this machine and of the leading coordinator",
				leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339),
				time.Now().UTC().Format(time.RFC3339), time.Since(leaf.NotBefore.Add(maxClockSkew)).Hours()/24)
		}
		return nil
	})
}

// IssueCertificate issues under the authority of generation. See Authority.IssueCertificate.
func (i *Identity) IssueCertificate(
	generation int, peer protocol.Peer, address string, publicKey crypto.PublicKey,
) (protocol.Certificate, error) {
	return i.IssueReplacement(generation, peer, address, publicKey, time.Time{})
}

// IssueReplacement is IssueCertificate with an expiry no earlier than replacedExpiry.
func (i *Identity) IssueReplacement(
	generation int, peer protocol.Peer, address string, publicKey crypto.PublicKey, replacedExpiry time.Time,
) (protocol.Certificate, error) {
	current := i.current.Load()
	held := current.secrets[generation]
	if held == nil || held.authority == nil {
		return protocol.Certificate{}, i.newMissingSecretsError(current)
	}
	issued, err := held.authority.issueReplacement(peer, address, publicKey, replacedExpiry)
	issued.KeyHistory = current.history
	return issued, err
}

// GetSecretsGeneration returns the newest trusted generation whose authority key the identity holds, or zero.
func (i *Identity) GetSecretsGeneration() int {
	_, generation := i.current.Load().findNewestAuthority()
	return generation
}

// CheckSecrets returns an error unless the identity holds the key of the newest authority.
func (i *Identity) CheckSecrets() error {
	current := i.current.Load()
	if _, generation := current.findNewestAuthority(); generation != current.history.GetNewestGeneration() {
		return i.newMissingSecretsError(current)
	}
	return nil
}

func (i *Identity) newMissingSecretsError(current *credentials) error {
	if len(current.history) == 0 {
		return errors.New(i.Directory + " lacks " + profilestore.AuthorityKeyFile + " or " + profilestore.PoolKeyFile +
			" (" + profilestore.ExchangeKeyFile + " in an alliance founded before 0.6.0)")
	}
	generation := current.history.GetNewestGeneration()
	return protocol.NewError(protocol.CodeUnavailable,
		"%s lacks the private keys of generation %d; copy %s from the profile of a coordinator or of the founding "+
			"operator into its profile, and restart it",
		i.Name, generation, formatFileName(secretsFileFormat, current.history.GetIntroduction(generation)))
}

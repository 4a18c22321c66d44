package pki

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

const keyHistoryFormatVersion = 1

// credentials is one immutable state of an Identity.
type credentials struct {
	*trustStore
	// certificate has no Leaf while the member joins.
	certificate issuedCertificate
	// previousCertificate is from before the last rotation. Its generation is zero if there is none.
	previousCertificate issuedCertificate
	// confirmedGeneration is the last generation that the member has reported to the ledger.
	confirmedGeneration int
	// lineage is the highest that RecordLineage has received. It is not saved.
	lineage uint64
	// secrets holds the member's private keys of each trusted generation.
	secrets map[int]*secrets
	// isUpdatePending is set while the history has changes that updateCredentials has yet to process.
	isUpdatePending bool

	// trustPeriod ends when a generation is retired.
	trustPeriod    context.Context
	endTrustPeriod context.CancelFunc
}

type issuedCertificate struct {
	*tls.Certificate
	// generation is zero if the member does not know the issuer.
	generation int
}

// savedKeyHistory is the content of KeyHistoryFile, which exists from the first rotation on.
type savedKeyHistory struct {
	FormatVersion       int                 `json:"format_version"`
	Changes             protocol.KeyHistory `json:"changes"`
	ConfirmedGeneration int                 `json:"confirmed_generation"`
}

func (c *credentials) isTrusted(generation int) bool {
	return generation >= c.history.GetOldestTrustedGeneration()
}

// appendPendingChanges adopts the changes that c lacks, and drops retired secrets, without disk access.
func (c *credentials) appendPendingChanges(changes []protocol.KeyChange) error {
	trust, err := c.appendChanges(changes)
	if err != nil || trust == c.trustStore {
		return err
	}
	c.trustStore, c.isUpdatePending = trust, true
	c.secrets = maps.Clone(c.secrets)
	maps.DeleteFunc(c.secrets, func(generation int, _ *secrets) bool { return !c.isTrusted(generation) })
	return nil
}

// canPresentPrevious reports whether the previous certificate can serve peers that lack the newest authority.
func (c *credentials) canPresentPrevious() bool {
	return c.isTrusted(c.previousCertificate.generation) && isValidNow(c.previousCertificate.Leaf)
}

// setCertificate keeps the replaced certificate if it is of an earlier generation.
func (c *credentials) setCertificate(certificate *tls.Certificate) {
	issued := issuedCertificate{certificate, c.findGeneration(certificate.Leaf)}
	if c.certificate.generation != 0 && c.certificate.generation < issued.generation {
		c.previousCertificate = c.certificate
	}
	c.certificate = issued
}

// loadCredentials reads the public keys and the certificates of a profile directory.
func loadCredentials(directory string) (*credentials, error) {
	trust, saved, err := loadTrustStore(directory)
	if err != nil {
		return nil, err
	}
	loaded := &credentials{trustStore: trust, confirmedGeneration: saved.ConfirmedGeneration}
	keyPath := filepath.Join(directory, profilestore.KeyFile)
	// The previous certificate is optional, and does not match a key that was replaced since.
	if previous, err := tls.LoadX509KeyPair(
		filepath.Join(directory, profilestore.PreviousCertificateFile),
		keyPath,
	); err == nil {
		loaded.setCertificate(&previous)
	}
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, profilestore.CertificateFile), keyPath)
	if err != nil {
		return nil, fmt.Errorf("load the certificate in %s: %w", directory, err)
	}
	loaded.setCertificate(&certificate)
	return loaded, nil
}

func loadTrustStore(directory string) (*trustStore, savedKeyHistory, error) {
	// ca.pem is written after the history, so it is read first.
	authorityPEM, err := os.ReadFile(filepath.Join(directory, profilestore.AuthorityFile))
	if err != nil {
		return nil, savedKeyHistory{}, err
	}
	saved, err := loadKeyHistory(directory)
	if err != nil {
		return nil, saved, err
	}
	trust, err := newTrustStore(authorityPEM, saved.Changes)
	if err != nil {
		return nil, saved, fmt.Errorf("load the alliance's keys in %s: %w", directory, err)
	}
	return trust, saved, nil
}

func loadKeyHistory(directory string) (savedKeyHistory, error) {
	return readKeyHistoryFile(filepath.Join(directory, profilestore.KeyHistoryFile))
}

func readKeyHistoryFile(path string) (saved savedKeyHistory, _ error) {
	document, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return saved, nil
	} else if err != nil {
		return saved, err
	}
	if err := json.Unmarshal(document, &saved); err != nil {
		return saved, fmt.Errorf("parse %s: %w", path, err)
	}
	if saved.FormatVersion != keyHistoryFormatVersion {
		return saved, fmt.Errorf("%s has format_version %d; expected %d",
			path, saved.FormatVersion, keyHistoryFormatVersion)
	}
	return saved, nil
}

// saveTrustStore writes the history, and then ca.pem, which third-party clients read.
func saveTrustStore(directory string, trust *trustStore, confirmedGeneration int) error {
	if len(trust.history) > 0 {
		saved := savedKeyHistory{keyHistoryFormatVersion, trust.history, confirmedGeneration}
		if err := profilestore.WriteJSONFile(directory, profilestore.KeyHistoryFile, saved); err != nil {
			return err
		}
	}
	return profilestore.WriteChangedFile(directory, profilestore.AuthorityFile, trust.encodeRoots())
}

package pki

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/protocol"
)

// ErrForkedHistory reports two different key histories of one alliance.
var ErrForkedHistory = protocol.NewError(protocol.CodeConflict,
	"the exchange's key history differs from this member's, so one of them was signed with a stolen key; "+
		"tell the operator, and join again with an invitation from 'cirrus alliance invite --renew'")

// trustStore is what a member knows of the alliance's public keys. It is immutable.
type trustStore struct {
	history protocol.KeyHistory
	// authorities holds the certificate of each generation in order, the retired ones included.
	authorities []*x509.Certificate
	// roots holds the authorities that are not retired.
	roots *x509.CertPool
}

// newTrustStore verifies history. authorityPEM matters only if that is empty, because a member's
// ca.pem no longer holds the founding authority once that is retired.
func newTrustStore(authorityPEM []byte, history protocol.KeyHistory) (*trustStore, error) {
	if len(history) > 0 {
		authorityPEM = encodeCertificate(history[0].FoundingAuthority)
	}
	founding, err := parseCertificate(authorityPEM)
	if err != nil {
		return nil, fmt.Errorf("the authority certificate is invalid: %w", err)
	}
	store := &trustStore{authorities: []*x509.Certificate{founding}}
	store.collectRoots()
	return store.appendChanges(history)
}

func (t *trustStore) getAuthority(generation int) *x509.Certificate {
	return t.authorities[generation-protocol.FoundingGeneration]
}

func (t *trustStore) listTrustedAuthorities() []*x509.Certificate {
	return t.authorities[t.history.GetOldestTrustedGeneration()-protocol.FoundingGeneration:]
}

func (t *trustStore) collectRoots() {
	t.roots = x509.NewCertPool()
	for _, authority := range t.listTrustedAuthorities() {
		t.roots.AddCert(authority)
	}
}

// encodeRoots returns the content of ca.pem.
func (t *trustStore) encodeRoots() (bundle []byte) {
	for _, authority := range t.listTrustedAuthorities() {
		bundle = append(bundle, encodeCertificate(authority.Raw)...)
	}
	return bundle
}

// findGeneration returns the generation whose authority signed certificate, or zero.
func (t *trustStore) findGeneration(certificate *x509.Certificate) int {
	for index, authority := range slices.Backward(t.authorities) {
		if certificate != nil && certificate.CheckSignatureFrom(authority) == nil {
			return protocol.FoundingGeneration + index
		}
	}
	return 0
}

// appendChanges returns the store after the changes that it lacks, or t itself if it has all.
func (t *trustStore) appendChanges(changes []protocol.KeyChange) (*trustStore, error) {
	for _, change := range changes {
		if t.history.Contains(change) {
			continue
		}
		next, err := t.appendChange(change)
		if err != nil {
			return nil, err
		}
		t = next
	}
	return t, nil
}

func (t *trustStore) appendChange(change protocol.KeyChange) (*trustStore, error) {
	if change.Index < 0 || change.Index > len(t.history) {
		return nil, protocol.NewError(protocol.CodeInvalid,
			"key change has index %d; expected 0 to %d", change.Index, len(t.history))
	}
	if err := t.verifySignature(change); err != nil {
		return nil, protocol.NewError(protocol.CodeInvalid, "key change %d: %v", change.Index, err)
	}
	if change.Index < len(t.history) || change.PreviousDigest != t.history.ComputeDigest() {
		return nil, ErrForkedHistory
	}
	next := &trustStore{history: append(slices.Clip(t.history), change), authorities: t.authorities}
	if next.history.IsRotating() {
		authority, err := t.parseIntroduction(change)
		if err != nil {
			return nil, protocol.NewError(protocol.CodeInvalid, "key change %d: %v", change.Index, err)
		}
		next.authorities = append(slices.Clip(t.authorities), authority)
	}
	next.collectRoots()
	return next, nil
}

// verifySignature checks change against the rotation key of the changes before its index.
func (t *trustStore) verifySignature(change protocol.KeyChange) (err error) {
	signerKey := t.getAuthority(protocol.FoundingGeneration).PublicKey
	if earlier := t.history[:change.Index]; len(earlier) > 0 {
		signerKey, err = x509.ParsePKIXPublicKey(earlier.GetIntroduction(earlier.GetNewestGeneration()).RotationKey)
	}
	publicKey, isECDSA := signerKey.(*ecdsa.PublicKey)
	changeDigest := change.ComputeDigest()
	if err != nil || !isECDSA || !ecdsa.VerifyASN1(publicKey, changeDigest[:], change.Signature) {
		return errors.New("the signature is not from the rotation key that this member trusts")
	}
	return nil
}

func (t *trustStore) parseIntroduction(change protocol.KeyChange) (*x509.Certificate, error) {
	founding := t.getAuthority(protocol.FoundingGeneration)
	if change.Index == 0 && !bytes.Equal(change.FoundingAuthority, founding.Raw) {
		return nil, errors.New("founding_authority is not this alliance's")
	}
	if len(change.PoolKey) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("pool_key has %d bytes; expected %d", len(change.PoolKey), ed25519.PublicKeySize)
	}
	if _, err := x509.ParsePKIXPublicKey(change.RotationKey); err != nil {
		return nil, fmt.Errorf("rotation_key: %w", err)
	}
	return x509.ParseCertificate(change.Authority)
}

package pki

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

// Invitation is everything that a new member needs in order to join. Its token is secret.
type Invitation struct {
	Profile   profilestore.Profile `json:"profile"`
	Authority string               `json:"authority"`
	// KeyHistory is empty until the alliance's first rotation.
	KeyHistory protocol.KeyHistory `json:"key_history,omitempty"`
	Token      string              `json:"token"`
	// IsRenewal marks an invitation with which an existing member replaces an expired certificate.
	IsRenewal bool `json:"is_renewal,omitempty"`
	// ReplacesKey marks a renewal whose member must not keep its revoked key.
	ReplacesKey bool `json:"replaces_key,omitempty"`
	// StorageAddresses let the member find the coordinators that replace those of Profile.
	StorageAddresses []string `json:"storage_addresses,omitempty"`
}

// NewInvitation returns an invitation for peer, with a new token.
func (i *Identity) NewInvitation(peer protocol.Peer, coordinators []string) Invitation {
	current := i.current.Load()
	storageAddresses, _ := profilestore.LoadStorageAddresses(i.Directory) // The invitation is valid without them.
	return Invitation{
		Profile: profilestore.Profile{
			FormatVersion: profilestore.FormatVersion,
			Peer:          peer,
			PoolKey:       i.PoolKey,
			Coordinators:  coordinators,
		},
		Authority:        string(current.encodeRoots()),
		KeyHistory:       current.history,
		Token:            rand.Text(),
		StorageAddresses: storageAddresses,
	}
}

// NewRequest returns the request that records the invitation at the exchange.
func (i Invitation) NewRequest(budgetCap budget.Budget) protocol.InviteRequest {
	return protocol.InviteRequest{
		Peer:        i.Profile.Peer,
		TokenDigest: digest.Sum([]byte(i.Token)),
		Cap:         budgetCap,
		IsRenewal:   i.IsRenewal,
	}
}

// SaveInvitation writes invitation to path.
func SaveInvitation(path string, invitation Invitation) error {
	document, err := json.MarshalIndent(invitation, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(path, document)
}

// LoadInvitation reads the invitation at path.
func LoadInvitation(path string) (Invitation, error) {
	var invitation Invitation
	document, err := os.ReadFile(path)
	if err != nil {
		return invitation, fmt.Errorf("read invitation: %w", err)
	}
	if err := json.Unmarshal(document, &invitation); err != nil || invitation.Token == "" {
		return invitation, fmt.Errorf("%s is not a file written by 'cirrus alliance invite'", path)
	}
	return invitation, nil
}

// PrepareIdentity creates the invited member's key in directory and returns an identity that
// has no certificate yet. It reuses the key of an interrupted join, to which the exchange may
// already have bound the invitation.
func PrepareIdentity(directory string, invitation Invitation) (*Identity, error) {
	trust, err := newTrustStore([]byte(invitation.Authority), invitation.KeyHistory)
	if err != nil {
		return nil, fmt.Errorf("the invitation is damaged: %w", err)
	}
	stored, _, err := loadTrustStore(directory)
	isSameAlliance := err == nil && stored.authorities[0].Equal(trust.authorities[0])
	existing, err := profilestore.Load(directory)
	// A member that a new pool has lost gets an ordinary invitation.
	isRejoin := invitation.IsRenewal || existing.PoolKey != invitation.Profile.PoolKey
	if err == nil && isSameAlliance && isRejoin && existing.Peer == invitation.Profile.Peer {
		invitation.Profile.Proxy = cmp.Or(invitation.Profile.Proxy, existing.Proxy)
		invitation.Profile.Router = cmp.Or(invitation.Profile.Router, existing.Router)
		invitation.Profile.Cache = cmp.Or(invitation.Profile.Cache, existing.Cache)
		if isPoolKeyOutdated(invitation.Profile.PoolKey, existing.PoolKey, trust.authorities[0].Subject.CommonName) {
			invitation.Profile.PoolKey = existing.PoolKey
		}
	} else if err := profilestore.RefuseExisting(directory); err != nil {
		return nil, err
	}
	keyName := profilestore.KeyFile
	if invitation.ReplacesKey {
		if keyName, err = prepareReplacementKey(directory, invitation.Token); err != nil {
			return nil, err
		}
	}
	key, err := loadOrCreateKey(directory, keyName)
	if err != nil {
		return nil, err
	}
	if err := profilestore.WithLock(directory, func() (err error) {
		trust, err = saveInvitedTrustStore(directory, trust)
		return err
	}); err != nil {
		return nil, err
	}
	if err := profilestore.AddStorageAddresses(directory, invitation.StorageAddresses); err != nil {
		return nil, err
	}
	initial := &credentials{
		trustStore:  trust,
		certificate: issuedCertificate{Certificate: &tls.Certificate{PrivateKey: key}},
	}
	identity, err := newIdentity(directory, invitation.Profile, initial)
	if err == nil && keyName != profilestore.KeyFile {
		identity.pendingKeyPath = filepath.Join(directory, keyName)
	}
	return identity, err
}

// saveInvitedTrustStore returns what the member trusts from now on. An old invitation must not make a retired
// authority trusted again. One with another history overrides the stored one, which a thief may have signed.
func saveInvitedTrustStore(directory string, invited *trustStore) (*trustStore, error) {
	stored, _, err := loadTrustStore(directory)
	switch {
	case err != nil || !stored.authorities[0].Equal(invited.authorities[0]):
	case len(invited.history) == 0 || stored.history.Contains(invited.history[len(invited.history)-1]):
		invited = stored
	default:
		if err := saveReplacedHistory(directory, stored, invited); err != nil {
			return nil, err
		}
	}
	return invited, saveTrustStore(directory, invited, 0)
}

// isPoolKeyOutdated reports that invitationKey is for foundingPoolID, and profileKey is a valid key for a later ID.
// Pool IDs are random, so two later ones cannot be ordered.
func isPoolKeyOutdated(invitationKey, profileKey, foundingPoolID string) bool {
	verifier, err := NewPoolVerifier(profileKey)
	return err == nil && verifier.Name() != foundingPoolID && strings.HasPrefix(invitationKey, foundingPoolID+"+")
}

// prepareReplacementKey returns the name of the file with the new key for the invitation that has token.
// The key in use stays in KeyFile until the exchange has accepted the new one. The new key's digest outlasts
// that move, so a repeated join can tell it from a revoked key in KeyFile.
func prepareReplacementKey(directory, token string) (string, error) {
	prefix := fmt.Sprintf("key-%.16s", digest.Sum([]byte(token)))
	pendingName, digestName := prefix+".pem", prefix+".digest"
	savedDigest, err := os.ReadFile(filepath.Join(directory, digestName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	// While the pending file exists, the move is unfinished and must be repeated.
	if _, err := os.Stat(filepath.Join(directory, pendingName)); errors.Is(err, fs.ErrNotExist) {
		installed, err := loadKey(filepath.Join(directory, profilestore.KeyFile))
		if err == nil && bytes.Equal(savedDigest, formatKeyDigest(installed)) {
			return profilestore.KeyFile, nil
		}
	}
	pending, err := loadOrCreateKey(directory, pendingName)
	if err != nil {
		return "", err
	}
	return pendingName, profilestore.WriteChangedFile(directory, digestName, formatKeyDigest(pending))
}

func formatKeyDigest(key *ecdsa.PrivateKey) []byte {
	publicKey, _ := x509.MarshalPKIXPublicKey(key.Public()) // It supports every curve that parseKey does.
	return fmt.Appendf(nil, "%s\n", digest.Sum(publicKey))
}

func loadOrCreateKey(directory, name string) (*ecdsa.PrivateKey, error) {
	key, err := loadKey(filepath.Join(directory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return createKey(directory, name)
	}
	return key, err
}

func loadKey(path string) (*ecdsa.PrivateKey, error) {
	keyPEM, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(keyPEM)
	if block == nil {
		return nil, fmt.Errorf("%s is not valid PEM", path)
	}
	return parseKey(block.Bytes)
}

func createKey(directory, name string) (*ecdsa.PrivateKey, error) {
	key, err := generateKey()
	if err != nil {
		return nil, err
	}
	return key, saveKey(directory, name, key)
}

func saveKey(directory, name string, key crypto.PrivateKey) error {
	keyPEM, err := encodeKey(key)
	if err != nil {
		return err
	}
	return profilestore.WriteFiles(directory, map[string][]byte{name: keyPEM})
}

package pki

import (
	"cmp"
	"crypto"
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

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// Invitation is everything that a new member needs in order to join. Its token is secret.
type Invitation struct {
	Profile   Profile `json:"profile"`
	Authority string  `json:"authority"`
	Token     string  `json:"token"`
	// IsRenewal marks an invitation with which an existing member replaces an expired certificate.
	IsRenewal bool `json:"is_renewal,omitempty"`
	// ReplacesKey marks a renewal whose member must not keep its revoked key.
	ReplacesKey bool `json:"replaces_key,omitempty"`
}

// NewInvitation returns an invitation for peer, with a new token.
func (i *Identity) NewInvitation(peer protocol.Peer, coordinators []string) Invitation {
	return Invitation{
		Profile:   Profile{FormatVersion: profileFormatVersion, Peer: peer, PoolKey: i.PoolKey, Coordinators: coordinators},
		Authority: string(i.authorityPEM),
		Token:     rand.Text(),
	}
}

// NewRequest returns the request that records the invitation at the exchange.
func (i Invitation) NewRequest(budgetCap budget.Budget) protocol.InviteRequest {
	return protocol.InviteRequest{Peer: i.Profile.Peer, TokenDigest: digest.Sum([]byte(i.Token)), Cap: budgetCap, IsRenewal: i.IsRenewal}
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
	if existing, err := LoadProfile(directory); err == nil && invitation.renewsProfile(directory, existing) {
		invitation.Profile.Proxy = cmp.Or(invitation.Profile.Proxy, existing.Proxy)
		invitation.Profile.Cache = cmp.Or(invitation.Profile.Cache, existing.Cache)
	} else if err := refuseExistingProfile(directory); err != nil {
		return nil, err
	}
	keyName := keyFile
	if invitation.ReplacesKey {
		// The key in use stays until the exchange has accepted this one.
		keyName = fmt.Sprintf("key-%.16s.pem", digest.Sum([]byte(invitation.Token)))
	}
	key, err := loadKey(filepath.Join(directory, keyName))
	if errors.Is(err, fs.ErrNotExist) {
		key, err = createKey(directory, keyName)
	}
	if err != nil {
		return nil, err
	}
	if err := writeFiles(directory, map[string][]byte{authorityFile: []byte(invitation.Authority)}); err != nil {
		return nil, err
	}
	identity, err := newIdentity(directory, invitation.Profile, []byte(invitation.Authority), &tls.Certificate{PrivateKey: key})
	if err == nil && invitation.ReplacesKey {
		identity.pendingKeyPath = filepath.Join(directory, keyName)
	}
	return identity, err
}

func (i Invitation) renewsProfile(directory string, existing Profile) bool {
	authorityPEM, err := os.ReadFile(filepath.Join(directory, authorityFile))
	return err == nil && i.IsRenewal && existing.Peer == i.Profile.Peer && string(authorityPEM) == i.Authority
}

func loadKey(path string) (crypto.PrivateKey, error) {
	keyPEM, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(keyPEM)
	if block == nil {
		return nil, fmt.Errorf("%s is not valid PEM", path)
	}
	return x509.ParsePKCS8PrivateKey(block.Bytes)
}

func createKey(directory, name string) (crypto.Signer, error) {
	key, err := generateKey()
	if err != nil {
		return nil, err
	}
	keyPEM, err := encodeKey(key)
	if err != nil {
		return nil, err
	}
	return key, writeFiles(directory, map[string][]byte{name: keyPEM})
}

package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/mod/sumdb/note"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

// newFoundingSecrets returns the secrets of a holder of PoolKeyFile, and the pool_key of every profile.
func newFoundingSecrets(poolKeySeed []byte, poolID string) (held *secrets, poolKey string, err error) {
	held = &secrets{ticketKey: deriveTicketKey(poolKeySeed), poolKeySeed: poolKeySeed}
	held.signer, poolKey, err = createSigner(poolKeySeed, poolID)
	return held, poolKey, err
}

func loadFoundingSecrets(directory string, certificate *x509.Certificate) (*secrets, error) {
	// CreateAlliance names the founding authority after the pool.
	held, err := loadFoundingPoolKey(directory, certificate.Subject.CommonName)
	if err != nil {
		return nil, err
	}
	authorityKey, err := loadKey(filepath.Join(directory, profilestore.AuthorityKeyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return held, nil
	} else if err != nil {
		return nil, err
	}
	held.authority = &Authority{CertificateLifetime, certificate, authorityKey}
	return held, nil
}

// loadFoundingPoolKey reads whichever of ExchangeKeyFile, PoolKeyFile and TicketKeyFile the member holds.
func loadFoundingPoolKey(directory, poolID string) (*secrets, error) {
	exchangeKey, err := os.ReadFile(filepath.Join(directory, profilestore.ExchangeKeyFile))
	if err == nil {
		signer, err := note.NewSigner(string(exchangeKey))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", profilestore.ExchangeKeyFile, err)
		}
		return &secrets{ticketKey: exchangeKey, signer: signer}, nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	seed, err := loadHexKey(directory, profilestore.PoolKeyFile)
	if err == nil {
		held, _, err := newFoundingSecrets(seed, poolID)
		return held, err
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	ticketKey, err := loadHexKey(directory, profilestore.TicketKeyFile)
	return &secrets{ticketKey: ticketKey}, err
}

// loadHexKey reads a seed or a ticket key, which have the same size.
func loadHexKey(directory, name string) (key []byte, _ error) {
	text, err := os.ReadFile(filepath.Join(directory, name))
	if err != nil {
		return nil, err
	}
	if _, err := fmt.Sscanf(string(text), "%x", &key); err != nil || len(key) != ed25519.SeedSize {
		return nil, fmt.Errorf("%s is damaged; expected %d hexadecimal digits", name, 2*ed25519.SeedSize)
	}
	return key, nil
}

// saveFoundingSecrets writes the part of held that a member with role needs.
func saveFoundingSecrets(directory string, role protocol.Role, held *secrets) error {
	if role != protocol.RoleStorage {
		if err := saveKey(directory, profilestore.AuthorityKeyFile, held.authority.key); err != nil {
			return err
		}
	}
	if held.poolKeySeed == nil {
		return profilestore.WriteFiles(directory, map[string][]byte{profilestore.ExchangeKeyFile: held.ticketKey})
	}
	name, key := profilestore.PoolKeyFile, held.poolKeySeed
	if role == protocol.RoleStorage {
		name, key = profilestore.TicketKeyFile, held.ticketKey
	}
	return profilestore.WriteFiles(directory, map[string][]byte{name: []byte(hex.EncodeToString(key) + "\n")})
}

package pki

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/mod/sumdb/note"

	"cirrus.example/cirrus/internal/format/codec"
)

// ExchangeKey is the secret that all nodes share. It signs checkpoints and read tickets.
type ExchangeKey struct {
	note.Signer
	TicketKey
}

// LoadExchangeKey reads the key from a node's profile directory.
func LoadExchangeKey(directory string) (*ExchangeKey, error) {
	secret, err := os.ReadFile(filepath.Join(directory, exchangeKeyFile))
	if err != nil {
		return nil, fmt.Errorf("load the exchange key: %w", err)
	}
	signer, err := note.NewSigner(string(secret))
	return &ExchangeKey{signer, secret}, err
}

// DerivePoolKey returns the signer and the public key of a pool ID that replaced the founding one.
// Every node derives the same key, so a new pool ID needs no new secret.
func (k *ExchangeKey) DerivePoolKey(poolID string) (signer note.Signer, poolKey string) {
	mac := hmac.New(sha256.New, k.TicketKey)
	mac.Write(codec.Marshal([]any{"cirrus pool key", poolID}))
	signerKey, poolKey, err := note.GenerateKey(bytes.NewReader(mac.Sum(nil)), poolID)
	if err == nil {
		signer, err = note.NewSigner(signerKey)
	}
	if err != nil {
		panic(fmt.Errorf("pool ID %q is not from GeneratePoolID: %w", poolID, err))
	}
	return signer, poolKey
}

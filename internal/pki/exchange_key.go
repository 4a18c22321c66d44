package pki

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/mod/sumdb/note"

	"cirrus.example/cirrus/internal/codec"
	"cirrus.example/cirrus/internal/protocol"
)

// ExchangeKey is the secret that all nodes share. It signs checkpoints and read tickets.
type ExchangeKey struct {
	note.Signer
	secret []byte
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
	mac := hmac.New(sha256.New, k.secret)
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

// IssueTicket lets the member named holder read resource until expiry. For a pending file,
// resource is the text form of its digest.
func (k *ExchangeKey) IssueTicket(holder, resource string, expiry time.Time) string {
	mac := hmac.New(sha256.New, k.secret)
	mac.Write(codec.Marshal([]any{"cirrus ticket", holder, resource, expiry.Unix()}))
	return fmt.Sprintf("%d.%x", expiry.Unix(), mac.Sum(nil))
}

// VerifyTicket checks the output of IssueTicket.
func (k *ExchangeKey) VerifyTicket(holder, resource, ticket string) error {
	expiryText, _, _ := strings.Cut(ticket, ".")
	expirySeconds, err := strconv.ParseInt(expiryText, 10, 64)
	expiry := time.Unix(expirySeconds, 0)
	if err != nil || !hmac.Equal([]byte(ticket), []byte(k.IssueTicket(holder, resource, expiry))) {
		return protocol.NewError(protocol.CodeForbidden, "%.80q holds no ticket for %.160q", holder, resource)
	}
	if time.Now().After(expiry) {
		return protocol.NewError(protocol.CodeForbidden, "the ticket expired at %s", expiry.UTC().Format(time.RFC3339))
	}
	return nil
}

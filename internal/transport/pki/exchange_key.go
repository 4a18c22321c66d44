package pki

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/note"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
)

// ExchangeKey signs checkpoints and read tickets with a node's current secrets.
type ExchangeKey struct{ identity *Identity }

// GetExchangeKey returns the view of the identity's secrets, which follows rotations.
func (i *Identity) GetExchangeKey() ExchangeKey { return ExchangeKey{i} }

// listSecrets returns the secrets of the trusted generations, oldest first.
func (k ExchangeKey) listSecrets() (list []*secrets) {
	current := k.identity.current.Load()
	newest := current.history.GetNewestGeneration()
	for generation := current.history.GetOldestTrustedGeneration(); generation <= newest; generation++ {
		if held := current.secrets[generation]; held != nil {
			list = append(list, held)
		}
	}
	return list
}

// GetFoundingPoolID returns the ID with which the pool began.
func (k ExchangeKey) GetFoundingPoolID() string {
	for _, held := range k.listSecrets() {
		if held.signer != nil {
			return held.signer.Name()
		}
	}
	return k.identity.PoolVerifier.Name()
}

// SignerSet is comparable, and changes whenever the result of ListSigners does.
type SignerSet struct{ changeCount, secretCount int }

// GetSignerSet returns the key under which signatures can be cached.
func (k ExchangeKey) GetSignerSet() SignerSet {
	current := k.identity.current.Load()
	return SignerSet{len(current.history), len(current.secrets)}
}

// CanSign is false for a storage node that holds no ExchangeKeyFile, or has seen it retired.
func (k ExchangeKey) CanSign() bool {
	return slices.ContainsFunc(k.listSecrets(), func(held *secrets) bool { return held.signer != nil })
}

// ListSigners returns a signer of each trusted generation that the node holds, for newPoolID or, if that
// is empty, for the founding pool ID.
func (k ExchangeKey) ListSigners(newPoolID string) (signers []note.Signer, err error) {
	for _, held := range k.listSecrets() {
		signer := held.signer
		if signer == nil {
			continue
		}
		if newPoolID != "" {
			if signer, _, err = held.derivePoolKey(newPoolID); err != nil {
				return nil, err
			}
		}
		signers = append(signers, signer)
	}
	if len(signers) == 0 {
		return nil, k.identity.newMissingSecretsError(k.identity.current.Load())
	}
	return signers, nil
}

// GetPoolKey returns the pool_key for members' profiles after a restore has changed the pool's ID.
func (k ExchangeKey) GetPoolKey(newPoolID string) (string, error) {
	for _, held := range k.listSecrets() {
		if held.signer != nil {
			_, poolKey, err := held.derivePoolKey(newPoolID)
			return poolKey, err
		}
	}
	return "", k.identity.newMissingSecretsError(k.identity.current.Load())
}

// derivePoolKey lets every node sign under a new pool ID without a new secret.
func (s *secrets) derivePoolKey(poolID string) (signer note.Signer, poolKey string, _ error) {
	if s.poolKeySeed != nil {
		// Members know this key from their profile or the history, under any name.
		return createSigner(s.poolKeySeed, poolID)
	}
	return createSigner(deriveKey(s.ticketKey, "cirrus pool key", poolID), poolID)
}

func deriveKey(secret []byte, labels ...string) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write(codec.Marshal(labels))
	return mac.Sum(nil)
}

func createSigner(seed []byte, poolID string) (signer note.Signer, poolKey string, _ error) {
	signerKey, poolKey, err := note.GenerateKey(bytes.NewReader(seed), poolID)
	if err == nil {
		signer, err = note.NewSigner(signerKey)
	}
	if err != nil {
		return nil, "", fmt.Errorf("create the key of pool ID %q: %w", poolID, err)
	}
	return signer, poolKey, nil
}

// IssueTicket is TicketKey.IssueTicket with the newest key. It returns "" if the node holds none yet.
func (k ExchangeKey) IssueTicket(holder, resource string, expiry time.Time) string {
	list := k.listSecrets()
	if len(list) == 0 {
		return ""
	}
	return list[len(list)-1].ticketKey.IssueTicket(holder, resource, expiry)
}

// VerifyTicket accepts the tickets of every trusted generation.
func (k ExchangeKey) VerifyTicket(holder, resource, ticket string) (err error) {
	for _, held := range k.listSecrets() {
		if err = held.ticketKey.VerifyTicket(holder, resource, ticket); err == nil {
			return nil
		}
	}
	return cmp.Or[error](
		err,
		protocol.NewError(protocol.CodeUnavailable, "%s holds no ticket key yet", k.identity.Name),
	)
}

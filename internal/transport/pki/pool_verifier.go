package pki

import (
	"cmp"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"strings"

	"golang.org/x/mod/sumdb/note"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

// PoolVerifier is a note.Verifiers with the pool keys that a member trusts at the moment.
type PoolVerifier struct {
	poolID string
	// profileKey is the key of the founding generation.
	profileKey      ed25519.PublicKey
	getHistory      func() protocol.KeyHistory
	includesRetired bool
	// isSingleKey marks a verifier without a profile, which cannot know whether keys were rotated.
	isSingleKey bool
}

// NewPoolVerifier returns a verifier that trusts only poolKey.
func NewPoolVerifier(poolKey string) (*PoolVerifier, error) {
	verifier, err := newPoolVerifier(poolKey, func() protocol.KeyHistory { return nil })
	if err == nil {
		verifier.isSingleKey = true
	}
	return verifier, err
}

// LoadPoolVerifier reads only the public files of a profile directory, and writes nothing.
func LoadPoolVerifier(directory string) (*PoolVerifier, error) {
	profile, err := profilestore.Load(directory)
	if err != nil {
		return nil, err
	}
	saved, err := loadKeyHistory(directory)
	if err == nil && len(saved.Changes) > 0 {
		_, err = newTrustStore(nil, saved.Changes)
	}
	if err != nil {
		return nil, err
	}
	return newPoolVerifier(profile.PoolKey, func() protocol.KeyHistory { return saved.Changes })
}

func newPoolVerifier(poolKey string, getHistory func() protocol.KeyHistory) (*PoolVerifier, error) {
	profileKey, err := note.NewVerifier(poolKey)
	if err != nil {
		return nil, fmt.Errorf("pool_key %q: %w", poolKey, err)
	}
	// NewVerifier has checked the form NAME+HASH+KEY, in which KEY is an algorithm byte and an Ed25519 key.
	key, err := base64.StdEncoding.DecodeString(strings.SplitN(poolKey, "+", 3)[2])
	return &PoolVerifier{poolID: profileKey.Name(), profileKey: key[1:], getHistory: getHistory}, err
}

// Name returns the pool ID.
func (v *PoolVerifier) Name() string { return v.poolID }

// WithRetiredKeys returns a verifier for a note that is known to predate a retirement. It proves
// nothing about any other note, because a retired key may have been stolen.
func (v *PoolVerifier) WithRetiredKeys() *PoolVerifier {
	extended := *v
	extended.includesRetired = true
	return &extended
}

// LacksRetiredKeys reports that the verifier is meant to accept retired keys, but cannot know them.
func (v *PoolVerifier) LacksRetiredKeys() bool { return v.includesRetired && v.isSingleKey }

// GetFoundingPoolID returns the ID that the first rotation recorded, or "" if the verifier knows no rotation.
func (v *PoolVerifier) GetFoundingPoolID() string {
	history := v.getHistory()
	if len(history) == 0 {
		return ""
	}
	authority, err := x509.ParseCertificate(history[0].Authority)
	if err != nil {
		panic(err) // trustStore.parseIntroduction has parsed it.
	}
	// Identity.CreateGeneration starts the name with that ID.
	poolID, _, _ := strings.Cut(authority.Subject.CommonName, " ")
	return poolID
}

// WithPoolID returns a verifier for newPoolID unless that is empty. The key in ExchangeKeyFile signs for one
// ID only.
func (v *PoolVerifier) WithPoolID(newPoolID string) *PoolVerifier {
	renamed := *v
	renamed.poolID = cmp.Or(newPoolID, v.poolID)
	return &renamed
}

// WithPoolKey returns the verifier of a member whose profile has poolKey.
func (v *PoolVerifier) WithPoolKey(poolKey string) (*PoolVerifier, error) {
	return newPoolVerifier(poolKey, v.getHistory)
}

// Verifier implements note.Verifiers.
func (v *PoolVerifier) Verifier(name string, keyHash uint32) (note.Verifier, error) {
	history := v.getHistory()
	oldest := history.GetOldestTrustedGeneration()
	newest := history.GetNewestGeneration()
	if v.includesRetired {
		oldest = protocol.FoundingGeneration
	}
	for generation := oldest; generation <= newest && name == v.poolID; generation++ {
		introduction := protocol.KeyChange{PoolKey: v.profileKey}
		if generation > protocol.FoundingGeneration {
			introduction = history.GetIntroduction(generation)
		}
		verifier, err := note.NewVerifier(FormatPoolKey(name, introduction))
		if err != nil || verifier.KeyHash() == keyHash {
			return verifier, err
		}
	}
	return nil, &note.UnknownVerifierError{Name: name, KeyHash: keyHash}
}

// FormatPoolKey returns the pool key of a verified introduction in the form of a profile's pool_key.
func FormatPoolKey(poolID string, introduction protocol.KeyChange) string {
	poolKey, _ := note.NewEd25519VerifierKey(poolID, introduction.PoolKey) // Only a wrong key size fails.
	return poolKey
}

package ledger

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

func TestAVerifiedScoreValidatesNoOtherStatementOrKey(t *testing.T) {
	privateKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	publicKey := privateKey.Public().(ed25519.PublicKey)
	score := protocol.Sign(privateKey, protocol.Score{Sequence: 1, Validator: "site-1", Statistics: []float64{1}})
	verify, _ := findVerification(score, publicKey)
	require.NoError(t, verify())

	tx := &transaction{ReadWriter: kv.NewMemory()}
	members.set(tx, "site-1", protocol.Member{SigningKey: make([]byte, ed25519.PublicKeySize)})
	require.Error(t, verifySignatures(tx, getValidator, score))
	members.set(tx, "site-1", protocol.Member{SigningKey: publicKey})
	require.NoError(t, verifySignatures(tx, getValidator, score))
	altered := score
	altered.Statement.Statistics = []float64{0}
	require.Error(t, verifySignatures(tx, getValidator, score, altered))
	altered = score
	altered.Statement.SummaryDigest[0] = 1
	require.Error(t, verifySignatures(tx, getValidator, altered))
}

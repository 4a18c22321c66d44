package ledger

import (
	"crypto/ed25519"

	lru "github.com/hashicorp/golang-lru/v2"

	"cirrus.example/cirrus/internal/codec"
	"cirrus.example/cirrus/internal/digest"
	"cirrus.example/cirrus/internal/parallel"
	"cirrus.example/cirrus/internal/protocol"
)

// verifiedScores memoizes a pure function, so it cannot make replicas differ. The constructor fails
// only for a size that is not positive.
var verifiedScores, _ = lru.New[digest.Digest, struct{}](1 << 15)

func computeScoreID(score protocol.Signed[protocol.Score], key ed25519.PublicKey) digest.Digest {
	return digest.Sum(codec.Marshal([]any{score, key}))
}

// VerifyScore checks the signature of score, and spares Apply in this process from repeating that.
func VerifyScore(score protocol.Signed[protocol.Score], key ed25519.PublicKey) error {
	err := score.VerifySignature(key)
	if err == nil {
		verifiedScores.Add(computeScoreID(score, key), struct{}{})
	}
	return err
}

// verifyScores uses several cores, because commands are applied one at a time and a panel of a
// large alliance has about 16 signatures.
func (tx *transaction) verifyScores(scores []protocol.Signed[protocol.Score]) error {
	if tx.skipsSignatures {
		return nil
	}
	var unverified []protocol.Signed[protocol.Score]
	var keys []ed25519.PublicKey
	for _, score := range scores {
		if member := GetMember(tx, score.Statement.Validator); !verifiedScores.Contains(computeScoreID(score, member.SigningKey)) {
			unverified, keys = append(unverified, score), append(keys, member.SigningKey)
		}
	}
	isValid := make([]bool, len(unverified))
	parallel.RunTasks(len(unverified), func(index int) { isValid[index] = unverified[index].VerifySignature(keys[index]) == nil })
	for index, score := range unverified {
		if isValid[index] {
			continue
		}
		// It may have been signed with a retired key.
		if err := verifySignature(tx, score.Statement.Validator, score); err != nil {
			return err
		}
	}
	return nil
}

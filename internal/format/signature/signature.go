// Package signature verifies the Ed25519 signatures of keys that sign often.
//
// It evaluates the equation of crypto/ed25519 on the same integers, so both accept exactly the same
// signatures, also those with points of small order. Replicas and audits depend on that. The difference is
// that it keeps multiples of each key, which saves decoding the key and nearly all point doublings.
// Every input is public, so nothing here takes constant time.
package signature

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"slices"
	"sync"

	"filippo.io/edwards25519"
	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	pointSize = 32
	// The table of a key has 20 KiB, and that of the base point 640 KiB.
	keyDigitBits, keyPassCount   = 4, 4
	baseDigitBits, basePassCount = 8, 1
	cachedKeyCount               = 4096
)

// keyTables holds the multiples of each negated key. The constructor fails only for a size below 1.
var keyTables, _ = lru.New[[ed25519.PublicKeySize]byte, *combTable](cachedKeyCount)

var getBaseTable = sync.OnceValue(func() *combTable {
	return newCombTable(edwards25519.NewGeneratorPoint(), baseDigitBits, basePassCount)
})

// Verify is ed25519.Verify, but returns false for a key of the wrong size.
func Verify(key ed25519.PublicKey, message, signature []byte) bool {
	if len(key) != ed25519.PublicKeySize || len(signature) != ed25519.SignatureSize {
		return false
	}
	commitment := signature[:pointSize]
	response, err := edwards25519.NewScalar().SetCanonicalBytes(signature[pointSize:])
	if err != nil {
		return false
	}
	keyTable, err := loadKeyTable(key)
	if err != nil {
		return false
	}
	hash := sha512.Sum512(slices.Concat(commitment, key, message))
	challenge, err := edwards25519.NewScalar().SetUniformBytes(hash[:])
	if err != nil {
		return false
	}
	expected := keyTable.multiplyPoint(challenge)
	expected.Add(expected, getBaseTable().multiplyPoint(response))
	return bytes.Equal(commitment, expected.Bytes())
}

func loadKeyTable(key ed25519.PublicKey) (*combTable, error) {
	if table, isCached := keyTables.Get([ed25519.PublicKeySize]byte(key)); isCached {
		return table, nil
	}
	point, err := new(edwards25519.Point).SetBytes(key)
	if err != nil {
		return nil, err
	}
	table := newCombTable(point.Negate(point), keyDigitBits, keyPassCount)
	keyTables.Add([ed25519.PublicKeySize]byte(key), table)
	return table, nil
}

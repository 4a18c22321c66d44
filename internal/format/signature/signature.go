// Package signature verifies the Ed25519 signatures of keys that sign often.
//
// It evaluates the equation of crypto/ed25519 on the same integers, so both accept exactly the same
// signatures, also those with points of small order. Replicas and audits depend on that. The difference is
// that it keeps multiples of each key, so that the equation is a sum of 96 known points. With AVX-512 IFMA it
// adds eight at a time. Every input is public, so nothing here takes constant time.
package signature

import (
	"crypto/ed25519"

	"filippo.io/edwards25519"
)

var verifyWithTables = newPortableVerifier().verifySignature

// Verify is ed25519.Verify, but returns false for a key of the wrong size.
func Verify(key ed25519.PublicKey, message, signature []byte) bool {
	if len(key) != ed25519.PublicKeySize || len(signature) != ed25519.SignatureSize {
		return false
	}
	// The standard library decides every refusal.
	return verifyWithTables(key, message, signature) || ed25519.Verify(key, message, signature)
}

func newPortableVerifier() *verifier[edwards25519.Point] {
	return newVerifier(func(point *edwards25519.Point) edwards25519.Point { return *point }, sumTermsPortable)
}

func sumTermsPortable(terms [termCount]term[edwards25519.Point]) (*edwards25519.Point, error) {
	sum := edwards25519.NewIdentityPoint()
	for _, value := range terms {
		if value.signMask == 0 {
			sum.Add(sum, value.point)
		} else {
			sum.Subtract(sum, value.point)
		}
	}
	return sum, nil
}

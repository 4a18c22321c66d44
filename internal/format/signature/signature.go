// Package signature verifies the Ed25519 signatures of keys that sign often.
//
// It evaluates the equation of crypto/ed25519 on the same integers, so both accept exactly the same
// signatures, also those with points of small order. Replicas and audits depend on that. The difference is
// that it keeps multiples of each key, so that the equation is a sum of 96 known points. With AVX-512 IFMA it
// adds eight at a time. Every input is public, so nothing here takes constant time.
package signature

import (
	"crypto/ed25519"
)

var verifyWithTables = newPortableVerifier().verifySignatures

// Input holds the arguments of Verify.
type Input struct {
	Key                ed25519.PublicKey
	Message, Signature []byte
}

func (i *Input) hasValidSizes() bool {
	return len(i.Key) == ed25519.PublicKeySize && len(i.Signature) == ed25519.SignatureSize
}

// Verify is ed25519.Verify, but returns false for a key of the wrong size.
func Verify(key ed25519.PublicKey, message, signature []byte) bool {
	return VerifyEach([]Input{{key, message, signature}})[0]
}

// VerifyEach returns the result of Verify for each input. They share one field inversion, and nothing else.
func VerifyEach(inputs []Input) []bool {
	results := verifyWithTables(inputs)
	for index, input := range inputs {
		// The standard library decides every refusal.
		results[index] = results[index] ||
			input.hasValidSizes() && ed25519.Verify(input.Key, input.Message, input.Signature)
	}
	return results
}

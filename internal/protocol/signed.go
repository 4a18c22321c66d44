package protocol

import (
	"crypto/ed25519"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/signature"
)

// Statement is a message that can be signed. Its format separates it from every other kind.
type Statement interface{ getFormat() codec.Format }

// Signed is a statement with its author's signature.
type Signed[T Statement] struct {
	Statement T      `json:"statement"`
	Signature []byte `json:"signature"`
}

// Sign signs statement with key.
func Sign[T Statement](key ed25519.PrivateKey, statement T) Signed[T] {
	return Signed[T]{statement, ed25519.Sign(key, statement.getFormat().Marshal(statement))}
}

// GetSignatureInput returns what VerifySignature checks, for signature.VerifyEach.
func (s Signed[T]) GetSignatureInput(key ed25519.PublicKey) signature.Input {
	return signature.Input{Key: key, Message: s.Statement.getFormat().Marshal(s.Statement), Signature: s.Signature}
}

// VerifySignature checks that the holder of key signed the statement.
func (s Signed[T]) VerifySignature(key ed25519.PublicKey) error {
	if input := s.GetSignatureInput(key); !signature.Verify(input.Key, input.Message, input.Signature) {
		return NewError(CodeForbidden,
			"the signature of the %s does not match the registered signing key", s.Statement.getFormat().Name)
	}
	return nil
}

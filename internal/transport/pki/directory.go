package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/x509"
	"errors"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// SignDirectory returns Directory.Signatures, with each trusted authority whose key the identity holds. It
// does not use the pool key, which the storage nodes of an alliance founded before 0.6.0 hold too.
func (i *Identity) SignDirectory(directoryDigest digest.Digest) (signatures [][]byte, _ error) {
	for _, held := range i.GetExchangeKey().listSecrets() {
		if held.authority == nil {
			continue
		}
		// Without a random source, the signature is deterministic (RFC 6979).
		signature, err := held.authority.key.(crypto.Signer).Sign(nil, directoryDigest[:], crypto.SHA256)
		if err != nil {
			return nil, err
		}
		signatures = append(signatures, signature)
	}
	return signatures, nil
}

// VerifyDirectory returns an error unless an authority that is not retired has signed directory.
func (i *Identity) VerifyDirectory(directory *protocol.Directory) error {
	if !isSignedByAny(directory, i.current.Load().listTrustedAuthorities()) {
		return errors.New("the directory has no signature of a trusted authority")
	}
	return nil
}

func isSignedByAny(directory *protocol.Directory, authorities []*x509.Certificate) bool {
	directoryDigest := directory.ComputeDigest()
	for _, authority := range authorities {
		publicKey, isECDSA := authority.PublicKey.(*ecdsa.PublicKey)
		for _, signature := range directory.Signatures {
			if isECDSA && ecdsa.VerifyASN1(publicKey, directoryDigest[:], signature) {
				return true
			}
		}
	}
	return false
}

package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

// CreatePreviousKeyProof returns protocol.JoinRequest.PreviousKeyProof for a result of PrepareIdentity.
// It returns nil unless the join overwrites an operator's key.
func (i *Identity) CreatePreviousKeyProof() ([]byte, error) {
	signer, isSigner := i.getKey().(crypto.Signer)
	if !isSigner || i.Role != protocol.RoleOperator || i.pendingKeyPath == "" {
		return nil, nil
	}
	previousKey, _ := loadKey(
		profilestore.GetKeyPath(i.Directory),
	) // A missing or damaged key must not prevent its replacement.
	if previousKey == nil {
		return nil, nil
	}
	publicKey, err := x509.MarshalPKIXPublicKey(signer.Public())
	if err != nil {
		return nil, err
	}
	template := &x509.CertificateRequest{Subject: pkix.Name{CommonName: digest.Sum(publicKey).String()}}
	return x509.CreateCertificateRequest(rand.Reader, template, previousKey)
}

// VerifyPreviousKeyProof returns the digest of the key that signed proof. It returns zero unless proof is valid
// for newKeyDigest.
func VerifyPreviousKeyProof(proof []byte, newKeyDigest digest.Digest) digest.Digest {
	request, err := ParseCertificateRequest(proof)
	if err != nil || request.Subject.CommonName != newKeyDigest.String() {
		return digest.Digest{}
	}
	return digest.Sum(request.RawSubjectPublicKeyInfo)
}

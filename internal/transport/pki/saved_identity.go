package pki

import (
	"bytes"
	"os"
	"path/filepath"
	"time"

	"cirrus.example/cirrus/internal/transport/profilestore"
)

// HasReplacedCredentials reports whether the profile directory holds usable credentials that this identity cannot
// obtain itself, as after another process has redeemed an invitation there.
func (i *Identity) HasReplacedCredentials() bool {
	i.updateMutex.Lock()
	defer i.updateMutex.Unlock()
	current := i.current.Load().certificate
	savedPEM, err := os.ReadFile(filepath.Join(i.Directory, profilestore.CertificateFile))
	if err != nil || bytes.Equal(savedPEM, encodeCertificate(current.Leaf.Raw)) {
		return false
	}
	saved, err := loadCredentials(i.Directory)
	if err != nil || time.Now().After(saved.certificate.Leaf.NotAfter) {
		return false
	}
	return !bytes.Equal(saved.certificate.Leaf.RawSubjectPublicKeyInfo, current.Leaf.RawSubjectPublicKeyInfo) ||
		time.Now().After(current.Leaf.NotAfter) ||
		current.generation < saved.history.GetOldestTrustedGeneration()
}

package pki

import (
	"crypto/x509"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

// Issuer creates the profile directories of nodes, from the founding operator's keys.
type Issuer struct {
	*trustStore
	secrets map[int]*secrets
	// storageAddresses let a profile that stays unused find the coordinators that replace its own.
	storageAddresses []string
}

// LoadIssuer reads the founding operator's profile directory.
func LoadIssuer(directory string) (*Issuer, error) {
	identity, err := LoadIdentity(directory)
	if err != nil {
		return nil, err
	}
	current := identity.current.Load()
	// Without an intact file, the node's first directory supplies the addresses.
	storageAddresses, _ := profilestore.LoadStorageAddresses(directory)
	return &Issuer{current.trustStore, current.secrets, storageAddresses}, identity.CheckSecrets()
}

func newFoundingIssuer(held *secrets, storageAddresses []string) *Issuer {
	return &Issuer{
		&trustStore{authorities: []*x509.Certificate{held.authority.certificate}},
		map[int]*secrets{protocol.FoundingGeneration: held},
		storageAddresses,
	}
}

// CreateProfile writes the complete profile directory of a node or the founding operator.
func (i *Issuer) CreateProfile(directory string, profile profilestore.Profile) error {
	if err := profilestore.RefuseExisting(directory); err != nil {
		return err
	}
	key, err := createKey(directory, profilestore.KeyFile)
	if err != nil {
		return err
	}
	if err := saveTrustStore(directory, i.trustStore, 0); err != nil {
		return err
	}
	for generation, held := range i.secrets {
		certificate, err := held.authority.IssueCertificate(profile.Peer, profile.Address, key.Public())
		if err != nil {
			return err
		}
		name := profilestore.CertificateFile
		if generation < i.history.GetNewestGeneration() {
			name = profilestore.PreviousCertificateFile
		}
		if err := profilestore.WriteFiles(directory, map[string][]byte{name: []byte(certificate.PEM)}); err != nil {
			return err
		}
		if err := i.writeSecrets(directory, profile.Role, generation); err != nil {
			return err
		}
	}
	if err := profilestore.SaveStorageAddresses(directory, i.storageAddresses); err != nil {
		return err
	}
	return profilestore.Save(directory, profile)
}

func (i *Issuer) writeSecrets(directory string, role protocol.Role, generation int) error {
	held := i.secrets[generation]
	if generation > protocol.FoundingGeneration {
		stored := *held.stored
		if role == protocol.RoleStorage {
			stored = protocol.GenerationSecrets{TicketKey: stored.TicketKey}
		}
		return saveSecrets(directory, i.history.GetIntroduction(generation), stored)
	}
	return saveFoundingSecrets(directory, role, held)
}

package pki

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/mod/sumdb/note"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

const (
	secretsFormatVersion = 1
	// These file names take the generation and the fingerprint of an introduction, so that an attempt
	// that was never committed cannot replace the files of one that was.
	secretsFileFormat     = "secrets-%d-%s.json"
	rotationKeyFileFormat = "rotation-key-%d-%s.pem"
)

// secrets holds one member's private keys of one generation.
type secrets struct {
	ticketKey TicketKey
	// authority is nil on a storage node.
	authority *Authority
	// signer signs under the founding pool ID. It is nil on a storage node without ExchangeKeyFile.
	signer note.Signer
	// poolKeySeed is nil on a storage node, and for ExchangeKeyFile.
	poolKeySeed []byte
	// stored is nil in the founding generation, whose files founding.go reads and writes.
	stored *protocol.GenerationSecrets
}

type savedSecrets struct {
	FormatVersion int `json:"format_version"`
	protocol.GenerationSecrets
}

func formatFileName(format string, introduction protocol.KeyChange) string {
	generation := protocol.FoundingGeneration + introduction.Index/2 + 1
	return fmt.Sprintf(format, generation, introduction.GetFingerprint())
}

// loadSecrets returns the secrets of each trusted generation that directory holds.
func loadSecrets(directory string, trust *trustStore) (map[int]*secrets, error) {
	loaded := map[int]*secrets{}
	newest := trust.history.GetNewestGeneration()
	for generation := trust.history.GetOldestTrustedGeneration(); generation <= newest; generation++ {
		var held *secrets
		var err error
		if generation == protocol.FoundingGeneration {
			held, err = loadFoundingSecrets(directory, trust.getAuthority(generation))
		} else {
			held, err = loadRotatedSecrets(directory, trust.history.GetIntroduction(generation))
		}
		if err == nil {
			loaded[generation] = held
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("load the keys of generation %d in %s: %w", generation, directory, err)
		}
	}
	return loaded, nil
}

func loadRotatedSecrets(directory string, introduction protocol.KeyChange) (*secrets, error) {
	document, err := os.ReadFile(filepath.Join(directory, formatFileName(secretsFileFormat, introduction)))
	if err != nil {
		return nil, err
	}
	var saved savedSecrets
	if err := json.Unmarshal(document, &saved); err != nil {
		return nil, err
	}
	if saved.FormatVersion != secretsFormatVersion {
		return nil, fmt.Errorf("format_version is %d; expected %d", saved.FormatVersion, secretsFormatVersion)
	}
	return parseSecrets(introduction, saved.GenerationSecrets)
}

// parseSecrets checks that the private keys belong to the public keys of introduction.
func parseSecrets(introduction protocol.KeyChange, stored protocol.GenerationSecrets) (*secrets, error) {
	held := &secrets{ticketKey: stored.TicketKey, stored: &stored}
	if len(stored.TicketKey) == 0 {
		return nil, errors.New("ticket_key is empty")
	}
	if stored.AuthorityKey == nil {
		return held, nil
	}
	certificate, err := x509.ParseCertificate(introduction.Authority)
	if err != nil {
		return nil, err
	}
	authorityKey, err := parseKey(stored.AuthorityKey)
	if err != nil {
		return nil, err
	}
	if !authorityKey.PublicKey.Equal(certificate.PublicKey) || len(stored.PoolKeySeed) != ed25519.SeedSize ||
		!introduction.PoolKey.Equal(ed25519.NewKeyFromSeed(stored.PoolKeySeed).Public()) ||
		!bytes.Equal(stored.TicketKey, deriveTicketKey(stored.PoolKeySeed)) {
		return nil, fmt.Errorf("the private keys do not belong to fingerprint %s", introduction.GetFingerprint())
	}
	held.authority = &Authority{CertificateLifetime, certificate, authorityKey}
	held.poolKeySeed = stored.PoolKeySeed
	held.signer, _, err = createSigner(stored.PoolKeySeed, stored.FoundingPoolID)
	return held, err
}

func deriveTicketKey(poolKeySeed []byte) []byte { return deriveKey(poolKeySeed, "cirrus ticket key") }

func parseKey(encoded []byte) (*ecdsa.PrivateKey, error) {
	parsed, err := x509.ParsePKCS8PrivateKey(encoded)
	if err != nil {
		return nil, err
	}
	key, isECDSA := parsed.(*ecdsa.PrivateKey)
	if !isECDSA {
		return nil, fmt.Errorf("the private key has type %T; expected ECDSA", parsed)
	}
	return key, nil
}

func saveSecrets(directory string, introduction protocol.KeyChange, stored protocol.GenerationSecrets) error {
	name := formatFileName(secretsFileFormat, introduction)
	return profilestore.WriteJSONFile(directory, name, savedSecrets{secretsFormatVersion, stored})
}

// deleteRetiredSecrets also deletes the files of abandoned attempts. It spares later generations, whose
// files arrive before their introduction.
func deleteRetiredSecrets(directory string, history protocol.KeyHistory) error {
	oldestTrusted := history.GetOldestTrustedGeneration()
	if oldestTrusted == protocol.FoundingGeneration {
		return nil
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	var failures []error
	for _, entry := range entries {
		name := entry.Name()
		isRetired := slices.Contains(
			[]string{
				profilestore.AuthorityKeyFile,
				profilestore.PoolKeyFile,
				profilestore.TicketKeyFile,
				profilestore.ExchangeKeyFile,
			},
			name,
		)
		for _, format := range []string{secretsFileFormat, rotationKeyFileFormat} {
			var generation int
			// %s takes the rest of the name, so only the generation is checked.
			count, _ := fmt.Sscanf(name, format, &generation, new(string))
			if count == 2 && generation <= oldestTrusted {
				isRetired = name != formatFileName(format, history.GetIntroduction(oldestTrusted))
			}
		}
		if !isRetired {
			continue
		}
		if err := os.Remove(filepath.Join(directory, name)); !errors.Is(err, fs.ErrNotExist) {
			failures = append(failures, err)
		}
	}
	return errors.Join(failures...)
}

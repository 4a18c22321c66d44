package profilestore

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"

	"cirrus.example/cirrus/internal/base/durable"
)

// The files of a profile directory.
const (
	ProfileFile     = "profile.json"
	AuthorityFile   = "ca.pem"
	CertificateFile = "certificate.pem"
	KeyFile         = "key.pem"

	// The secrets of the founding generation. Package pki names those of later ones.
	AuthorityKeyFile = "ca-key.pem" // Operator and coordinators only.
	PoolKeyFile      = "pool.key"   // Operator and coordinators only.
	TicketKeyFile    = "ticket.key" // Storage nodes only. It is derived from the pool key.
	// ExchangeKeyFile replaces those two in an alliance founded before 0.6.0. Every node holds it.
	ExchangeKeyFile = "exchange.key"

	// These exist from the first rotation on.
	KeyHistoryFile          = "key-history.json"
	PreviousCertificateFile = "certificate-previous.pem"
	// ReplacedHistoryFile holds the forked key history that a join last replaced.
	ReplacedHistoryFile = "replaced-key-history.json"

	// DataDirectory is the subdirectory in which a node keeps its replaceable state.
	DataDirectory = "data"
)

// GetKeyPath returns the path of the member's private key. Whoever can read it can use the profile.
func GetKeyPath(directory string) string { return filepath.Join(directory, KeyFile) }

// WriteFile keeps the files without secrets readable by every user of the profile, any of whom may renew them.
func WriteFile(directory, name string, content []byte) error {
	path := filepath.Join(directory, name)
	switch name {
	case CertificateFile, PreviousCertificateFile, AuthorityFile, KeyHistoryFile, ReplacedHistoryFile:
		return durable.WriteSharedFile(path, content, GetKeyPath(directory))
	case ProfileFile, storageAddressesFile:
		return durable.WriteFileKeepingAccess(path, content)
	default:
		return durable.WriteFileAsDirectoryOwner(path, content)
	}
}

// WriteFiles replaces each of files atomically, and creates directory if it is missing.
func WriteFiles(directory string, files map[string][]byte) error {
	if err := durable.MakeDirectory(directory); err != nil {
		return err
	}
	for name, content := range files {
		if err := WriteFile(directory, name, content); err != nil {
			return err
		}
	}
	return nil
}

// WriteJSONFile is WriteChangedFile for the indented JSON of value.
func WriteJSONFile(directory, name string, value any) error {
	document, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return WriteChangedFile(directory, name, append(document, '\n'))
}

// WriteChangedFile succeeds in a read-only directory that is up to date.
func WriteChangedFile(directory, name string, content []byte) error {
	if HasContent(directory, name, content) {
		return nil
	}
	return WriteFiles(directory, map[string][]byte{name: content})
}

// HasContent reports whether the named file holds exactly content.
func HasContent(directory, name string, content []byte) bool {
	stored, err := os.ReadFile(filepath.Join(directory, name))
	return err == nil && bytes.Equal(stored, content)
}

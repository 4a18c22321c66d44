package pki

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/protocol"
)

// The files of a profile directory.
const (
	profileFile     = "profile.json"
	authorityFile   = "ca.pem"
	certificateFile = "certificate.pem"
	keyFile         = "key.pem"

	// The secrets of the founding generation. secrets.go names those of later ones.
	authorityKeyFile = "ca-key.pem" // Operator and coordinators only.
	poolKeyFile      = "pool.key"   // Operator and coordinators only.
	ticketKeyFile    = "ticket.key" // Storage nodes only. It is derived from the pool key.
	// exchangeKeyFile replaces those two in an alliance founded before 0.6.0. Every node holds it.
	exchangeKeyFile = "exchange.key"

	// These exist from the first rotation on.
	keyHistoryFile          = "key-history.json"
	previousCertificateFile = "certificate-previous.pem"
	// replacedHistoryFile holds the forked key history that a join last replaced.
	replacedHistoryFile = "replaced-key-history.json"

	// DataDirectory is the subdirectory in which a node keeps its replaceable state.
	DataDirectory = "data"

	profileFormatVersion = 1
)

// Profile is the editable configuration of one member.
type Profile struct {
	FormatVersion int `json:"format_version"`
	protocol.Peer
	// PoolKey verifies checkpoints until a rotation retires it. Its name is the pool ID.
	PoolKey      string   `json:"pool_key"`
	Coordinators []string `json:"coordinators"`
	// Proxy is the URL of an HTTP CONNECT proxy for all outbound connections.
	Proxy string `json:"proxy,omitempty"`
	// Cache is the address of a cache that a reader tries first.
	Cache string `json:"cache,omitempty"`
	// Address is the address at which other members reach a node.
	Address string `json:"address,omitempty"`
	// Genesis is set on the founding coordinators only.
	Genesis *protocol.Genesis `json:"genesis,omitempty"`
}

// LoadProfile reads the profile in directory.
func LoadProfile(directory string) (Profile, error) {
	var profile Profile
	path := filepath.Join(directory, profileFile)
	document, err := os.ReadFile(path)
	if err != nil {
		return profile, fmt.Errorf("%s is not a profile directory; join with an invitation first: %w", directory, err)
	}
	decoder := json.NewDecoder(bytes.NewReader(document))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&profile); err != nil {
		return profile, fmt.Errorf("parse %s: %w", path, err)
	}
	if profile.FormatVersion != profileFormatVersion {
		return profile, fmt.Errorf(
			"%s has format_version %d; expected %d",
			path,
			profile.FormatVersion,
			profileFormatVersion,
		)
	}
	return profile, nil
}

// SaveProfile writes profile to directory.
func SaveProfile(directory string, profile Profile) error {
	profile.FormatVersion = profileFormatVersion
	document, err := json.MarshalIndent(profile, "", "  ")
	if err != nil {
		return err
	}
	return writeFiles(directory, map[string][]byte{profileFile: append(document, '\n')})
}

// GetKeyPath returns the path of the member's private key. Whoever can read it can use the profile.
func GetKeyPath(directory string) string { return filepath.Join(directory, keyFile) }

// writeProfileFile keeps the files without secrets readable by every user of the profile, any of whom may renew them.
func writeProfileFile(directory, name string, content []byte) error {
	path := filepath.Join(directory, name)
	switch name {
	case certificateFile, previousCertificateFile, authorityFile, keyHistoryFile, replacedHistoryFile:
		return durable.WriteSharedFile(path, content, GetKeyPath(directory))
	case profileFile, storageAddressesFile:
		return durable.WriteFileKeepingAccess(path, content)
	default:
		return durable.WriteFileAsDirectoryOwner(path, content)
	}
}

func writeFiles(directory string, files map[string][]byte) error {
	if err := durable.MakeDirectory(directory); err != nil {
		return err
	}
	for name, content := range files {
		if err := writeProfileFile(directory, name, content); err != nil {
			return err
		}
	}
	return nil
}

func refuseExistingProfile(directory string) error {
	if _, err := os.Stat(filepath.Join(directory, profileFile)); err == nil {
		return fmt.Errorf("%s already holds a profile; choose another directory", directory)
	}
	return nil
}

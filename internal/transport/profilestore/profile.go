// Package profilestore reads and writes the files of a member's profile directory. Package pki interprets the keys.
package profilestore

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/mod/sumdb/note"

	"cirrus.example/cirrus/internal/protocol"
)

// FormatVersion is that of the JSON files.
const FormatVersion = 1

// Profile is the editable configuration of one member.
type Profile struct {
	FormatVersion int `json:"format_version"`
	protocol.Peer
	// PoolKey verifies checkpoints until a rotation retires it. Its name is the pool ID.
	PoolKey      string   `json:"pool_key"`
	Coordinators []string `json:"coordinators"`
	// Proxy is the URL of an HTTP CONNECT proxy for all outbound connections.
	Proxy string `json:"proxy,omitempty"`
	// Router is the address of an SNI router, to which every connection to a node is made.
	Router string `json:"router,omitempty"`
	// Cache is the address of a cache that a reader tries first.
	Cache string `json:"cache,omitempty"`
	// Address is the address at which other members reach a node.
	Address string `json:"address,omitempty"`
	// Genesis is set on the founding coordinators only.
	Genesis *protocol.Genesis `json:"genesis,omitempty"`
}

// Load reads the profile in directory.
func Load(directory string) (Profile, error) {
	var profile Profile
	path := filepath.Join(directory, ProfileFile)
	document, err := os.ReadFile(path)
	if err != nil {
		return profile, fmt.Errorf("%s is not a profile directory; join with an invitation first: %w", directory, err)
	}
	decoder := json.NewDecoder(bytes.NewReader(document))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&profile); err != nil {
		return profile, fmt.Errorf("parse %s: %w", path, err)
	}
	if profile.FormatVersion != FormatVersion {
		return profile, fmt.Errorf(
			"%s has format_version %d; expected %d",
			path,
			profile.FormatVersion,
			FormatVersion,
		)
	}
	return profile, nil
}

// Save writes profile to directory.
func Save(directory string, profile Profile) error {
	profile.FormatVersion = FormatVersion
	document, err := json.MarshalIndent(profile, "", "  ")
	if err != nil {
		return err
	}
	return WriteFiles(directory, map[string][]byte{ProfileFile: append(document, '\n')})
}

// RefuseExisting fails if directory holds a profile.
func RefuseExisting(directory string) error {
	if _, err := os.Stat(filepath.Join(directory, ProfileFile)); err == nil {
		return fmt.Errorf("%s already holds a profile; choose another directory", directory)
	}
	return nil
}

// HasPoolID reports whether PoolKey is a valid key for poolID.
func (p Profile) HasPoolID(poolID string) bool {
	verifier, err := note.NewVerifier(p.PoolKey)
	return err == nil && verifier.Name() == poolID
}

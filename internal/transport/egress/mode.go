// Package egress holds the mode of a site, and closes the connections that the mode forbids.
package egress

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

// Mode is a site's operating mode. It persists across restarts.
type Mode string

// The modes.
const (
	ModeActive Mode = "active"
	// ModePaused suspends validating and publishing, for maintenance.
	ModePaused Mode = "paused"
	// ModeEgressStopped forbids every connection.
	ModeEgressStopped Mode = "egress-stopped"
)

// GetModePath returns the file that holds the mode of the site in directory.
func GetModePath(directory string) string { return filepath.Join(directory, "mode") }

// ErrEgressStopped is the refusal to connect in ModeEgressStopped.
var ErrEgressStopped = protocol.NewError(
	protocol.CodeForbidden,
	"egress is stopped at this site; 'cirrus site resume' allows it again",
)

// NewRefusal returns the error of an action that m forbids.
func (m Mode) NewRefusal() error {
	if m == ModeEgressStopped {
		return ErrEgressStopped
	}
	return protocol.NewError(protocol.CodeForbidden, "the site's mode is %q; run 'cirrus site resume'", m)
}

// HasSavedMode reports whether the result of LoadMode comes from a file, and is not the default.
func HasSavedMode(directory string) bool {
	_, err := os.Stat(GetModePath(directory))
	return err == nil
}

// LoadMode returns the mode of the site in directory.
func LoadMode(directory string) (Mode, error) {
	path := GetModePath(directory)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return ModeActive, nil
	} else if err != nil {
		return "", err
	}
	mode := Mode(strings.TrimSpace(string(content)))
	if mode != ModeActive && mode != ModePaused && mode != ModeEgressStopped {
		return "", fmt.Errorf("%s holds the unknown mode %.40q; 'cirrus site resume' replaces it", path, mode)
	}
	return mode, nil
}

// SaveMode records the mode of the site in directory.
func SaveMode(directory string, mode Mode) error {
	return durable.WriteSharedFile(
		GetModePath(directory),
		[]byte(mode+"\n"),
		profilestore.GetKeyPath(directory),
	)
}

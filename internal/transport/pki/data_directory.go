package pki

import (
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

// parseAllianceID returns the founding pool ID, with which the name of every generation's authority starts.
func parseAllianceID(authority *x509.Certificate) string {
	allianceID, _, _ := strings.Cut(authority.Subject.CommonName, " ")
	return allianceID
}

func (i *Identity) getAllianceID() string {
	return parseAllianceID(i.current.Load().getAuthority(protocol.FoundingGeneration))
}

func (i *Identity) newForeignDataError(cause error) error {
	return fmt.Errorf("%s holds the data of another alliance than this profile's, %s: %w; "+
		"move it elsewhere, or use the profile that wrote it",
		filepath.Join(i.Directory, profilestore.DataDirectory), i.getAllianceID(), cause)
}

// CheckAllianceMarker returns an error if the marker in DataDirectory names another alliance.
func (i *Identity) CheckAllianceMarker() error {
	if allianceID := profilestore.ReadAllianceMarker(i.Directory); allianceID != "" && allianceID != i.getAllianceID() {
		return i.newForeignDataError(fmt.Errorf("its marker names %.80q", allianceID))
	}
	return nil
}

// BindDataDirectory marks the existing DataDirectory as this alliance's, or returns an error if it is another's.
// Without an intact marker it checks saved, the possibly empty directory of the node's tracker or ledger.
func (i *Identity) BindDataDirectory(saved *protocol.Directory) error {
	if profilestore.ReadAllianceMarker(i.Directory) != "" {
		return i.CheckAllianceMarker()
	}
	if err := i.checkUnmarkedDirectory(saved); err != nil {
		return i.newForeignDataError(err)
	}
	if err := profilestore.WriteAllianceMarker(i.Directory, i.getAllianceID()); err != nil {
		// A node with a full disk must still start and serve reads.
		slog.Warn("the alliance marker was not saved; the next start retries", "error", err)
	}
	return nil
}

// checkUnmarkedDirectory returns an error only on evidence that saved is another alliance's.
func (i *Identity) checkUnmarkedDirectory(saved *protocol.Directory) error {
	current := i.current.Load()
	switch {
	case len(saved.KeyHistory) > 0:
		// The signatures may be of a generation that an old copy of the profile lacks.
		return i.checkFoundingAuthority(saved.KeyHistory)
	case len(saved.Signatures) > 0:
		if !isSignedByAny(saved, current.authorities) {
			return errors.New("no authority of this alliance has signed its saved directory")
		}
	case len(saved.Members) > 0 && saved.ClusterVersion < protocol.ClusterVersion4:
		// Only an alliance that was founded at cluster version 4 or later has these files.
		for _, name := range []string{profilestore.PoolKeyFile, profilestore.TicketKeyFile} {
			if _, err := os.Stat(filepath.Join(i.Directory, name)); err == nil {
				return errors.New("its cluster version is lower than the one at which this alliance was founded")
			}
		}
	}
	return nil
}

// checkFoundingAuthority returns an error if history names another alliance. An empty one names none.
func (i *Identity) checkFoundingAuthority(history protocol.KeyHistory) error {
	if len(history) == 0 {
		return nil
	}
	authority, err := x509.ParseCertificate(history[0].FoundingAuthority)
	if err == nil && parseAllianceID(authority) != i.getAllianceID() {
		return fmt.Errorf("its key history names %.80q", parseAllianceID(authority))
	}
	return nil
}

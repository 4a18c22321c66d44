package pki

import (
	"errors"
	"path/filepath"

	"golang.org/x/mod/sumdb/note"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

// IsReplacedHistory reports that history is validly signed, but forks from the profile's, as after a join with an
// invitation from another branch. It reads the profile's file, because this identity may predate that join.
func (i *Identity) IsReplacedHistory(history protocol.KeyHistory) bool {
	if len(history) == 0 || i.GetKeyHistory().Contains(history[len(history)-1]) {
		return false
	}
	stored, _, err := loadTrustStore(i.Directory)
	if err != nil {
		return false
	}
	_, err = stored.appendChanges(history)
	return errors.Is(err, ErrForkedHistory)
}

// saveReplacedHistory writes ReplacedHistoryFile if replacement forks from stored.
func saveReplacedHistory(directory string, stored, replacement *trustStore) error {
	if _, err := stored.appendChanges(replacement.history); !errors.Is(err, ErrForkedHistory) {
		return nil
	}
	saved := savedKeyHistory{FormatVersion: keyHistoryFormatVersion, Changes: stored.history}
	return profilestore.WriteJSONFile(directory, profilestore.ReplacedHistoryFile, saved)
}

// FindReplacedHistory returns the key history that a join last replaced, or nil unless one of its keys signs checkpoint.
func (i *Identity) FindReplacedHistory(checkpoint string) protocol.KeyHistory {
	saved, err := readKeyHistoryFile(filepath.Join(i.Directory, profilestore.ReplacedHistoryFile))
	if err != nil || len(saved.Changes) == 0 {
		return nil
	}
	if _, err := newTrustStore(nil, saved.Changes); err != nil {
		return nil
	}
	verifier := i.PoolVerifier.WithRetiredKeys()
	verifier.getHistory = func() protocol.KeyHistory { return saved.Changes }
	if _, err := note.Open([]byte(checkpoint), verifier); err != nil {
		return nil
	}
	return saved.Changes
}

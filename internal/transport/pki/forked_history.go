package pki

import (
	"errors"

	"cirrus.example/cirrus/internal/protocol"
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

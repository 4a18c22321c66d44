package audit

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"cirrus.example/cirrus/internal/transport/pki"
)

// The ledger never changes the text of an action, because replicas replay old logs. Checkpoints of every
// release hold the actions.
const (
	newPoolIDPrefix    = "changed the pool ID to "
	introductionPrefix = "introduced the authority and pool key "
	retirementPrefix   = "retired the authority and pool key "
)

var errUnknownPoolID = errors.New("it does not name its pool ID, so the pool key alone cannot tell which pool " +
	"signed it; verify it with the --profile of a member that has followed the rotation")

// checkTrailPoolID binds the heads of releases before 0.6.0, which do not sign the pool ID, to their pool.
func (v *verifier) checkTrailPoolID() error {
	poolID := v.poolVerifier.GetFoundingPoolID()
	hasRotation := false
	for _, action := range v.Actions {
		hasRotation = hasRotation || strings.HasPrefix(action.Description, introductionPrefix)
		if rest, isFound := strings.CutPrefix(action.Description, newPoolIDPrefix); isFound {
			poolID, _, _ = strings.Cut(rest, ",")
		}
	}
	switch {
	case poolID != "":
		return checkPoolID(poolID, v.poolVerifier)
	case hasRotation && !v.hasSignedPoolID:
		// The founding key of such a pool signs for one ID only, but a rotated key signs for any.
		return errUnknownPoolID
	}
	return nil
}

// checkCurrentParts requires a signature of each part that follows the trail's last key change. A verifier
// with only the current pool key cannot check that of an earlier part.
func (v *verifier) checkCurrentParts(parts []part, poolVerifier *pki.PoolVerifier) error {
	if !v.poolVerifier.LacksRetiredKeys() {
		return nil
	}
	var lastChangeIndex uint64
	for _, action := range v.Actions {
		if text := action.Description; strings.HasPrefix(text, introductionPrefix) ||
			strings.HasPrefix(text, retirementPrefix) {
			lastChangeIndex = action.EventIndex
		}
	}
	for _, next := range parts {
		if next.head.EventCount <= lastChangeIndex {
			continue
		}
		if _, err := readPart(next.path, poolVerifier); err != nil {
			return fmt.Errorf("part %s: %w", filepath.Base(next.path), err)
		}
	}
	return nil
}

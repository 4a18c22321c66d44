package audit

import (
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

// checkTrailPoolID binds the heads of releases before 0.6.0, which do not sign the pool ID, to their pool.
func (v *verifier) checkTrailPoolID() error {
	poolID := v.poolVerifier.GetFoundingPoolID()
	for _, action := range v.Actions {
		if rest, isFound := strings.CutPrefix(action.Description, newPoolIDPrefix); isFound {
			poolID, _, _ = strings.Cut(rest, ",")
		}
	}
	if poolID == "" {
		return nil
	}
	return checkPoolID(poolID, v.poolVerifier)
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

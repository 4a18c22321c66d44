package state

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"cirrus.example/cirrus/internal/format/digest"
)

var errHeaderMissing = errors.New("is missing; restore it from a backup")

// unreadableHeader is an artifact of which only the file's name, its ID, is known.
type unreadableHeader struct {
	id  digest.Digest
	err error
}

// findCharge returns the index of the charge that the artifact's fit recorded. Without one, the header was
// the only record of the artifact's cost or order: a charge that was copied from the exchange has no order.
func (h unreadableHeader) findCharge(charges []Charge) (int, error) {
	index := slices.IndexFunc(charges, func(charge Charge) bool {
		isCompleted := charge.isCompletedBy(Charge{ArtifactID: h.id, Cost: charge.Cost})
		return !charge.ID.IsZero() && (charge.ArtifactID == h.id || isCompleted)
	})
	if index < 0 {
		return 0, fmt.Errorf("the budget ledger lacks the fit of an unreadable artifact: %w", h.err)
	}
	return index, nil
}

// checkDeletedHeader returns an error that matches errHeaderMissing if the artifact has a model but no header.
// A directory that was restored from before the fit has neither.
func (s *Site) checkDeletedHeader(id digest.Digest) error {
	path := s.getPath(artifactDirectory, id.String())
	_, modelError := os.Stat(path + modelSuffix)
	if _, err := os.Lstat(path + headerSuffix); modelError == nil && errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s %w", path+headerSuffix, errHeaderMissing)
	}
	return nil
}

// addDeletedHeaders appends each artifact that has no header, although the local ledger shows that its fit wrote one.
func (s *Site) addDeletedHeaders(intact []ArtifactInfo, unreadable []unreadableHeader) ([]unreadableHeader, error) {
	names, err := s.listNames(artifactDirectory, modelSuffix)
	if err != nil {
		return nil, err
	}
	modelIDs := map[digest.Digest]bool{}
	for _, name := range names {
		if id, err := digest.Parse(name); err == nil {
			modelIDs[id] = true
		}
	}
	for _, artifact := range intact {
		delete(modelIDs, artifact.ID)
	}
	if len(modelIDs) == 0 {
		return unreadable, nil
	}
	// A lost ledger must not stop the artifacts in use. Each header is checked after this read, so a
	// concurrent fit never appears to lack one.
	local, _ := s.readLedger(s.getPath(ledgerFile))
	for _, charge := range local.Charges {
		if !charge.ID.IsZero() && modelIDs[charge.ArtifactID] {
			if err := s.checkDeletedHeader(charge.ArtifactID); err != nil {
				unreadable = append(unreadable, unreadableHeader{charge.ArtifactID, err})
			}
		}
	}
	return unreadable, nil
}

// insertUnreadableArtifacts prefers the local ledger, which needs neither a lock nor the mirror.
func (s *Site) insertUnreadableArtifacts(intact []ArtifactInfo, unreadable []unreadableHeader) ([]ArtifactInfo, error) {
	if local, err := s.readLedger(s.getPath(ledgerFile)); err == nil {
		if artifacts, err := describeFromCharges(intact, unreadable, local.Charges); err == nil {
			return artifacts, nil
		}
	}
	status, err := s.GetBudget()
	if err != nil {
		return nil, err
	}
	return describeFromCharges(intact, unreadable, status.Charges)
}

// describeFromCharges returns the intact and the unreadable artifacts, oldest first.
func describeFromCharges(
	intact []ArtifactInfo, unreadable []unreadableHeader, charges []Charge,
) ([]ArtifactInfo, error) {
	artifacts := slices.Clone(intact)
	for _, stored := range unreadable {
		index, err := stored.findCharge(charges)
		if err != nil {
			return nil, err
		}
		charge := charges[index]
		// Release 0.5.0 could lower a sequence in the ledger, but kept the order of the charges.
		for _, other := range intact {
			if slices.ContainsFunc(charges[:index], func(c Charge) bool { return c.ArtifactID == other.ID }) {
				charge.Sequence = max(charge.Sequence, other.Sequence)
			}
		}
		artifacts = append(artifacts, ArtifactInfo{
			ID: stored.id, Kind: charge.Kind, Table: charge.Table, Cost: charge.Cost, Sequence: charge.Sequence,
			Revision: charge.Revision, HeaderError: stored.err,
		})
	}
	// In a tie, the unreadable artifact stays the newer one.
	slices.SortStableFunc(artifacts, func(a, b ArtifactInfo) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return artifacts, nil
}

package ledger

import (
	"cmp"
	"strings"
	"unicode"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

const maxReasonLength = 1000

// recalls is keyed by request ID.
var recalls = newCollection[recallRecord]("recall")

// unchargedRecalls is grouped by site. It holds the BlockReason of each generator that was recalled while a new pool
// lacked its charge, until ChargeArtifact.
var unchargedRecalls = newCollection[string]("uncharged-recall")

type recallRecord struct {
	Request Recall
	Entry   protocol.Entry
}

func validateReason(reason string) error {
	if strings.TrimSpace(reason) == "" || len(reason) > maxReasonLength ||
		strings.ContainsFunc(reason, unicode.IsControl) {
		return protocol.NewError(protocol.CodeInvalid, "reason must be one line of 1 to %d bytes", maxReasonLength)
	}
	return nil
}

// SetSuspension suspends or reinstates a member.
type SetSuspension protocol.Suspension

func (c SetSuspension) apply(tx *transaction) (empty protocol.Empty, _ error) {
	// A restore may still recover the acceptance of a pending release, and Resume rejects the others.
	rejectsPendingReleases := !IsRestoring(tx) || !HasClusterVersion(tx, protocol.ClusterVersion4)
	member, isFound := members.get(tx, c.Name)
	switch {
	case !isFound && isRecoveredSite(tx, c.Name):
		return empty, c.applyToRecoveredSite(tx)
	case !isFound:
		return empty, protocol.NewError(protocol.CodeNotFound, "%.80q is not a member", c.Name)
	case member.Role == protocol.RoleCoordinator || member.Role == protocol.RoleStorage:
		return empty, protocol.NewError(protocol.CodeInvalid, "%s is a node; use 'cirrus alliance remove-node'", c.Name)
	case member.Peer == tx.actor:
		return empty, protocol.NewError(protocol.CodeInvalid, "an operator cannot suspend itself")
	}
	if err := validateReason(c.Reason); err != nil {
		return empty, err
	}
	tx.recordSuspensionRequest(c.Name)
	if !c.IsSuspended {
		tx.recordAccessChange(accessReinstatement, member.Peer, digest.Digest{})
	}
	if member.IsSuspended == c.IsSuspended && (c.IsSuspended || !hasPenalties(tx, c.Name)) {
		return empty, nil
	}
	member.IsSuspended = c.IsSuspended
	if !c.IsSuspended && HasClusterVersion(tx, protocol.ClusterVersion4) {
		member.LiftTimeMs = max(member.LiftTimeMs+1, tx.timeMs)
	}
	tx.updateMember(member)
	for _, table := range tableStates.listKeys(tx) {
		tx.setCalibrationIgnored(table, c.Name, c.IgnoresCalibrations)
		tx.invalidatePolicy(table)
	}
	event := protocol.Event{Suspension: (*protocol.Suspension)(&c)}
	if c.IsSuspended {
		tx.recordAction(event, "suspended %s: %s", c.Name, c.Reason)
		if rejectsPendingReleases {
			tx.rejectPendingReleases(&protocol.Entry{Site: c.Name}, "the publisher was suspended: "+c.Reason)
		}
		tx.rejectReleasesWithoutQuorum()
	} else {
		tx.recordAction(event, "reinstated %s: %s", c.Name, c.Reason)
		tx.clearPenalties(c.Name)
		tx.raiseColluderCount()
	}
	tx.reviewViews()
	return empty, nil
}

func hasPenalties(store kv.Reader, site string) bool {
	for _, artifact := range artifacts.selectGroup(site).scan(store, "") {
		if artifact.BlockReason != "" && !artifact.IsRecalled {
			return true
		}
	}
	account, _ := accounts.get(store, site)
	return account.Penalty.Points > 0 || account.HasFailedWindow
}

func (tx *transaction) clearPenalties(site string) {
	if account, isSite := accounts.get(tx, site); isSite {
		account.Penalty, account.HasFailedWindow = penalty{}, false
		accounts.set(tx, site, account)
	}
	for _, key := range artifacts.selectGroup(site).listKeys(tx) {
		artifacts.selectGroup(site).update(tx, key, func(artifact *artifactRecord) {
			if !artifact.IsRecalled {
				artifact.BlockReason = ""
			}
		})
	}
}

// rejectPendingReleases rejects the pending releases that match selector.
func (tx *transaction) rejectPendingReleases(selector *protocol.Entry, reason string) {
	for _, state := range ListPanels(tx) {
		if state.IsSelectedBy(selector) {
			tx.appendEvent(&protocol.Event{Verdict: tx.cancelRelease(&state, reason)})
		}
	}
}

// cancelRelease rejects a pending release without a verdict of its panel. A calibration can then
// be repeated at once, because its table may be waiting for it.
func (tx *transaction) cancelRelease(state *panel.State, reason string) *protocol.Verdict {
	manifest := &state.Manifest
	if manifest.IsCalibration && HasClusterVersion(tx, protocol.ClusterVersion2) {
		selectCalibrations(manifest).update(tx, manifest.Site, func(record *calibrationRecord) {
			record.RegistrationTimeMs = 0
		})
	}
	verdict := protocol.Verdict{Sequence: state.Sequence, State: protocol.StateRejected, Reason: reason}
	return tx.recordVerdict(state, verdict, true)
}

// Recall appends a recall to the pool log and returns its entry. It also rejects the matching
// pending releases and, if it selects a whole generator, that generator's later releases.
type Recall protocol.RecallRequest

func (c Recall) apply(tx *transaction) (protocol.Entry, error) {
	if existing, isRepeat := recalls.get(tx, c.RequestID); isRepeat && existing.Request == c {
		return existing.Entry, nil
	} else if isRepeat {
		return protocol.Entry{}, protocol.NewError(
			protocol.CodeConflict,
			"request_id %s belongs to another recall",
			c.RequestID,
		)
	}
	entry := protocol.Entry{
		Kind: protocol.EntryRecall, TimeMs: tx.timeMs, Reason: c.Reason,
		Site: c.Site, Table: c.Table, GeneratorID: c.GeneratorID, ReleaseID: c.ReleaseID,
	}
	err := cmp.Or(
		protocol.ValidateIdentifier("request_id", c.RequestID),
		validateReason(c.Reason),
		validateSelector(tx, &entry),
	)
	if err != nil {
		return protocol.Entry{}, err
	}
	version := tx.appendEntry(&entry)
	recalls.set(tx, c.RequestID, recallRecord{c, entry})
	tx.recordAction(
		protocol.Event{Entry: &entry},
		"recalled %s from version %d on: %s",
		entry.DescribeSelection(),
		version,
		c.Reason,
	)
	reason := "the operator recalled " + entry.DescribeSelection() + ": " + c.Reason
	if generator, isSelected := getArtifact(tx, c.Site, c.GeneratorID); isSelected && c.ReleaseID == "" {
		generator.IsRecalled = true
		generator.BlockReason = reason
		tx.setArtifact(c.Site, generator)
	} else if selectsLostCharge(tx, &entry) {
		unchargedRecalls.selectGroup(c.Site).set(tx, string(c.GeneratorID[:]), reason)
	}
	tx.rejectPendingReleases(&entry, reason)
	return entry, nil
}

// selectsLostCharge reports that selector names a whole generator whose charge its site may still send again. The
// operator must be able to repeat that recall before the site can publish.
func selectsLostCharge(store kv.Reader, selector *protocol.Entry) bool {
	_, isCharged := getArtifact(store, selector.Site, selector.GeneratorID)
	if isCharged || selector.GeneratorID.IsZero() || selector.ReleaseID != "" {
		return false
	}
	if account, hasJoined := accounts.get(store, selector.Site); hasJoined {
		return account.RestoreID != 0
	}
	if isRecoveredSite(store, selector.Site) {
		return true
	}
	invitation, _ := invitations.get(store, selector.Site)
	return invitation.Role == protocol.RoleSite && GetLineage(store) != 0
}

// validateSelector refuses a mistyped recall, which would be permanent and cover nothing.
func validateSelector(store kv.Reader, selector *protocol.Entry) error {
	isChargeLost := selectsLostCharge(store, selector)
	if isChargeLost && !HasClusterVersion(store, protocol.ClusterVersion6) {
		return protocol.NewUpgradeError(
			"recalling a generator that the restored ledger lacks",
			protocol.ClusterVersion6,
		)
	}
	isRecovered := isRecoveredSite(store, selector.Site)
	if _, err := getAccountRecord(store, selector.Site); err != nil && !isChargeLost && !isRecovered {
		return err
	}
	if _, err := getTableState(store, selector.Table); selector.Table != "" && err != nil {
		return err
	}
	generator, _ := getArtifact(store, selector.Site, selector.GeneratorID)
	isGenerator := generator.Kind == protocol.ArtifactGenerator &&
		(selector.Table == "" || selector.Table == generator.Table)
	if !selector.GeneratorID.IsZero() && !isGenerator && !isChargeLost && !isRecovered {
		return protocol.NewError(
			protocol.CodeNotFound,
			"%s has no such generator %s",
			selector.Site,
			selector.GeneratorID,
		)
	}
	if selector.ReleaseID == "" {
		return nil
	}
	// The recall of a lost batch must not depend on its tiles, which may be lost with it.
	_, isRegistered := releasesByID.selectGroup(selector.Site).get(store, selector.ReleaseID)
	if isRegistered && selector.Table == "" && selector.GeneratorID.IsZero() {
		return nil
	}
	release, err := FindRelease(store, selector.Site, selector.ReleaseID)
	submission := (protocol.Submission{Manifest: release.Manifest})
	if err == nil && !submission.IsSelectedBy(selector) {
		return protocol.NewError(
			protocol.CodeInvalid,
			"release %s has table %s and generator %s",
			release.ReleaseID,
			release.Table,
			release.GeneratorID,
		)
	}
	return err
}

package ledger

import (
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

// RegisterRelease acknowledges a durable upload and fixes its panel. A repeat of the manifest
// returns the first release, with its first seed and file.
type RegisterRelease struct {
	protocol.ReleaseRegistration
	Seed digest.Digest `json:"seed"`
}

// minFileSize stands for the size of a file that is not written yet.
const minFileSize = 1

// admission is what the checks of a manifest have loaded.
type admission struct {
	// existing is set for a repeat, and the other fields for a new release.
	existing    *protocol.Release
	table       protocol.Table
	generator   artifactRecord
	account     accountRecord
	policyEvent *protocol.Event
}

// CheckManifest returns the release of a repeated manifest, nil for one that could be
// registered at timeMs, or the refusal.
func CheckManifest(store kv.Reader, manifest *protocol.Manifest, timeMs int64) (*protocol.Release, error) {
	admitted, err := admitManifest(store, manifest, minFileSize, timeMs, getPolicyEvent)
	return admitted.existing, err
}

// FindMaxFileSize returns the rest of the quota of site if a batch may exceed it, and otherwise zero.
func FindMaxFileSize(store kv.Reader, site string) int64 {
	// The registration still refuses a file above this size, but only after its shards are written.
	const largeFileSize = 256 << 20
	account, _ := accounts.getShared(store, site)
	if freeBytes := account.QuotaBytes - account.StoredBytes; freeBytes < largeFileSize {
		return freeBytes
	}
	return 0
}

// GetStoredBytes returns the part of its quota that site has used.
func GetStoredBytes(store kv.Reader, site string) int64 {
	account, _ := accounts.getShared(store, site)
	return account.StoredBytes
}

func admitManifest(
	store kv.Reader, manifest *protocol.Manifest, fileSize, timeMs int64, getPolicy policyLoader,
) (a admission, err error) {
	if err := Authorize(store, protocol.Peer{Name: manifest.Site, Role: protocol.RoleSite}); err != nil {
		return a, err
	}
	if IsRestoring(store) {
		return a, ErrRestoring
	}
	a.existing, err = findDuplicate(store, manifest)
	if a.existing != nil || err != nil {
		return a, err
	}
	a.table, _ = tables.getShared(store, manifest.Table)
	if err := a.table.CheckMember(manifest.Site); err != nil {
		return a, err
	}
	minRowCount := max(1, a.table.MinRowCount)
	if manifest.RowCount < minRowCount || manifest.RowCount > batch.MaxRowCount {
		return a, protocol.NewError(
			protocol.CodeInvalid,
			"row_count is %d; expected %d to %d, the sizes that can be screened",
			manifest.RowCount,
			minRowCount,
			batch.MaxRowCount,
		)
	}
	state, err := getTableState(store, manifest.Table)
	if err != nil {
		return a, err
	}
	if a.table, err = a.table.SelectRevision(manifest.Revision); err != nil {
		return a, err
	}
	a.generator, _ = getArtifact(store, manifest.Site, manifest.GeneratorID)
	if a.generator.Kind != protocol.ArtifactGenerator || a.generator.Table != manifest.Table ||
		a.generator.Revision != manifest.Revision {
		return a, protocol.NewError(
			protocol.CodeUncharged,
			"generator %s is not charged to %s for %s",
			manifest.GeneratorID,
			manifest.Site,
			manifest.Revision.DescribeTable(manifest.Table),
		)
	}
	a.account, _ = accounts.getShared(store, manifest.Site)
	a.policyEvent = getPolicy(store, &a.table, manifest.Revision, state)
	if err := a.checkReadiness(manifest); err != nil {
		return a, err
	}
	return a, a.checkLimits(store, manifest, fileSize, timeMs)
}

// findDuplicate gives a release ID one content, and a content one release ID. Without the
// second rule, a publisher could redraw a panel by renaming a rejected batch.
func findDuplicate(store kv.Reader, manifest *protocol.Manifest) (*protocol.Release, error) {
	if err := protocol.ValidateIdentifier("release_id", manifest.ReleaseID); err != nil {
		return nil, err
	}
	existing, err := FindRelease(store, manifest.Site, manifest.ReleaseID)
	if err == nil && existing.Manifest == *manifest {
		return &existing, nil
	} else if err == nil && existing.Sequence == 0 {
		return nil, protocol.NewError(
			protocol.CodeConflict,
			"release %s was accepted into version %d before the exchange was restored",
			manifest.ReleaseID,
			existing.Version,
		)
	} else if err == nil {
		return nil, protocol.NewError(
			protocol.CodeConflict,
			"release ID %s is already used for other content; choose a new ID",
			manifest.ReleaseID,
		)
	}
	if _, isKnown := releasesByContent.get(store, makeContentKey(manifest.ContentDigest)); isKnown {
		return nil, protocol.NewError(
			protocol.CodeConflict,
			"the content of release %s was already published under another release ID",
			manifest.ReleaseID,
		)
	}
	return nil, nil
}

func (a *admission) checkReadiness(manifest *protocol.Manifest) error {
	rules := panel.NewRules(a.policyEvent.Policy, manifest)
	if rules.ValidatorCount < rules.GetMinValidatorCount() {
		return protocol.NewError(
			protocol.CodeNotReady,
			"%s has %d other validators and needs %d; more sites must train on it and start 'cirrus site run'",
			manifest.Revision.DescribeTable(manifest.Table),
			rules.ValidatorCount,
			rules.GetMinValidatorCount(),
		)
	}
	if !a.table.IsCalibrated && !manifest.IsCalibration && manifest.Revision != protocol.FirstRevision {
		return protocol.NewError(protocol.CodeNotReady,
			"%s opens once more sites have trained on it; until then, publish from an earlier revision's generator",
			manifest.Revision.DescribeTable(manifest.Table))
	}
	if !a.table.IsCalibrated && !manifest.IsCalibration {
		return protocol.NewError(
			protocol.CodeNotReady,
			"table %s needs the calibration batches of %d sites; 'cirrus site run' submits each site's automatically",
			manifest.Table,
			2*rules.ColluderCount+1,
		)
	}
	return nil
}

func (a *admission) checkLimits(store kv.Reader, manifest *protocol.Manifest, fileSize, timeMs int64) error {
	if a.account.RestoreID != 0 {
		return protocol.NewError(
			protocol.CodeNotReady,
			"the exchange was restored, and 'cirrus site run' has not yet re-sent the charges of %s",
			manifest.Site,
		)
	}
	if fileSize > a.account.QuotaBytes-a.account.StoredBytes {
		return protocol.NewError(
			protocol.CodeOverQuota,
			"%s has stored %d bytes of its quota of %d; only the alliance operator can raise it",
			manifest.Site,
			a.account.StoredBytes,
			a.account.QuotaBytes,
		)
	}
	delay := getRemainingTime(a.account.Penalty.getMinInterval(), a.account.Penalty.LastReleaseMs, timeMs)
	if delay > 0 {
		return protocol.NewOverloadError(
			delay,
			"after repeated rejections, %s may publish one batch every %s; 'cirrus site status' shows the reasons",
			manifest.Site,
			a.account.Penalty.getMinInterval(),
		)
	}
	if !manifest.IsCalibration {
		return nil
	}
	last, hasCalibrated := selectCalibrations(manifest).get(store, manifest.Site)
	if delay := getRemainingTime(RecalibrationInterval, last.RegistrationTimeMs, timeMs); hasCalibrated && delay > 0 {
		return protocol.NewOverloadError(
			delay,
			"%s may calibrate table %s once every %s",
			manifest.Site,
			manifest.Table,
			RecalibrationInterval,
		)
	}
	return nil
}

func (c RegisterRelease) apply(tx *transaction) (protocol.Release, error) {
	manifest := &c.Manifest.Statement
	if err := verifySignature(tx, manifest.Site, manifest.ContentDigest, c.Manifest); err != nil {
		return protocol.Release{}, err
	}
	file, err := c.getFile()
	if err != nil {
		return protocol.Release{}, err
	}
	admitted, err := admitManifest(tx, manifest, file.FileSize, tx.timeMs, getPolicyEvent)
	if err != nil {
		return protocol.Release{}, err
	}
	if admitted.existing != nil {
		return *admitted.existing, nil
	}
	if err := refuseRevokedSigner(tx, c.Manifest); err != nil {
		return protocol.Release{}, err
	}
	if err := refuseRecoveredFile(tx, file.FileDigest); err != nil {
		return protocol.Release{}, err
	}
	// The node may run a release whose list of checks is longer than the table's.
	if HasClusterVersion(tx, protocol.ClusterVersion2) {
		c.Inspection = c.Inspection[:min(len(c.Inspection), len(admitted.table.InspectionChecks))]
	}
	if err := c.Inspection.Validate(admitted.table.InspectionChecks); err != nil {
		return protocol.Release{}, protocol.NewError(protocol.CodeInvalid, "inspection: %v", err)
	}
	if err := manifest.ValidateEffects(c.Effects); err != nil {
		return protocol.Release{}, protocol.NewError(protocol.CodeInvalid, "effects: %v", err)
	}
	if err := tx.commitBatchLayout(c.Layout, c.FileIndex); err != nil {
		return protocol.Release{}, err
	}
	return tx.openRelease(&c, file, &admitted), nil
}

func (tx *transaction) openRelease(
	command *RegisterRelease, file protocol.PackedFile, admitted *admission,
) protocol.Release {
	tx.savePolicyEvent(admitted.policyEvent)
	event := &protocol.Event{Actor: tx.actor.Name, TimeMs: tx.timeMs, Submission: &protocol.Submission{
		Sequence: lastSequence.get(tx) + 1, Manifest: command.Manifest.Statement, Signature: command.Manifest.Signature,
		FileDigest: file.FileDigest, FileSize: file.FileSize,
		ClassCounts: command.ClassCounts, Inspection: command.Inspection,
		PolicyIndex: admitted.policyEvent.Index, Seed: command.Seed,
	}, Effects: command.Effects}
	state := panel.NewState(event, admitted.policyEvent.Policy)
	verdict := protocol.Verdict{Sequence: state.Sequence, State: protocol.StatePending}
	record := releaseRecord{EventIndex: GetTrailHead(tx).EventCount, Verdict: verdict}
	encodedRecord := tx.indexRelease(&state.Manifest, record)
	tx.recordUsage(state.Submission, admitted.account)
	if reason := tx.inspectRelease(state.Submission, admitted); reason != "" {
		verdict.State, verdict.Reason = protocol.StateRejected, reason
		isCancelled := admitted.generator.IsRecalled && HasClusterVersion(tx, protocol.ClusterVersion6)
		event.Verdict = tx.recordVerdict(&state, verdict, isCancelled)
		tx.appendEvent(event)
	} else {
		if len(state.Effects) == 0 {
			state.Effects = nil // The stored event omits an empty list.
		}
		records := panelRecords{
			release: encodedRecord,
			event:   tx.appendEvent(event),
			pending: appendScoreSet(nil, &state, nil),
		}
		tx.savePanel(&decodedPanel{state: state, eventIndex: record.EventIndex, records: records})
	}
	return newRelease(state.Submission, tx.timeMs, verdict)
}

// indexRelease returns the encoding of record.
func (tx *transaction) indexRelease(manifest *protocol.Manifest, record releaseRecord) []byte {
	sequence := record.Verdict.Sequence
	lastSequence.set(tx, sequence)
	releasesByID.selectGroup(manifest.Site).set(tx, manifest.ReleaseID, sequence)
	releasesByRecency.selectGroup(manifest.Site).set(tx, encodeDescending(sequence), sequence)
	releasesByContent.set(tx, makeContentKey(manifest.ContentDigest), sequence)
	return releases.set(tx, encodeAscending(sequence), record)
}

func (tx *transaction) recordUsage(submission *protocol.Submission, account accountRecord) {
	manifest := &submission.Manifest
	account.StoredBytes += submission.FileSize
	account.Penalty.LastReleaseMs = tx.timeMs
	accounts.set(tx, manifest.Site, account)
	if manifest.IsCalibration {
		selectCalibrations(manifest).update(
			tx,
			manifest.Site,
			func(record *calibrationRecord) { record.RegistrationTimeMs = tx.timeMs },
		)
	}
}

// inspectRelease returns the reason for rejecting a release without a panel, or "". A failed
// window check blocks the generator, because storage nodes forget their windows on a restart.
func (tx *transaction) inspectRelease(submission *protocol.Submission, admitted *admission) string {
	if HasClusterVersion(tx, protocol.ClusterVersion4) && !submission.Manifest.IsCalibration &&
		admitted.table.HasFailedWindow(submission.Inspection) {
		accounts.update(tx, submission.Manifest.Site, func(account *accountRecord) { account.HasFailedWindow = true })
	}
	if admitted.generator.BlockReason != "" || submission.Manifest.IsCalibration {
		return admitted.generator.BlockReason
	}
	reason := ""
	for index, declared := range slices.Backward(admitted.table.InspectionChecks) {
		if submission.Inspection[index] <= admitted.table.InspectionThresholds[index] {
			continue
		}
		reason = describeFailure(declared)
		if declared.IsWindow {
			admitted.generator.BlockReason = "the generator is blocked since release " + submission.Manifest.ReleaseID + "; " + reason
			tx.setArtifact(submission.Manifest.Site, admitted.generator)
		}
	}
	return reason
}

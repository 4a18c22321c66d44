package audit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

// queueSignature checks in the background that the named site signed statement.
func queueSignature[T protocol.Statement](
	v *verifier,
	event *protocol.Event,
	name string,
	statement protocol.Signed[T],
) error {
	site, err := v.findSite(name)
	if err != nil {
		return err
	}
	keys := site.SigningKeys
	v.signatures.addCheck(func() error {
		for _, key := range keys {
			if statement.VerifySignature(key) == nil {
				return nil
			}
		}
		return fmt.Errorf("event %d: the signature of %q is invalid", event.Index, name)
	})
	return nil
}

func (v *verifier) checkSubmission(event *protocol.Event) error {
	submission := event.Submission
	manifest := &event.Submission.Manifest
	registered, revision, err := v.findRevision(manifest.Table, manifest.Revision)
	if err != nil {
		return err
	}
	if !registered.MemberSet.HasMember(manifest.Site) {
		return fmt.Errorf("site %q published in table %q, of which it is no member", manifest.Site, manifest.Table)
	}
	generator, err := v.findGenerator(manifest)
	signed := protocol.Signed[protocol.Manifest]{Statement: *manifest, Signature: submission.Signature}
	if err = cmp.Or(
		err,
		v.checkUniqueness(submission),
		manifest.ValidateEffects(event.Effects),
		v.checkPolicy(registered, revision, submission.PolicyIndex),
		submission.Inspection.Validate(
			registered.InspectionChecks,
		),
		queueSignature(v, event, manifest.Site, signed),
	); err != nil {
		return err
	}
	table, _ := registered.SelectRevision(manifest.Revision) // findRevision has found it.
	release := newPendingRelease(panel.NewState(event, revision.PolicyEvent.Policy))
	rules := release.GetRules()
	if rules.ValidatorCount < rules.GetMinValidatorCount() || (!table.IsCalibrated && !manifest.IsCalibration) {
		return fmt.Errorf("table %q lacked the validators or the calibration for a release", table.Name)
	}
	v.pending[submission.Sequence] = release
	generator.UploadedCount++
	for index, declared := range table.InspectionChecks {
		if declared.IsWindow && !manifest.IsCalibration &&
			submission.Inspection[index] > table.InspectionThresholds[index] {
			generator.HasFailedWindow = true
		}
	}
	passesInspection := manifest.IsCalibration || panel.IsPassing(submission.Inspection, table.InspectionThresholds)
	if !passesInspection || generator.HasFailedWindow || generator.IsRecalled {
		return v.checkVerdict(event, release, protocol.StateRejected)
	}
	return v.checkVerdict(event, release, protocol.StatePending)
}

func (v *verifier) findGenerator(manifest *protocol.Manifest) (*ArtifactReport, error) {
	site, err := v.findSite(manifest.Site)
	if err != nil {
		return nil, err
	}
	if site.IsSuspended {
		return nil, fmt.Errorf("site %q published while suspended", site.Name)
	}
	generator := site.artifactsByID[manifest.GeneratorID]
	if generator == nil || generator.Kind != protocol.ArtifactGenerator || generator.Table != manifest.Table ||
		generator.Revision != manifest.Revision {
		return nil, fmt.Errorf("generator %s of %q was not charged", manifest.GeneratorID, site.Name)
	}
	return generator, nil
}

func (v *verifier) checkUniqueness(submission *protocol.Submission) error {
	v.LastSequence++
	if submission.Sequence != v.LastSequence {
		return fmt.Errorf("the release has sequence %d; expected %d", submission.Sequence, v.LastSequence)
	}
	manifest := &submission.Manifest
	if err := v.checkpoint.addKey(manifest.ContentDigest, submission.Sequence); err != nil {
		return err
	}
	return v.checkpoint.addKey(digest.Sum([]byte(manifest.Site+"/"+manifest.ReleaseID)), submission.Sequence)
}

func (v *verifier) checkScores(event *protocol.Event) error {
	release := v.pending[event.Scores.Sequence]
	if release == nil {
		return fmt.Errorf("release %d is scored but not pending", event.Scores.Sequence)
	}
	_, err := release.AddScores(
		event.Scores,
		release.ListValidators,
		func(score protocol.Signed[protocol.Score]) error {
			return queueSignature(v, event, score.Statement.Validator, score)
		},
	)
	if err != nil {
		return errors.New(protocol.ConvertError(err).Message)
	}
	state := release.DecideState()
	if state == protocol.StateAccepted || state == protocol.StateRejected {
		for _, score := range release.Scores {
			v.Sites[score.Validator].AddScore(release.IsPassing(score), state)
		}
	}
	if state == protocol.StateAccepted {
		v.addSamples(release)
	}
	return v.checkVerdict(event, release, state)
}

// checkSanction checks a verdict without scores, which only a recall or the abandonment of the release's file can cause,
// or a suspension or removal of the publisher or of too many validators, or a new validator for a stalled calibration.
func (v *verifier) checkSanction(event *protocol.Event) error {
	release := v.pending[event.Verdict.Sequence]
	if release == nil {
		return fmt.Errorf("release %d gets a verdict but is not pending", event.Verdict.Sequence)
	}
	isActive := func(site string) bool {
		return v.Tables[release.Manifest.Table].MemberSet.HasMember(site) && !v.Sites[site].IsSuspended
	}
	// The report lists the action, so no such rejection goes unnoticed.
	isAbandoned := v.ClusterVersion >= protocol.ClusterVersion6 && event.Action != "" &&
		event.AbandonedFile != nil && *event.AbandonedFile == release.FileDigest
	isReplaceable := v.ClusterVersion >= protocol.ClusterVersion6 && release.IsCalibrationWithoutSpares() &&
		slices.ContainsFunc(
			v.listValidators(v.Tables[release.Manifest.Table], release.Manifest.Revision),
			release.OmitsValidator,
		)
	if !isAbandoned && !isReplaceable && isActive(release.Manifest.Site) && !release.IsSelectedBy(&v.LastRecall) &&
		release.CanReachVerdict(isActive) {
		return fmt.Errorf("release %d gets a verdict without scores, a suspension, a removal or a recall",
			release.Sequence)
	}
	return v.checkVerdict(event, release, protocol.StateRejected)
}

// checkVerdict compares the verdict in event, if any, with the recomputed state of release.
func (v *verifier) checkVerdict(event *protocol.Event, release *Release, expected protocol.ReleaseState) error {
	if event.Verdict != nil {
		release.Verdict = *event.Verdict
	}
	if release.Verdict.State != expected || release.Verdict.Sequence != release.Sequence {
		return fmt.Errorf(
			"release %d is recorded as %q, but the rules make it %q",
			release.Sequence,
			release.Verdict.State,
			expected,
		)
	}
	manifest := &release.Manifest
	site := v.Sites[manifest.Site]
	generator := site.artifactsByID[manifest.GeneratorID]
	switch expected {
	case protocol.StatePending:
		return nil
	case protocol.StateCalibrated:
		v.addCalibration(release)
	case protocol.StateAccepted:
		if !v.Tables[manifest.Table].MemberSet.HasMember(manifest.Site) {
			return fmt.Errorf("release %d is accepted after its publisher was removed from the table", release.Sequence)
		}
		entry := release.NewEntry(generator.Cost, event.TimeMs)
		entry.Format = v.EntryFormat
		if err := v.Pool.appendEntry(*entry); err != nil {
			return err
		}
		if release.Verdict.Version != v.Pool.Version {
			return fmt.Errorf("release %d has version %d; expected %d",
				release.Sequence, release.Verdict.Version, v.Pool.Version)
		}
	}
	return v.closeRelease(release)
}

func (v *verifier) closeRelease(release *Release) error {
	manifest := &release.Manifest
	site := v.Sites[manifest.Site]
	site.AddVerdict(manifest, release.Verdict.State)
	generator := site.artifactsByID[manifest.GeneratorID]
	generator.AddVerdict(manifest, release.Verdict.State)
	delete(v.pending, release.Sequence)
	if v.IsRestoring && release.Verdict.State == protocol.StateRejected {
		v.RestoreRejections = append(v.RestoreRejections, release.FileDigest)
	}
	v.visit(release)
	if release.Verdict.State != protocol.StateAccepted {
		return nil
	}
	return v.checkpoint.addBatch(release, acceptedBatch{
		ArtifactIndex: int64(slices.Index(site.Artifacts, generator)), Ordinal: generator.AcceptedCount,
	})
}

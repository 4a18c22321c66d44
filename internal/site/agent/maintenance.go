package agent

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	reconcileInterval    = 30 * time.Second
	artifactScanInterval = time.Second
	schemaRetryInterval  = 5 * time.Second
	maxActivationBackoff = 5 * time.Minute
	// activationBackoffDivisor makes the backoff a fraction of the time already spent failing.
	activationBackoffDivisor = 20
)

func (s *session) maintainCharges(ctx context.Context) {
	for {
		if err := s.charges.reconcileLedgers(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("reconciling the budget ledgers failed", "error", err)
		}
		if rpc.Sleep(ctx, reconcileInterval) != nil {
			return
		}
	}
}

// activation is the progress of putting one artifact to use.
type activation struct {
	artifact                  state.ArtifactInfo
	isCharged                 bool
	calibration               *calibration
	code                      protocol.Code
	firstAttempt, nextAttempt time.Time
	// announcementTime is the time before which the artifact must have no effect on any request.
	announcementTime time.Time
}

// newActivation delays the replacement of an active artifact until the next full minute. The
// exchange may know when a scheduled fit started, and its duration depends on the true row count.
func newActivation(artifact state.ArtifactInfo, earlier map[digest.Digest]*activation, now time.Time) *activation {
	start := now
	for _, other := range earlier {
		if other.isCharged && other.artifact.Table == artifact.Table && other.artifact.Kind == artifact.Kind &&
			(other.artifact.Revision == artifact.Revision || other.artifact.Sequence < artifact.Sequence) {
			start = state.GetReplacementTime(now)
		}
	}
	return &activation{artifact: artifact, firstAttempt: start, nextAttempt: start, announcementTime: start}
}

// maintainArtifacts activates the artifacts that 'cirrus site train' writes: for each revision and
// kind, the newest one that the budget covers. While an unreadable mirror or model prevents its first
// use, the one that was used last serves. None is activated in place of one whose header is unreadable,
// unless a cap prevents that one's first use.
func (s *session) maintainArtifacts(ctx context.Context) {
	activations := map[digest.Digest]*activation{}
	lister := artifactLister{site: s.site}
	for {
		artifacts, err := lister.listAnnouncedArtifacts()
		interval := artifactScanInterval
		if err != nil {
			slog.Warn("listing artifacts failed", "error", err)
			interval = reconcileInterval
		}
		// References come first, because other sites' calibration batches wait for them.
		for _, kind := range []protocol.ArtifactKind{protocol.ArtifactReference, protocol.ArtifactGenerator} {
			isServed, isFirstUseRefused := map[tableRevision]bool{}, map[tableRevision]bool{}
			for _, artifact := range slices.Backward(artifacts) {
				key := getTableRevision(artifact)
				if artifact.Kind != kind || isServed[key] {
					continue
				}
				if isFirstUseRefused[key] && !hasReceipt(s.site, artifact) {
					continue
				}
				if activations[artifact.ID] == nil {
					activations[artifact.ID] = newActivation(artifact, activations, time.Now())
				}
				if time.Now().Before(activations[artifact.ID].announcementTime) {
					continue
				}
				s.advanceActivation(ctx, artifact, activations[artifact.ID])
				if activations[artifact.ID].code == protocol.CodeNotFound && artifact.HeaderError == nil &&
					!hasReceipt(s.site, artifact) {
					isFirstUseRefused[key] = true
					continue
				}
				isServed[key] = activations[artifact.ID].code != protocol.CodeOverBudget
			}
		}
		if tick.Wait(ctx, interval) != nil {
			return
		}
	}
}

func (s *session) advanceActivation(ctx context.Context, artifact state.ArtifactInfo, progress *activation) {
	if time.Now().Before(progress.nextAttempt) {
		return
	}
	var err error
	var charges *chargeRegistry
	if artifact.Kind == protocol.ArtifactReference {
		charges, err = s.validator.references.charges, s.validator.references.activateModel(artifact.Table, artifact.ID)
	} else {
		charges, err = s.publisher.generators.charges, s.publisher.generators.activateModel(artifact.Table, artifact.ID)
	}
	// Loading precedes the check of the caps, so an unreadable file would hide that the artifact replaces nothing.
	if protocol.GetCode(err) == protocol.CodeNotFound && charges.isUnusedAndOverCap(artifact) {
		err = protocol.NewError(
			protocol.CodeOverBudget,
			"the %s is over a cap, and also unusable: %v",
			artifact.Kind,
			err,
		)
	}
	progress.isCharged = progress.isCharged || err == nil
	isSettled := err == nil
	if err == nil && artifact.Kind == protocol.ArtifactGenerator {
		isSettled, err = s.calibrateGenerator(ctx, progress)
	}
	if code := protocol.GetCode(err); err != nil && code != progress.code && ctx.Err() == nil {
		slog.Warn(
			"registering or calibrating an artifact failed and will be retried",
			"kind",
			artifact.Kind,
			"table",
			artifact.Table,
			"id",
			artifact.ID,
			"error",
			err,
		)
	}
	progress.code = protocol.GetCode(err)
	if isSettled {
		// A restore, a new calibration round or an unblocked generator can require another batch.
		progress.nextAttempt = time.Now().Add(reconcileInterval)
		progress.firstAttempt = progress.nextAttempt
		return
	}
	progress.nextAttempt = time.Now().Add(
		min(time.Since(progress.firstAttempt)/activationBackoffDivisor, maxActivationBackoff),
	)
	if progress.code == protocol.CodeOverBudget {
		progress.nextAttempt = progress.nextAttempt.Add(reconcileInterval)
	}
}

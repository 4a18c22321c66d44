package audit

import (
	"errors"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

// checkRestore admits entries and verdicts without scores, but only during a declared restore,
// and counts the batches so that the report can say what was not verified.
func (v *verifier) checkRestore(event *protocol.Event) error {
	if event.Restore != protocol.RestoreRecovered {
		v.IsRestoring = event.Restore == protocol.RestoreStarted
		v.WasRestored = true
		if !v.IsRestoring {
			v.RestoreRejections = nil
		}
		return nil
	}
	if !v.IsRestoring {
		return errors.New("an event is marked as recovered outside a restore")
	}
	expected := protocol.StateRejected
	if entry := event.Entry; entry != nil {
		expected = protocol.StateAccepted
		if err := v.addRecoveredEntry(entry); err != nil {
			return err
		}
	}
	if event.Verdict == nil {
		return v.countBatchWithoutSubmission(event.Entry)
	}
	release := v.pending[event.Verdict.Sequence]
	if release == nil || event.Verdict.State != expected ||
		(event.Entry != nil && event.Entry.FileDigest != release.FileDigest) {
		return fmt.Errorf("the recovered verdict of release %d matches no pending release", event.Verdict.Sequence)
	}
	release.Verdict = *event.Verdict
	return v.closeRelease(release)
}

func (v *verifier) addRecoveredEntry(entry *protocol.Entry) error {
	if entry.Kind == protocol.EntryBatch {
		if slices.Contains(v.RestoreRejections, entry.FileDigest) {
			return fmt.Errorf("release %q of %q enters the pool after its rejection", entry.ReleaseID, entry.Site)
		}
		v.RecoveredCount++
	} else if v.Sites[entry.Site] != nil {
		return v.addEntry(entry)
	}
	return v.Pool.appendEntry(*entry)
}

// countBatchWithoutSubmission counts a recovered batch from its pool log entry, because the restore lost its
// submission. The restore may also have lost its site or its generator.
func (v *verifier) countBatchWithoutSubmission(entry *protocol.Entry) error {
	if entry == nil || entry.Kind != protocol.EntryBatch || v.Sites[entry.Site] == nil {
		return nil
	}
	site := v.Sites[entry.Site]
	manifest := protocol.Manifest{Site: entry.Site, ReleaseID: entry.ReleaseID, RowCount: entry.RowCount}
	site.AddVerdict(&manifest, protocol.StateAccepted)
	generator := site.artifactsByID[entry.GeneratorID]
	if generator == nil {
		return nil
	}
	generator.AddVerdict(&manifest, protocol.StateAccepted)
	release := newPendingRelease(panel.State{Submission: &protocol.Submission{Manifest: manifest}})
	return v.checkpoint.addBatch(release, acceptedBatch{
		ArtifactIndex: int64(slices.Index(site.Artifacts, generator)), Ordinal: generator.AcceptedCount,
	})
}

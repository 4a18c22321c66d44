package audit

import (
	"crypto/ed25519"
	"maps"
	"slices"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// Report summarizes a verified export.
type Report struct {
	PoolID string `json:"pool_id"`
	Head
	// ResumedEventCount counts the events that a checkpoint covered, and that were not read again.
	ResumedEventCount uint64 `json:"resumed_event_count,omitempty"`
	// TimeMs is the time of the last event. An older export of the same pool also verifies.
	TimeMs       int64  `json:"time_ms"`
	ReleaseCount uint64 `json:"release_count"`
	PendingCount int    `json:"pending_count"`
	// RecoveredCount counts the batches that a restore took from storage nodes, without their scores.
	RecoveredCount int64 `json:"recovered_count"`
	// Sites is sorted by name.
	Sites []*SiteReport `json:"sites,omitempty"`
	// Tables is sorted by name.
	Tables []TableReport `json:"tables,omitempty"`
	// Samples is keyed by the storage node that took the releases.
	Samples map[string]*SampleReport `json:"samples,omitempty"`
	// Actions lists every administrative change, oldest first.
	Actions []Action `json:"actions,omitempty"`
}

// SiteReport is everything that the trail records about one hospital.
type SiteReport struct {
	Name        string `json:"name"`
	IsSuspended bool   `json:"is_suspended"`
	protocol.Balance
	Usage budget.Usage `json:"usage"`
	protocol.ReleaseCounts
	protocol.VotingRecord
	// Artifacts lists the site's charges, oldest first.
	Artifacts []*ArtifactReport `json:"artifacts"`
	// RecalledReleaseIDs lists the recalls by release ID. It includes releases that were never accepted.
	RecalledReleaseIDs []string `json:"recalled_release_ids,omitempty"`

	// SigningKeys is saved in a checkpoint, and is no part of the report.
	SigningKeys   []ed25519.PublicKey `json:"-" cbor:"signing_keys"`
	artifactsByID map[digest.Digest]*ArtifactReport
}

// ArtifactReport is one charge and, for a generator, the batches sampled from it.
type ArtifactReport struct {
	protocol.Charge
	TimeMs int64 `json:"time_ms"`
	// UploadedCount also counts calibration batches and pending ones.
	UploadedCount int64 `json:"uploaded_count"`
	protocol.ReleaseCounts
	HasFailedWindow bool `json:"has_failed_window"`
	IsRecalled      bool `json:"is_recalled"`
	// RecalledCount counts the accepted batches that at least one recall covers.
	RecalledCount int64 `json:"recalled_count,omitempty"`
	// Deviation comes from the last model in which the generator had a vote.
	Deviation *protocol.GeneratorDeviation `json:"deviation,omitempty"`

	// A batch is recalled if its acceptedBatch.Ordinal is at most RecalledPrefixLength, or is in RecalledOrdinals.
	// Both are saved in a checkpoint, and are no part of the report.
	RecalledPrefixLength int64   `json:"-" cbor:"recalled_prefix_length,omitempty"`
	RecalledOrdinals     []int64 `json:"-" cbor:"recalled_ordinals,omitempty"`
}

// isSelectedBy reports whether the table and generator selectors of recall, if any, match the artifact.
func (a *ArtifactReport) isSelectedBy(recall *protocol.Entry) bool {
	batch := protocol.Entry{
		Index: recall.Index - 1, Kind: protocol.EntryBatch,
		Site: recall.Site, Table: a.Table, GeneratorID: a.ArtifactID, ReleaseID: recall.ReleaseID,
	}
	return batch.IsRecalledBy(recall)
}

// addRecall counts a recall that has no release ID.
func (s *SiteReport) addRecall(recall *protocol.Entry) {
	for _, artifact := range s.Artifacts {
		if artifact.isSelectedBy(recall) {
			artifact.RecalledCount = artifact.AcceptedCount
			artifact.RecalledPrefixLength, artifact.RecalledOrdinals = artifact.AcceptedCount, nil
		}
	}
}

func (v *verifier) addReleaseRecall(site *SiteReport, recall *protocol.Entry) error {
	if !slices.Contains(site.RecalledReleaseIDs, recall.ReleaseID) {
		site.RecalledReleaseIDs = append(site.RecalledReleaseIDs, recall.ReleaseID)
	}
	batch, err := v.checkpoint.findBatch(site.Name, recall.ReleaseID)
	if err != nil || batch.Ordinal == 0 {
		return err
	}
	generator := site.Artifacts[batch.ArtifactIndex]
	if generator.isSelectedBy(recall) && batch.Ordinal > generator.RecalledPrefixLength &&
		!slices.Contains(generator.RecalledOrdinals, batch.Ordinal) {
		generator.RecalledOrdinals = append(generator.RecalledOrdinals, batch.Ordinal)
		generator.RecalledCount++
	}
	return nil
}

// SampleReport counts the scores of whole files in panels that accepted a release on its summary. A node
// whose share of failures is far above the others' makes summaries that omit what the files hold.
type SampleReport struct {
	ScoreCount   int64 `json:"score_count"`
	FailingCount int64 `json:"failing_count"`
	// IgnoredCount is the failures of the validators with the most, as many as may collude. FailingCount omits them.
	IgnoredCount int64 `json:"ignored_count"`
}

// trimSamples keeps colluders from framing a node: each validator decides by itself when it scores a whole file.
func (v *verifier) trimSamples() map[string]*SampleReport {
	trimmed := map[string]*SampleReport{}
	for node, sample := range v.Samples {
		trimmed[node] = new(*sample)
		counts := slices.Sorted(maps.Values(v.SampleFailures[node]))
		for _, count := range counts[max(0, len(counts)-v.ColluderCount):] {
			trimmed[node].FailingCount -= count
			trimmed[node].IgnoredCount += count
		}
	}
	return trimmed
}

func (v *verifier) addSamples(release *Release) {
	isSummaryScore := func(score protocol.ScoreRecord) bool { return !score.SummaryDigest.IsZero() }
	samples := slices.DeleteFunc(slices.Clone(release.Scores), isSummaryScore)
	if len(samples) == 0 || 2*len(samples) > len(release.Scores) {
		return
	}
	if v.Samples[release.Source] == nil {
		v.Samples[release.Source] = new(SampleReport)
	}
	for _, score := range samples {
		v.Samples[release.Source].ScoreCount++
		if !release.IsPassing(score) {
			v.Samples[release.Source].FailingCount++
			if v.SampleFailures[release.Source] == nil {
				v.SampleFailures[release.Source] = map[string]int64{}
			}
			v.SampleFailures[release.Source][score.Validator]++
		}
	}
}

// Action is an administrative change.
type Action struct {
	EventIndex uint64 `json:"event_index"`
	TimeMs     int64  `json:"time_ms"`
	// Actor is empty for a change that the ledger made by itself.
	Actor       string `json:"actor"`
	Description string `json:"description"`
	// Subject is the member that the change concerns, or empty.
	Subject string `json:"subject,omitempty"`
}

func (v *verifier) addAction(event *protocol.Event) {
	if event.Action == "" {
		return
	}
	action := Action{EventIndex: event.Index, TimeMs: event.TimeMs, Actor: event.Actor, Description: event.Action}
	switch {
	case event.Member != nil:
		action.Subject = event.Member.Name
	case event.NewKey != nil:
		action.Subject = event.NewKey.Name
	case event.Revocation != nil:
		action.Subject = event.Revocation.Name
	case event.Limits != nil:
		action.Subject = event.Limits.Site
	case event.Suspension != nil:
		action.Subject = event.Suspension.Name
	case event.Entry != nil:
		action.Subject = event.Entry.Site
	}
	v.Actions = append(v.Actions, action)
}

// addDeviations skips a generator whose charge a restore has lost.
func (v *verifier) addDeviations(deviations []protocol.GeneratorDeviation) {
	for _, deviation := range deviations {
		if site := v.Sites[deviation.Site]; site != nil && site.artifactsByID[deviation.GeneratorID] != nil {
			site.artifactsByID[deviation.GeneratorID].Deviation = &deviation
		}
	}
}

func (v *verifier) finishReport() *Report {
	for _, sequence := range slices.Sorted(maps.Keys(v.pending)) {
		v.visit(v.pending[sequence])
	}
	report := &Report{
		PoolID: v.poolVerifier.Name(), Head: v.computeHead(), TimeMs: v.TimeMs,
		ReleaseCount: v.LastSequence, PendingCount: len(v.pending), RecoveredCount: v.RecoveredCount,
		Tables: v.listTables(), Samples: v.trimSamples(), Actions: v.Actions,
	}
	for _, name := range slices.Sorted(maps.Keys(v.Sites)) {
		report.Sites = append(report.Sites, v.Sites[name])
	}
	return report
}

// SelectSite removes everything that does not concern the named site, and reports whether
// that site exists.
func (r *Report) SelectSite(name string) bool {
	r.Sites = slices.DeleteFunc(r.Sites, func(site *SiteReport) bool { return site.Name != name })
	r.Actions = slices.DeleteFunc(r.Actions, func(action Action) bool { return action.Subject != name })
	r.Tables = slices.DeleteFunc(r.Tables, func(table TableReport) bool { return !table.HasMember(name) })
	r.Samples = nil
	return len(r.Sites) > 0
}

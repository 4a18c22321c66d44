package ledger

import (
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

// These collections grow with the history, so their prefixes and records are short.
var (
	lastSequence = newSingleton[uint64]("sequence")
	// releases and pendingPanels are keyed by sequence.
	releases      = newCollection[releaseRecord]("r")
	pendingPanels = newCollection[protocol.ScoreSet]("pending")

	// The indexes hold sequences. The first two are grouped by site.
	releasesByID      = newCollection[uint64]("ri")
	releasesByRecency = newCollection[uint64]("rr")
	releasesByContent = newCollection[uint64]("rc")
	rejectedReleases  = newCollection[uint64]("rj")
)

type releaseRecord struct {
	_ struct{} `cbor:",toarray"`
	// EventIndex locates the registration.
	EventIndex uint64
	Verdict    protocol.Verdict
}

// makeContentKey keeps 128 bits, which no site can match to another site's batch.
func makeContentKey(contentDigest digest.Digest) string { return string(contentDigest[:16]) }

func newRelease(submission *protocol.Submission, timeMs int64, verdict protocol.Verdict) protocol.Release {
	return protocol.Release{
		Manifest: submission.Manifest, Sequence: submission.Sequence, TimeMs: timeMs,
		FileDigest: submission.FileDigest, FileSize: submission.FileSize,
		State: verdict.State, Reason: verdict.Reason, Version: verdict.Version,
	}
}

// GetLastSequence returns the number of registered releases.
func GetLastSequence(store kv.Reader) uint64 { return lastSequence.get(store) }

// GetRelease returns the release with a sequence from 1 to GetLastSequence.
func GetRelease(store kv.Reader, sequence uint64) protocol.Release {
	record, _ := releases.get(store, encodeAscending(sequence))
	event := getEvent(store, record.EventIndex)
	return newRelease(event.Submission, event.TimeMs, record.Verdict)
}

// DescribePendingRelease returns what GetRelease would while state is pending.
func DescribePendingRelease(state *panel.State) protocol.Release {
	return newRelease(state.Submission, state.TimeMs, protocol.Verdict{State: protocol.StatePending})
}

// FindRelease returns the release that site registered under releaseID.
func FindRelease(store kv.Reader, site, releaseID string) (protocol.Release, error) {
	sequence, isFound := releasesByID.selectGroup(site).get(store, releaseID)
	if !isFound {
		return findRecoveredRelease(store, site, releaseID)
	}
	return GetRelease(store, sequence), nil
}

// ListReleases returns a page of the releases of site, newest first.
func ListReleases(store kv.Reader, site string, request protocol.ListReleasesRequest) []protocol.Release {
	return listIndexedReleases(store, releasesByRecency.selectGroup(site), request)
}

func listIndexedReleases(
	store kv.Reader,
	index collection[uint64],
	request protocol.ListReleasesRequest,
) []protocol.Release {
	list := []protocol.Release{}
	// A BeforeSequence of zero wraps around to the first key.
	for _, sequence := range index.scan(store, encodeDescending(request.BeforeSequence-1)) {
		if len(list) >= request.MaxCount {
			break
		}
		list = append(list, GetRelease(store, sequence))
	}
	return list
}

// GetPanel returns the panel of a pending release, with its committed scores.
func GetPanel(store kv.Reader, sequence uint64) (state panel.State, isPending bool) {
	scores, isPending := pendingPanels.get(store, encodeAscending(sequence))
	if !isPending {
		return state, false
	}
	return loadPanel(store, scores), true
}

// ListPanels returns the panels of all pending releases, oldest first.
func ListPanels(store kv.Reader) (states []panel.State) {
	for _, scores := range pendingPanels.scan(store, "") {
		states = append(states, loadPanel(store, scores))
	}
	return states
}

func loadPanel(store kv.Reader, scores protocol.ScoreSet) panel.State {
	record, _ := releases.get(store, encodeAscending(scores.Sequence))
	event := getEvent(store, record.EventIndex)
	state := panel.NewState(event, getSharedEvent(store, event.Submission.PolicyIndex).Policy)
	state.InvitedCount = scores.InvitedCount
	state.Scores = scores.Scores
	return state
}

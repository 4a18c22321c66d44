package audit

import (
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

// stateFormat needs a new version after any change of verifierState, or of a rule that the verifier
// checks. An older checkpoint is then rebuilt, because it vouches for less.
var stateFormat = codec.Format{Name: "cirrus audit checkpoint", Version: 7}

// decodeOutdatedParts returns the verified parts, and true, if encoded has an earlier version of stateFormat.
func decodeOutdatedParts(encoded []byte) ([]verifiedPart, bool) {
	var saved struct {
		State struct{ Parts []verifiedPart }
	}
	for version := 1; version < stateFormat.Version; version++ {
		if (codec.Format{Name: stateFormat.Name, Version: version}).Unmarshal(encoded, &saved) == nil {
			return saved.State.Parts, true
		}
	}
	return nil, false
}

// verifierState is what the events so far imply. A checkpoint saves its exported fields, at any depth,
// so decodeState must rebuild every other one.
type verifierState struct {
	EventCount uint64
	TrailHash  digest.Digest
	// Parts lists the files that were verified, in order.
	Parts []verifiedPart

	Sites          map[string]*SiteReport
	Tables         map[string]*tableState
	ColluderCount  int
	Pool           merkleRange
	EntryFormat    int
	LastRecall     protocol.Entry
	Actions        []Action
	Samples        map[string]*SampleReport
	TimeMs         int64
	IsRestoring    bool
	WasRestored    bool
	RecoveredCount int64
	LastSequence   uint64
	ClusterVersion protocol.ClusterVersion `cbor:",omitempty"`
	// RestoreRejections holds the files of the releases that the unfinished restore has rejected.
	RestoreRejections []digest.Digest `cbor:",omitempty"`
	// SampleFailures divides each FailingCount of Samples by validator.
	SampleFailures map[string]map[string]int64 `cbor:",omitempty"`
	// UnchargedRecalls holds, by site, the generators that were recalled before a restored exchange had their charges.
	UnchargedRecalls map[string][]digest.Digest `cbor:",omitempty"`

	pending map[uint64]*Release
}

func newVerifierState() verifierState {
	return verifierState{
		Sites: map[string]*SiteReport{}, Tables: map[string]*tableState{}, Samples: map[string]*SampleReport{},
		SampleFailures: map[string]map[string]int64{}, pending: map[uint64]*Release{},
	}
}

// savedState holds each policy once, because thousands of pending releases may share a long validator set.
type savedState struct {
	State    verifierState
	Pending  []savedRelease
	Policies map[uint64]*protocol.Policy
}

type savedRelease struct {
	Submission   *protocol.Submission
	Source       string
	TimeMs       int64
	InvitedCount int
	Scores       []protocol.ScoreRecord
	Effects      []check.Effect `cbor:",omitempty"`
}

func encodeState(state *verifierState) []byte {
	saved := savedState{State: *state, Policies: map[uint64]*protocol.Policy{}}
	for _, release := range state.pending {
		saved.Policies[release.PolicyIndex] = release.Policy
		saved.Pending = append(saved.Pending, savedRelease{
			release.Submission, release.Source, release.TimeMs, release.InvitedCount, release.Scores, release.Effects,
		})
	}
	return stateFormat.Marshal(saved)
}

func decodeState(encoded []byte) (verifierState, error) {
	saved := savedState{State: newVerifierState()}
	if err := stateFormat.Unmarshal(encoded, &saved); err != nil {
		return saved.State, err
	}
	for _, site := range saved.State.Sites {
		site.artifactsByID = map[digest.Digest]*ArtifactReport{}
		for _, artifact := range site.Artifacts {
			site.artifactsByID[artifact.ArtifactID] = artifact
		}
	}
	for _, release := range saved.Pending {
		saved.State.pending[release.Submission.Sequence] = newPendingRelease(panel.State{
			Submission: release.Submission, Policy: saved.Policies[release.Submission.PolicyIndex],
			Source: release.Source, TimeMs: release.TimeMs, InvitedCount: release.InvitedCount, Scores: release.Scores,
			Effects: release.Effects,
		})
	}
	return saved.State, nil
}

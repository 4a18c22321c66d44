package protocol

import (
	"fmt"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
)

// Site endpoints, served by the leading coordinator. The reads are linearizable.
var (
	// ChargeArtifact charges an artifact to the caller once, however often it is repeated.
	ChargeArtifact = newEndpoint[Charge, Balance]("charge-artifact", RoleSite)
	// GetAccount returns the caller's budget and sanctions, with the first page of its charges.
	GetAccount = newEndpoint[Empty, Account]("get-account", RoleSite)
	// GetAccountPage returns a further page. A site can name only itself.
	GetAccountPage = newEndpoint[AccountPageRequest, Account]("get-account-page", RoleSite, RoleOperator)
	// GetRelease returns one of the caller's releases, or CodeNotFound.
	GetRelease = newEndpoint[ReleaseRequest, Release]("get-release", RoleSite)
	// ListReleases returns the caller's releases, newest first.
	ListReleases = newEndpoint[ListReleasesRequest, []Release]("list-releases", RoleSite)
)

// ArtifactKind distinguishes the two products of a private fit.
type ArtifactKind string

// The artifact kinds.
const (
	ArtifactGenerator ArtifactKind = "generator"
	ArtifactReference ArtifactKind = "reference"
)

// Charge is the privacy cost of one artifact. Charging a reference makes the site a validator
// of the table.
type Charge struct {
	ArtifactID digest.Digest `json:"artifact_id"`
	Kind       ArtifactKind  `json:"kind"`
	Table      string        `json:"table"`
	Cost       budget.Budget `json:"cost"`
	// Revision is that of the schema for which the artifact was fitted.
	Revision SchemaRevision `json:"revision,omitempty" since:"5"`
}

// Balance is a site's cap and the total of its charges.
type Balance struct {
	Cap   budget.Cap   `json:"cap"`
	Spent budget.Total `json:"spent"`
}

// Account is a site's record in the ledger.
type Account struct {
	Balance
	// RestoreID is not zero while the site must re-send its charges and call ConfirmCharges.
	RestoreID int64    `json:"restore_id,omitempty"`
	Charges   []Charge `json:"charges"`
	// NextArtifactID starts the next page of Charges and BlockedGenerators. It is zero on the last.
	NextArtifactID digest.Digest `json:"next_artifact_id,omitzero"`
	// MinReleaseIntervalMs is the rate limit that repeated rejections caused, or zero.
	MinReleaseIntervalMs int64 `json:"min_release_interval_ms,omitempty"`
	// BlockedGenerators maps a generator's ID to why its releases are rejected, and what to do.
	BlockedGenerators map[string]string `json:"blocked_generators,omitempty"`
	// Recalls holds the recalls that name the site.
	Recalls []*Entry `json:"recalls,omitempty"`
}

// AccountPageRequest selects the charges of Site from StartArtifactID on.
type AccountPageRequest struct {
	Site            string        `json:"site"`
	StartArtifactID digest.Digest `json:"start_artifact_id"`
}

// Manifest describes an uploaded batch.
type Manifest struct {
	Site        string        `json:"site"`
	ReleaseID   string        `json:"release_id"`
	Table       string        `json:"table"`
	GeneratorID digest.Digest `json:"generator_id"`
	// ContentDigest is the digest of batch.Batch.Bytes.
	ContentDigest digest.Digest `json:"content_digest"`
	RowCount      int           `json:"row_count"`
	// IsCalibration marks a batch that is measured to set thresholds and never enters the pool.
	// It replaces the site's earlier calibration of the table.
	IsCalibration bool `json:"is_calibration,omitempty"`
	// Revision is that of the generator.
	Revision SchemaRevision `json:"revision,omitempty" since:"5"`
}

func (Manifest) getFormat() codec.Format { return codec.Format{Name: "cirrus manifest", Version: 1} }

// ReleaseState is the progress of a release. Every state except StatePending is final.
type ReleaseState string

// The release states.
const (
	StatePending    ReleaseState = "pending"
	StateAccepted   ReleaseState = "accepted"
	StateRejected   ReleaseState = "rejected"
	StateCalibrated ReleaseState = "calibrated"
)

// Release is what a publisher learns about an acknowledged batch. It holds no score.
type Release struct {
	Manifest
	// Sequence numbers all releases from 1, in the order of their registration.
	Sequence   uint64        `json:"sequence"`
	FileDigest digest.Digest `json:"file_digest"`
	FileSize   int64         `json:"file_size"`
	State      ReleaseState  `json:"state"`
	// Reason names the failed check of a rejected release and gives its advice.
	Reason string `json:"reason,omitempty"`
	// Version is the first pool version that contains an accepted release.
	Version int64 `json:"version,omitempty"`
	// TimeMs is the leader's clock at the registration, in Unix milliseconds.
	TimeMs int64 `json:"time_ms"`
}

// ReleaseRequest names a release of the caller.
type ReleaseRequest struct {
	ReleaseID string `json:"release_id"`
	// WaitForVerdict makes the call a long poll for a final state.
	WaitForVerdict bool `json:"wait_for_verdict,omitempty"`
}

// ListReleasesRequest selects a page of releases.
type ListReleasesRequest struct {
	// BeforeSequence is zero for the newest page.
	BeforeSequence uint64 `json:"before_sequence,omitempty"`
	MaxCount       int    `json:"max_count"`
}

// Score is a validator's measurement of a release. The ledger compares it with the thresholds
// that the release froze.
type Score struct {
	Sequence      uint64           `json:"sequence"`
	ContentDigest digest.Digest    `json:"content_digest"`
	Validator     string           `json:"validator"`
	Statistics    check.Statistics `json:"statistics"`
	// SummaryDigest identifies the summary that was measured. It is zero for a score of the whole file.
	SummaryDigest digest.Digest `json:"summary_digest,omitzero"`
}

func (Score) getFormat() codec.Format { return codec.Format{Name: "cirrus score", Version: 1} }

// ValidateEffects checks the effects that a storage node reports for the manifest's batch.
func (m *Manifest) ValidateEffects(effects []check.Effect) error {
	if !m.IsCalibration && len(effects) > 0 {
		return fmt.Errorf("got %d effects; expected none, because the batch is no calibration", len(effects))
	}
	return check.ValidateEffects(effects)
}

package protocol

import (
	"crypto/sha256"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/digest"
)

// Audit endpoints, served by the leading coordinator. The trail holds scores, which only
// auditors may see.
var (
	// GetTrailHead returns the signed length and hash of the audit trail, linearizably.
	GetTrailHead = newEndpoint[Empty, SignedTrailHead]("get-trail-head", RoleAuditor)
	// ListEvents returns a non-empty prefix of the requested events.
	ListEvents = newEndpoint[EventRange, []Event]("list-events", RoleAuditor)
)

// SignedTrailHead holds a note that audit.OpenHead verifies.
type SignedTrailHead struct {
	Note string `json:"note"`
}

// EventRange selects the events with Start <= Index < End.
type EventRange struct {
	Start uint64 `json:"start"`
	End   uint64 `json:"end"`
}

// Event is one record of the audit trail. The trail's hash covers its binary encoding, so a
// new field, here or in a nested type, must be omitted when it is empty.
type Event struct {
	Index uint64 `json:"index" cbor:"1,keyasint"`
	// TimeMs is the leader's clock, in Unix milliseconds.
	TimeMs int64 `json:"time_ms" cbor:"2,keyasint"`
	// Actor is the member whose call caused the event. It is empty for the ledger's own decisions.
	Actor string `json:"actor,omitempty" cbor:"3,keyasint,omitempty"`
	// Action describes an administrative change in words.
	Action string `json:"action,omitempty" cbor:"4,keyasint,omitempty"`

	// Member has joined.
	Member *Member `json:"member,omitempty" cbor:"5,keyasint,omitempty"`
	// NewKey is a site with the signing key that replaces a lost one.
	NewKey *Member `json:"new_key,omitempty" cbor:"16,keyasint,omitempty"`
	// Revocation is the member whose certificates were revoked.
	Revocation *Peer       `json:"revocation,omitempty" cbor:"17,keyasint,omitempty"`
	Limits     *Limits     `json:"limits,omitempty" cbor:"6,keyasint,omitempty"`
	Suspension *Suspension `json:"suspension,omitempty" cbor:"7,keyasint,omitempty"`
	Tolerance  *Tolerance  `json:"tolerance,omitempty" cbor:"8,keyasint,omitempty"`
	Table      *Table      `json:"table,omitempty" cbor:"9,keyasint,omitempty"`
	// NewChecks is an existing table with its updated screening checks.
	NewChecks *Table `json:"new_checks,omitempty" cbor:"30,keyasint,omitempty"`
	// MemberSet replaces that of an existing table.
	MemberSet *MemberSetChange `json:"member_set,omitempty" cbor:"60,keyasint,omitempty"`
	// Alteration is the next revision of an existing table.
	Alteration *Alteration `json:"alteration,omitempty" cbor:"80,keyasint,omitempty"`
	// Charge is added to the account of Actor.
	Charge     *Charge     `json:"charge,omitempty" cbor:"10,keyasint,omitempty"`
	Policy     *Policy     `json:"policy,omitempty" cbor:"11,keyasint,omitempty"`
	Submission *Submission `json:"submission,omitempty" cbor:"12,keyasint,omitempty"`
	// Effects accompanies the Submission of a calibration batch.
	Effects []check.Effect `json:"effects,omitempty" cbor:"70,keyasint,omitempty"`
	// Scores holds only scores that no earlier event has.
	Scores  *ScoreSet `json:"scores,omitempty" cbor:"13,keyasint,omitempty"`
	Verdict *Verdict  `json:"verdict,omitempty" cbor:"14,keyasint,omitempty"`
	// AbandonedFile accompanies the Verdict that rejects a pending release because the operator abandoned this file.
	AbandonedFile *digest.Digest `json:"abandoned_file,omitempty" cbor:"96,keyasint,omitempty"`
	// Entry is a recall or a model. A batch's entry follows from its registration and verdict.
	Entry *Entry `json:"entry,omitempty" cbor:"15,keyasint,omitempty"`
	// Deviations accompanies a model. It omits each generator whose figures the table's previous model had too.
	Deviations []GeneratorDeviation `json:"deviations,omitempty" cbor:"50,keyasint,omitempty"`

	// ClusterVersion applies from this event on.
	ClusterVersion ClusterVersion `json:"cluster_version,omitempty" cbor:"40,keyasint,omitempty"`

	Restore RestoreStep `json:"restore,omitempty" cbor:"23,keyasint,omitempty"`
}

// ExtendTrailHash returns the hash of a trail after one more event, given in its binary encoding.
func ExtendTrailHash(hash digest.Digest, encodedEvent []byte) digest.Digest {
	hasher := sha256.New()
	hasher.Write(hash[:])
	hasher.Write(encodedEvent)
	return digest.Digest(hasher.Sum(hash[:0]))
}

// Policy is an immutable snapshot of how a table is screened. Many releases refer to one.
type Policy struct {
	Table string `json:"table"`
	// Validators is the validator set: the unsuspended members that hold a reference, sorted by name.
	Validators           []string  `json:"validators"`
	ColluderCount        int       `json:"colluder_count"`
	ReferenceThresholds  []float64 `json:"reference_thresholds"`
	InspectionThresholds []float64 `json:"inspection_thresholds"`
	// ToleratesFaultyValidator makes a calibration withstand one wrong score besides the colluders'. It is set from
	// ClusterVersion5 on.
	ToleratesFaultyValidator bool `json:"tolerates_faulty_validator,omitempty"`
	// Exemptions is that of the Table.
	Exemptions []check.Effect `json:"exemptions,omitempty"`
	// Revision is the one whose references, thresholds and exemptions the policy has.
	Revision SchemaRevision `json:"revision,omitempty"`
}

// Submission is the immutable record of an acknowledged release.
type Submission struct {
	_           struct{}         `cbor:",toarray"`
	Sequence    uint64           `json:"sequence"`
	Manifest    Manifest         `json:"manifest"`
	Signature   []byte           `json:"signature"`
	FileDigest  digest.Digest    `json:"file_digest"`
	FileSize    int64            `json:"file_size"`
	ClassCounts []int            `json:"class_counts"`
	Inspection  check.Statistics `json:"inspection"`
	// PolicyIndex is the index of the event that holds the release's Policy.
	PolicyIndex uint64 `json:"policy_index"`
	// Seed orders the validators. The leader draws it after the file is durable.
	Seed digest.Digest `json:"seed"`
}

// NewEntry returns the pool log entry of the release, without its Index.
func (r *Submission) NewEntry(generatorCost budget.Budget, verdictTimeMs int64) *Entry {
	return &Entry{
		Kind:          EntryBatch,
		TimeMs:        verdictTimeMs,
		Table:         r.Manifest.Table,
		Site:          r.Manifest.Site,
		GeneratorID:   r.Manifest.GeneratorID,
		ReleaseID:     r.Manifest.ReleaseID,
		Revision:      r.Manifest.Revision,
		FileDigest:    r.FileDigest,
		FileSize:      r.FileSize,
		GeneratorCost: generatorCost,
		RowCount:      r.Manifest.RowCount,
		ClassCounts:   r.ClassCounts,
	}
}

// ScoreSet holds scores for one release.
type ScoreSet struct {
	_        struct{} `cbor:",toarray"`
	Sequence uint64   `json:"sequence"`
	// InvitedCount is the length of the invited prefix of the release's validator order.
	InvitedCount int           `json:"invited_count"`
	Scores       []ScoreRecord `json:"scores"`
}

// Verdict is the final state of a release.
type Verdict struct {
	_        struct{}     `cbor:",toarray"`
	Sequence uint64       `json:"sequence"`
	State    ReleaseState `json:"state"`
	Reason   string       `json:"reason"`
	// Version is the first pool version that contains an accepted release.
	Version int64 `json:"version"`
}

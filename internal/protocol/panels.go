package protocol

import (
	"time"

	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
)

// Panel endpoints, served by the leading coordinator. Package storage/panels describes the protocol.
var (
	// SubmitBlock commits registrations and scores, and returns one outcome for each. It needs
	// ClusterVersion2.
	SubmitBlock = newEndpoint[[]BlockItem, []BlockOutcome]("submit-block", RoleStorage)
	// ClaimPanels renews the caller's leases on pending panels, and grants it panels that have none.
	// It returns within ClaimInterval.
	ClaimPanels = newEndpoint[PanelClaim, PanelGrant]("claim-panels", RoleStorage)
	// GetPolicy returns the policy in the event with the given index.
	GetPolicy = newEndpoint[uint64, Policy]("get-policy", RoleStorage)
)

// ScoreStream is the stream that a site keeps to each storage node. The node sends AssignmentFrames
// on it, and the site sends ScoreFrames.
var ScoreStream = newRoute("/v1/score-stream", RoleSite)

const (
	// ClaimInterval is the longest time between two calls of ClaimPanels by a working node.
	ClaimInterval = 200 * time.Millisecond
	// PingInterval is the longest time between two frames, in either direction, of a working stream that is not
	// quiet.
	PingInterval = time.Second
	// MaxQuietPeriod bounds AssignmentFrame.QuietPeriod.
	MaxQuietPeriod = 30 * time.Second
)

// BlockItem holds one of its fields.
type BlockItem struct {
	Registration *ReleaseRegistration `cbor:"1,keyasint,omitempty"`
	Scores       *ScoreSet            `cbor:"2,keyasint,omitempty"`
}

// EstimateSize returns about the number of bytes that the item takes in a block.
func (b BlockItem) EstimateSize() int {
	const registrationSize, shardSize, effectSize, scoreSize = 1024, 32, 16, 256
	if b.Scores != nil {
		return scoreSize * (1 + len(b.Scores.Scores))
	}
	return registrationSize + shardSize*len(b.Registration.Layout.Nodes) + effectSize*len(b.Registration.Effects)
}

// BlockOutcome is the committed outcome of a BlockItem.
type BlockOutcome struct {
	// Refusal excludes the other fields.
	Refusal *Error `cbor:"1,keyasint,omitempty"`
	// Release answers a registration.
	Release *Release `cbor:"2,keyasint,omitempty"`
	// Panel is set if the release is still pending.
	Panel *Panel `cbor:"3,keyasint,omitempty"`
	// IsRepeat reports that an earlier registration created Release.
	IsRepeat bool `cbor:"8,keyasint,omitempty"`
}

// Panel is the committed state of a pending release, without its policy.
type Panel struct {
	_          struct{} `cbor:",toarray"`
	Submission *Submission
	// RestoreID and Submission.PolicyIndex identify the policy, because a restore can reuse an index.
	RestoreID    int64
	InvitedCount int
	Scores       []ScoreRecord
}

// PanelClaim lists what a storage node is doing.
type PanelClaim struct {
	RunningSequences []uint64
	// StalledSequences lists the panels that the validators which reach this node cannot decide.
	StalledSequences []uint64
	// ConnectedSites names the sites whose streams work.
	ConnectedSites []string
}

// PanelGrant answers a PanelClaim.
type PanelGrant struct {
	// Panels are for the caller to resume.
	Panels []Panel
	// ClosedSequences lists the claimed releases that are not pending.
	ClosedSequences []uint64
}

// Assignment invites a validator to score a release.
type Assignment struct {
	_             struct{} `cbor:",toarray"`
	Sequence      uint64
	Table         string
	Publisher     string
	ContentDigest digest.Digest
	// CheckCount is the number of reference checks that the release froze.
	CheckCount int
	// Summary is the input of screen.Reference.MeasureSummary. Without one, the validator scores the file. It is
	// valid until the stream's next frame is received.
	Summary    codec.BorrowedBytes
	FileDigest digest.Digest
	FileSize   int64
	// Source is the address of the inviting node, which usually has the file in memory.
	Source string
	// Ticket lets the validator read the pending file. See pki.TicketKey.
	Ticket string
	// Exemptions is that of the release's Policy, and empty for a calibration batch. It is sent in the
	// AssignmentFrame, because the sites of Cirrus 0.6.0 refuse a longer array.
	Exemptions []check.Effect `cbor:"-"`
	// Revision is that of the batch, and is sent in the same way.
	Revision SchemaRevision `cbor:"-"`
}

// AssignmentFrame is a message from a storage node to a validator. An empty one is a ping.
type AssignmentFrame struct {
	Assignment *Assignment `cbor:"1,keyasint,omitempty"`
	// CanceledSequences lists unanswered assignments that need no score any more.
	CanceledSequences []uint64 `cbor:"2,keyasint,omitempty"`
	// Exemptions and Revision belong to Assignment.
	Exemptions []check.Effect `cbor:"3,keyasint,omitempty"`
	Revision   SchemaRevision `cbor:"10,keyasint,omitempty"`
	// RepeatsExemptions replaces Exemptions if they are those of the stream's last frame that had any.
	RepeatsExemptions bool `cbor:"11,keyasint,omitempty"`
	// QuietPeriod answers ScoreFrame.QuietPeriod. Neither side has to send anything in it, unless the node sends a
	// frame without one.
	QuietPeriod time.Duration `cbor:"4,keyasint,omitempty"`
	// HasPeerChange reports that a storage node has just failed or returned, so the site checks its quiet streams.
	HasPeerChange bool `cbor:"5,keyasint,omitempty"`
}

// ScoreFrame answers the assignment with Sequence. An empty one is a ping.
type ScoreFrame struct {
	Sequence uint64 `cbor:"1,keyasint,omitempty"`
	// Score is nil if the validator failed to score the release. It is then asked again later.
	Score *ScoreRecord `cbor:"2,keyasint,omitempty"`
	// ExpectsAnswer marks a ping that the node answers. It then sends no pings of its own.
	ExpectsAnswer bool `cbor:"3,keyasint,omitempty"`
	// QuietPeriod asks to postpone the next ping by that time, so that a site's pings do not grow with the nodes.
	QuietPeriod time.Duration `cbor:"4,keyasint,omitempty"`
}

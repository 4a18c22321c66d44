package ledgertest

import (
	"fmt"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

// TableName is the table that NewLedger registers.
const TableName = "labs"

// The founders of a test alliance.
var (
	Operator    = protocol.Peer{Name: "operator", Role: protocol.RoleOperator}
	Coordinator = protocol.Peer{Name: "coordinator-1", Role: protocol.RoleCoordinator}
	StorageNode = protocol.Peer{Name: "storage-1", Role: protocol.RoleStorage}
	Anonymous   = protocol.Peer{Role: protocol.RoleAnonymous}
)

// Ledger applies commands directly to a store.
type Ledger struct {
	kv.ReadWriter
	// TimeMs is the time of the next command.
	TimeMs int64
	// IsSigned selects real signatures and ledger.Apply over none and ledger.ApplyUnsigned.
	IsSigned bool
}

// NewLedger returns an alliance in memory, with siteCount sites and one uncalibrated table.
// The table's second inspection check is a window check.
func NewLedger(siteCount int, isSigned bool) *Ledger {
	return NewLedgerAtVersion(protocol.LatestClusterVersion, siteCount, isSigned)
}

// NewLedgerAtVersion is NewLedger for an alliance of the given cluster version.
func NewLedgerAtVersion(version protocol.ClusterVersion, siteCount int, isSigned bool) *Ledger {
	l := &Ledger{ReadWriter: kv.NewMemory(), TimeMs: 1_800_000_000_000, IsSigned: isSigned}
	ledger.Initialize(l, &protocol.Genesis{
		Operator:       Operator.Name,
		ClusterVersion: version,
		Coordinators:   []protocol.Node{{Name: Coordinator.Name, Address: "coordinator.invalid:7100"}},
		StorageNodes:   []protocol.Node{{Name: StorageNode.Name, Address: "storage.invalid:7200"}},
	})
	MustExecute(l, Operator, ledger.AddTable{
		Name:   TableName,
		Schema: "{}",
		ReferenceChecks: []check.Check{
			{Name: "label_scan", Advice: "check the labels", Floor: 1, Factor: 2},
			{Name: "tails", Floor: 1, Factor: 2},
		},
		InspectionChecks: []check.Check{
			{Name: "duplicates", Floor: 1, Factor: 2},
			{Name: "window", Floor: 1, IsWindow: true},
		},
	})
	for index := range siteCount {
		l.AddSite(GetSiteName(index), TableName)
	}
	return l
}

// Apply executes an encoded command on store.
func (l *Ledger) Apply(store kv.ReadWriter, command []byte) *ledger.Result {
	if l.IsSigned {
		return ledger.Apply(store, command)
	}
	return ledger.ApplyUnsigned(store, command)
}

// Execute applies command on behalf of actor.
func Execute[Value any](l *Ledger, actor protocol.Peer, command ledger.Command[Value]) (Value, error) {
	result := l.Apply(l.ReadWriter, ledger.EncodeCommand(actor, l.TimeMs, command))
	value, _ := result.Value.(Value)
	return value, result.Err
}

// MustExecute is Execute for a command that cannot be refused.
func MustExecute[Value any](l *Ledger, actor protocol.Peer, command ledger.Command[Value]) Value {
	value, err := Execute(l, actor, command)
	if err != nil {
		panic(fmt.Sprintf("command %T was refused: %v", command, err))
	}
	return value
}

// GetSitePeer returns the peer of the named site.
func GetSitePeer(site string) protocol.Peer {
	return protocol.Peer{Name: site, Role: protocol.RoleSite}
}

// JoinSite invites and joins a site.
func (l *Ledger) JoinSite(site string) {
	token := MakeDigest("token", site)
	MustExecute(l, Operator, ledger.Invite{Peer: GetSitePeer(site), TokenDigest: token, Cap: SiteCap})
	MustExecute(
		l,
		Anonymous,
		ledger.Join{Name: site, TokenDigest: token, KeyDigest: MakeDigest("key", site), SigningKey: GetPublicKey(site)},
	)
}

// AddSite joins a site and charges it a generator and a reference for table.
func (l *Ledger) AddSite(site, table string) {
	l.JoinSite(site)
	MustExecute(l, GetSitePeer(site), ledger.ChargeArtifact(NewCharge(site, table, protocol.ArtifactGenerator)))
	MustExecute(l, GetSitePeer(site), ledger.ChargeArtifact(NewCharge(site, table, protocol.ArtifactReference)))
}

func signStatement[T protocol.Statement](l *Ledger, site string, statement T) protocol.Signed[T] {
	if l.IsSigned {
		return protocol.Sign(GetSigningKey(site), statement)
	}
	return protocol.Signed[T]{Statement: statement}
}

// NewRegisterCommand returns the command that registers manifest and passes inspection.
func (l *Ledger) NewRegisterCommand(manifest protocol.Manifest) ledger.RegisterRelease {
	return ledger.RegisterRelease{
		ReleaseRegistration: NewRegistration(ledger.GetDirectory(l), signStatement(l, manifest.Site, manifest)),
		Seed:                MakeDigest("seed", manifest.ContentDigest, l.TimeMs),
	}
}

// NewScore returns the answer of validator to the release of state.
func (l *Ledger) NewScore(state *panel.State, validator string, statistics check.Statistics) protocol.ScoreRecord {
	return l.NewSummaryScore(state, validator, statistics, digest.Digest{})
}

// NewSummaryScore is NewScore for a score of the summary with summaryDigest.
func (l *Ledger) NewSummaryScore(
	state *panel.State,
	validator string,
	statistics check.Statistics,
	summaryDigest digest.Digest,
) protocol.ScoreRecord {
	score := state.RestoreScore(
		protocol.ScoreRecord{Validator: validator, Statistics: statistics, SummaryDigest: summaryDigest},
	)
	return protocol.NewScoreRecord(signStatement(l, validator, score.Statement))
}

// DecideRelease lets every invited validator answer with statistics, and returns the verdict.
func (l *Ledger) DecideRelease(sequence uint64, statistics check.Statistics) protocol.ReleaseState {
	state, _ := ledger.GetPanel(l, sequence)
	for index, validator := range state.ListValidators(len(state.Policy.Validators)) {
		if state.DecideState() == protocol.StatePending && !state.HasScore(validator) {
			state.InvitedCount, state.Scores = max(
				state.InvitedCount,
				index+1,
			), append(
				state.Scores,
				l.NewScore(&state, validator, statistics),
			)
		}
	}
	return MustExecute(
		l,
		Coordinator,
		ledger.RecordScores{Sequence: sequence, InvitedCount: state.InvitedCount, Scores: state.Scores},
	)
}

// CalibrateSite completes a calibration release whose statistics are zero, and returns its policy.
func (l *Ledger) CalibrateSite(site, table string) *protocol.Policy {
	manifest := NewManifest(site, table, "calibration")
	manifest.IsCalibration = true
	state, _ := ledger.GetPanel(l, MustExecute(l, StorageNode, l.NewRegisterCommand(manifest)).Sequence)
	l.DecideRelease(state.Sequence, NewStatistics(len(state.Policy.ReferenceThresholds), true))
	return state.Policy
}

// CalibrateTable opens the table for ordinary releases, with its floors as thresholds.
func (l *Ledger) CalibrateTable() {
	for index := range 2*ledger.GetDirectory(l).ColluderCount + 1 {
		l.CalibrateSite(GetSiteName(index), TableName)
	}
}
